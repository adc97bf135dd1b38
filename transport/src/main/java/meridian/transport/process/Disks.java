package meridian.transport.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/// Tells file systems apart. A [java.nio.file.FileStore] would take two mounts of one, such as a container's volumes,
/// for two.
public final class Disks {
    private Disks() {}

    /// The number of this file's file system, which no other on this machine has.
    public static long numberOf(Path file) throws IOException {
        return (Long) Files.getAttribute(file, "unix:dev");
    }
}
