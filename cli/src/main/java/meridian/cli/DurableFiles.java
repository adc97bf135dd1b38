package meridian.cli;

import java.io.IOException;
import java.nio.file.Path;

/// The earlier home of [meridian.transport.process.DurableFiles], until its last callers have moved.
public final class DurableFiles {
    private DurableFiles() {}

    public static void write(Path file, byte[] content) throws IOException {
        meridian.transport.process.DurableFiles.write(file, content);
    }

    public static void replace(Path file, byte[] content) throws IOException {
        meridian.transport.process.DurableFiles.replace(file, content);
    }

    public static void move(Path from, Path to) throws IOException {
        meridian.transport.process.DurableFiles.move(from, to);
    }
}
