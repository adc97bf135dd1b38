package meridian.node;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import meridian.replica.storage.SnapshotStore;

/// Pulls the newest snapshot into the operating system's cache. After a power loss, loading it waits mostly for the
/// disk, which would otherwise stand idle for the second that a cold JVM needs to get that far.
final class ReadAhead {
    private static final System.Logger LOG = System.getLogger(ReadAhead.class.getName());
    private static final int READERS = 3;
    private static final int STEP_BYTES = 2 << 20;
    /// A disk that takes this long for a step is not idle. Each small read of a starting JVM would wait as long.
    private static final Duration BUSY_DISK = Duration.ofMillis(200);

    private ReadAhead() {}

    /// Returns at once. Whatever is wrong with the folder is left for loading to report.
    static void start(Path data) {
        var next = new AtomicLong();
        newestSnapshotIn(data).ifPresent(file -> {
            for (int i = 0; i < READERS; i++) {
                Thread.ofPlatform().name("read-ahead").daemon().start(() -> read(file, next));
            }
        });
    }

    private static Optional<Path> newestSnapshotIn(Path data) {
        try (Stream<Path> files = Files.list(data.resolve(SnapshotStore.FOLDER))) {
            return files.filter(file -> file.getFileName().toString().startsWith(SnapshotStore.PREFIX))
                    .max(Comparator.naturalOrder());
        } catch (IOException none) {
            return Optional.empty();
        }
    }

    private static void read(Path file, AtomicLong next) {
        var buffer = ByteBuffer.allocateDirect(STEP_BYTES);
        try (var channel = FileChannel.open(file)) {
            for (boolean goesOn = true; goesOn; buffer.clear()) {
                long startNanos = System.nanoTime();
                goesOn = channel.read(buffer, next.getAndAdd(STEP_BYTES)) > 0
                        && System.nanoTime() - startNanos < BUSY_DISK.toNanos();
            }
        } catch (IOException e) {
            LOG.log(System.Logger.Level.DEBUG, "cannot read ahead: " + e);
        }
    }
}
