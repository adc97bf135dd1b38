package meridian.node.platform;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;

/// Takes a file's name at once, and gives its room back in small steps. A file system that frees a large file in one
/// go, and tells the device, holds up every sync meanwhile, the signing record's too.
final class SlowDeletion {
    private static final System.Logger LOG = System.getLogger(SlowDeletion.class.getName());
    private static final long LEAST_BYTES = 1 << 20;
    private static final long STEP_BYTES = 4 << 20;
    /// Under any load the pauses stop before a backlog takes much room or many handles.
    private static final Duration PAUSE = Duration.ofMillis(20);

    private static final int MOST_WAITING = 256;
    private static final long LEAST_FREE_BYTES = 4L << 30;
    private static final Semaphore PLACES = new Semaphore(MOST_WAITING);
    private static final Executor THREAD = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("deleting").daemon().factory());

    private SlowDeletion() {}

    /// Says whether the file existed.
    static boolean delete(Path file) throws IOException {
        boolean isLarge = Files.isRegularFile(file, NOFOLLOW_LINKS) && Files.size(file) >= LEAST_BYTES;
        if (!isLarge || !Files.isWritable(file) || file.toFile().getUsableSpace() < LEAST_FREE_BYTES)
            return Files.deleteIfExists(file);
        // A file that has another name must keep its bytes.
        if ((int) Files.getAttribute(file, "unix:nlink") > 1) return Files.deleteIfExists(file);
        FileChannel channel = FileChannel.open(file, WRITE);
        Files.delete(file);
        if (PLACES.tryAcquire()) THREAD.execute(() -> shrink(channel));
        else channel.close();
        return true;
    }

    /// A backup locks the file that it is reading.
    private static void shrink(FileChannel channel) {
        try (channel) {
            if (channel.tryLock() == null) return;
            for (long size = channel.size(); size > 0; size -= STEP_BYTES) {
                channel.truncate(Math.max(0, size - STEP_BYTES)).force(false);
                if (PLACES.availablePermits() > MOST_WAITING / 2) LockSupport.parkNanos(PAUSE.toNanos());
            }
        } catch (IOException | OverlappingFileLockException e) {
            LOG.log(System.Logger.Level.DEBUG, "a deleted file is freed at once: " + e);
        } finally {
            PLACES.release();
        }
    }
}
