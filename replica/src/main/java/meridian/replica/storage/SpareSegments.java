package meridian.replica.storage;

import static java.lang.System.Logger.Level.WARNING;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Executor;
import meridian.replica.port.Disk;
import org.jspecify.annotations.Nullable;

/// Full-size files for a log's next segments. Overwriting such a file changes no file system metadata,
/// so its syncs are quicker and do not queue behind other writers.
///
/// The log and the filler share nothing but the folder: a file becomes a spare by an atomic rename.
final class SpareSegments {
    private static final System.Logger LOG = System.getLogger(SpareSegments.class.getName());
    private static final String READY = "spare-";
    private static final String FILLING = "filling-";
    private static final String EMPTY = "empty";
    private static final int MAX_SPARES = 2;
    private static final int FILL_STEP_BYTES = 256 * 1024;

    /// A spare only saves time, and takes its room at once. On a disk that is short, that could stop the node.
    private static final int FREE_PER_SPARE = 16;

    private final Disk disk;
    private final int fileBytes;
    private final @Nullable Executor filler;
    private boolean isClosed;

    /// With no `filler`, no spares are kept and every segment grows from an empty file.
    SpareSegments(Disk disk, int fileBytes, @Nullable Executor filler) {
        this.disk = disk;
        this.fileBytes = fileBytes;
        this.filler = filler;
        named(FILLING).forEach(disk::delete);
    }

    /// The name of a file to use for the next segment. Never waits for the filler.
    String take() {
        List<String> ready = named(READY);
        return ready.isEmpty() ? EMPTY : ready.getFirst();
    }

    /// Starts filling a file in the background, unless one is ready or under way.
    void replenish(String uniqueName) {
        if (filler == null || !named(READY).isEmpty() || !named(FILLING).isEmpty()) return;
        if (disk.freeBytes() / FREE_PER_SPARE < fileBytes) return;
        fill(filler, disk.open(FILLING + uniqueName), uniqueName, 0);
    }

    /// Keeps a dropped segment as a spare if it is of use, and deletes it otherwise.
    void recycle(String name) {
        if (filler != null && named(READY).size() < MAX_SPARES && isFullSize(name)) {
            disk.rename(name, READY + "from-" + name);
        } else {
            disk.discard(name);
        }
    }

    /// The filler then changes no name. The folder's next log may be filling another file under the same one.
    synchronized void close() {
        isClosed = true;
    }

    private synchronized void unlessClosed(Runnable change) {
        if (!isClosed) change.run();
    }

    private boolean isFullSize(String name) {
        try (var file = disk.open(name)) {
            return file.size() >= fileBytes;
        }
    }

    /// Syncs after every step, so that the log's own syncs never queue behind a large flush.
    private void fill(Executor executor, Disk.File file, String name, int offset) {
        executor.execute(() -> {
            try {
                int step = Math.min(FILL_STEP_BYTES, fileBytes - offset);
                file.write(offset, ByteBuffer.allocate(step));
                file.sync();
                if (offset + step < fileBytes) {
                    fill(executor, file, name, offset + step);
                } else {
                    file.close();
                    unlessClosed(() -> disk.rename(FILLING + name, READY + name));
                }
            } catch (UncheckedIOException e) {
                // A spare only saves time. If the disk is failing, the log's own writes will say so.
                LOG.log(WARNING, "could not prepare a spare log segment: {0}", e.getMessage());
                file.close();
                abandon(name);
            }
        });
    }

    /// Its name would keep another from being started, and its bytes are of use on a disk that was full.
    private void abandon(String name) {
        try {
            unlessClosed(() -> disk.delete(FILLING + name));
        } catch (UncheckedIOException _) {
            // The next start removes it.
        }
    }

    private List<String> named(String prefix) {
        return disk.list().stream().filter(name -> name.startsWith(prefix)).toList();
    }
}
