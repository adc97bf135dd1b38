package meridian.client.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.FolderLock;
import meridian.transport.process.StartupException;

/// One backup's own folder for the [Snapshots] that it has taken. It is locked, so it outlasts a restart of the
/// gateway, and any number may exist at once.
public final class SnapshotClaim implements AutoCloseable {
    private static final String PREFIX = "by-hand-";

    /// A new folder is locked well within this time.
    private static final Duration LOCKING = Duration.ofMinutes(1);

    private final Path folder;
    private final FolderLock lock;

    public SnapshotClaim(Path data) throws IOException {
        removeAbandoned(data);
        folder = data.resolve(PREFIX + UUID.randomUUID());
        lock = FolderLock.acquire(folder);
    }

    /// Those of commands that were killed. Their links would keep merged files on the disk.
    public static void removeAbandoned(Path data) throws IOException {
        for (Path each : Folders.list(data)) {
            boolean isClaim = each.getFileName().toString().startsWith(PREFIX);
            long madeMillis = each.toFile().lastModified();
            if (!isClaim || madeMillis == 0 || System.currentTimeMillis() - madeMillis < LOCKING.toMillis()) continue;
            try (var _ = FolderLock.acquire(each)) {
                DurableFiles.deleteTree(each);
            } catch (StartupException _) {
                // Its command still runs.
            }
        }
    }

    public Path resolve(String name) {
        return folder.resolve(name);
    }

    /// Says whether it now has a snapshot of this one's name.
    public boolean takes(Path snapshot) throws IOException {
        Path place = folder.resolve(snapshot.getFileName());
        return Files.exists(place) || Snapshots.take(snapshot, place);
    }

    @Override
    public void close() throws IOException {
        try (lock) {
            DurableFiles.deleteTree(folder);
        }
    }
}
