package meridian.replica.follower;

import java.util.List;
import java.util.OptionalLong;
import meridian.replica.port.Disk;
import meridian.replica.storage.SnapshotStore;

/// A watcher's record of what it has yet to audit: the blocks after its [Checkpoint], or after the genesis if it has
/// none, up to a height that is in the name of an empty file. That is 0 if there are none. A folder without the file
/// tells nothing, so its whole history is unaudited. Any thread, and a change is durable when it returns.
final class Unaudited {
    private static final String PREFIX = "unaudited-to-";

    private final Disk folder;
    private final Checkpoint checkpoint;
    private volatile long lastHeight;
    private boolean isRecorded;

    Unaudited(Disk folder) {
        this.folder = folder;
        this.checkpoint = new Checkpoint(folder);
        OptionalLong recorded = names().stream()
                .mapToLong(name -> Long.parseLong(name.substring(PREFIX.length())))
                .max();
        isRecorded = recorded.isPresent();
        lastHeight = recorded.orElse(0);
    }

    Checkpoint checkpoint() {
        return checkpoint;
    }

    long lastHeight() {
        return lastHeight;
    }

    /// The node has a state of this height, and audits all later blocks.
    synchronized void beginAt(long height) {
        if (!isRecorded) write(height);
    }

    /// Call on the snapshot loop, before a fetched state takes the place of the node's own. If nothing is unaudited
    /// yet, its own newest snapshot becomes the checkpoint.
    synchronized void skipTo(long height, SnapshotStore snapshots, boolean isWatcher) {
        if (!isRecorded && !isWatcher) return;
        if (isRecorded && lastHeight == 0) snapshots.setAsideNewest(Checkpoint.NAME);
        if (height > lastHeight) write(height);
    }

    /// Says whether nothing is left now that the audit has reached this height.
    synchronized boolean reached(long height) {
        if (height < lastHeight) return false;
        write(0);
        checkpoint.delete();
        return true;
    }

    private void write(long height) {
        List<String> older = names();
        folder.open(PREFIX + height).close();
        folder.sync();
        older.stream().filter(name -> !name.equals(PREFIX + height)).forEach(folder::delete);
        folder.sync();
        lastHeight = height;
        isRecorded = true;
    }

    private List<String> names() {
        return folder.list().stream()
                .filter(name -> name.matches(PREFIX + "[0-9]{1,18}"))
                .toList();
    }
}
