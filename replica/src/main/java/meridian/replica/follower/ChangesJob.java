package meridian.replica.follower;

import java.util.ArrayList;
import java.util.List;
import meridian.protocol.message.FollowMessage;
import meridian.replica.ledger.Manifest;
import meridian.replica.ledger.Snapshot;
import meridian.replica.port.Platform;
import meridian.replica.storage.ChangesFile;

/// Writes what has changed in the state since an earlier height. It reads all of that at once, so that execution soon
/// need not keep old bytes.
final class ChangesJob extends SnapshotJob {
    private static final int CHUNKS_AT_ONCE = 128;

    private final long fromHeight;
    private final long delayNanos;
    private final List<byte[]> patches = new ArrayList<>();

    /// @param delayNanos between reading and writing
    ChangesJob(Platform platform, Follower follower, Snapshot changes, long fromHeight, long delayNanos) {
        super(platform, follower, changes);
        this.fromHeight = fromHeight;
        this.delayNanos = delayNanos;
    }

    void gather() {
        int until = Math.min(snapshot.chunkCount(), patches.size() + CHUNKS_AT_ONCE);
        while (patches.size() < until) patches.add(snapshot.takePatch(patches.size()));
        if (isCancelled()) {
            end();
        } else if (until < snapshot.chunkCount()) {
            loop.post(this::gather);
        } else {
            snapshot.close();
            loop.after(delayNanos, this::writeOnceProven);
        }
    }

    @Override
    long bytes() {
        return patches.stream().mapToLong(patch -> patch.length).sum();
    }

    @Override
    void write(FollowMessage.Manifest head, Manifest manifest) {
        writeFrom(store.beginChanges(fromHeight, head, manifest, patches), 0);
    }

    @Override
    void end() {
        patches.clear();
        super.end();
    }

    private void writeFrom(ChangesFile file, int index) {
        if (isCancelled()) {
            store.abandonChanges(file);
            end();
        } else if (index < patches.size()) {
            int next = file.append(patches, index);
            loop.post(() -> writeFrom(file, next));
        } else {
            store.publishChanges(file, follower.snapshotsKept());
            end();
        }
    }
}
