package meridian.node;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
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

    private record Progress(Path file, AtomicLong next) {}

    private ReadAhead() {}

    /// Returns at once. Whatever is wrong with the folder is left for loading to report.
    static void start(Path data) {
        List<Progress> files = newestSnapshotIn(data.resolve(SnapshotStore.FOLDER));
        for (int i = 0; i < READERS && !files.isEmpty(); i++) {
            Thread.ofPlatform().name("read-ahead").daemon().start(() -> read(files));
        }
    }

    /// The changes come first, since even the first chunk needs a part of each.
    private static List<Progress> newestSnapshotIn(Path folder) {
        try (Stream<Path> files = Files.list(folder)) {
            List<String> names =
                    files.map(file -> file.getFileName().toString()).toList();
            return SnapshotStore.newestAmong(names).reversed().stream()
                    .map(name -> new Progress(folder.resolve(name), new AtomicLong()))
                    .toList();
        } catch (IOException none) {
            return List.of();
        }
    }

    private static void read(List<Progress> files) {
        var buffer = ByteBuffer.allocateDirect(STEP_BYTES);
        for (Progress progress : files) {
            try (var channel = FileChannel.open(progress.file())) {
                for (boolean goesOn = true; goesOn; buffer.clear()) {
                    long startNanos = System.nanoTime();
                    goesOn = channel.read(buffer, progress.next().getAndAdd(STEP_BYTES)) > 0;
                    if (System.nanoTime() - startNanos >= BUSY_DISK.toNanos()) return;
                }
            } catch (IOException e) {
                LOG.log(System.Logger.Level.DEBUG, "cannot read ahead: " + e);
            }
        }
    }
}
