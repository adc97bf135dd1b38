package meridian.cli.payment;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import meridian.cli.Causes;
import meridian.cli.CommandFailure;

/// The files that commands write results to.
public final class OutputFiles {
    private OutputFiles() {}

    /// Finds a bad path before any money moves.
    public static void requireWritable(Path file) {
        Path folder = file.toAbsolutePath().getParent();
        if (folder == null || Files.isDirectory(file)) throw new CommandFailure(file + " is a folder, not a file");
        if (!Files.isDirectory(folder)) throw new CommandFailure("the folder " + folder + " does not exist");
        if (!Files.isWritable(Files.exists(file) ? file : folder)) {
            throw new CommandFailure("no permission to write " + file);
        }
    }

    public static void write(Path file, byte[] content) {
        write(file, out -> out.write(content));
    }

    interface Content {
        void writeTo(OutputStream out) throws IOException;
    }

    /// A failure names the file, which the system's own message does not.
    static void write(Path file, Content content) {
        try (var channel = FileChannel.open(file, CREATE, TRUNCATE_EXISTING, WRITE)) {
            var out = new BufferedOutputStream(Channels.newOutputStream(channel));
            content.writeTo(out);
            out.flush();
            // Some disks report a failed write only now. A pipe cannot be synced.
            if (Files.isRegularFile(file)) channel.force(true);
        } catch (IOException | UncheckedIOException e) {
            throw new CommandFailure(file + " could not be written whole: " + Causes.describe(e), e);
        }
    }
}
