package meridian.cli;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import meridian.transport.process.DurableFiles;
import org.jspecify.annotations.Nullable;

/// A file to which several banks add their signatures, perhaps at the same moment and as different users.
///
/// They take turns by locking a hidden file beside it. The system frees the lock of a command that dies.
public final class SharedFile {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final Duration POLL = Duration.ofMillis(20);

    public interface Addition {
        /// Reads the file again, checks that it is what was signed, and returns all that it is to hold.
        byte[] to(Path file) throws IOException;
    }

    private SharedFile() {}

    /// Prints the file's path as the command's result. One call at a time, since a lock belongs to the whole process.
    public static synchronized void add(Path file, Addition addition) throws IOException, InterruptedException {
        Path real = file.toRealPath();
        Path lock = real.resolveSibling("." + real.getFileName() + ".lock");
        createForAll(lock);
        for (long start = System.nanoTime(); System.nanoTime() - start < PATIENCE.toNanos(); Thread.sleep(POLL)) {
            try (FileChannel turn = openOrNull(lock)) {
                if (turn == null || turn.tryLock() == null) continue;
                DurableFiles.replaceAmongOthers(real, addition.to(real));
                Terminal.out().println(file);
                return;
            }
        }
        throw new CommandFailure("could not lock " + lock + " in " + PATIENCE.toSeconds()
                + " s, so nothing was added; run this again, or sign a copy");
    }

    private static void createForAll(Path lock) throws IOException {
        try {
            Files.createFile(lock);
        } catch (FileAlreadyExistsException _) {
            return;
        }
        Files.getFileAttributeView(lock, PosixFileAttributeView.class, NOFOLLOW_LINKS)
                .setPermissions(PosixFilePermissions.fromString("rw-rw-rw-"));
    }

    /// Null while the user who has just made it has yet to open it to the others.
    private static @Nullable FileChannel openOrNull(Path lock) throws IOException {
        try {
            return FileChannel.open(lock, WRITE, NOFOLLOW_LINKS);
        } catch (AccessDeniedException _) {
            return null;
        }
    }
}
