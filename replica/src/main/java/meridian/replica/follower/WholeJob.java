package meridian.replica.follower;

import static java.lang.System.Logger.Level.INFO;

import java.util.ArrayDeque;
import java.util.Deque;
import meridian.protocol.message.FollowMessage;
import meridian.replica.ledger.Manifest;
import meridian.replica.ledger.Snapshot;
import meridian.replica.port.Platform;
import meridian.replica.storage.SnapshotFile;
import meridian.replica.storage.SnapshotStore.Draft;

/// Writes a whole state, with a pause after each chunk.
final class WholeJob extends SnapshotJob {
    private final long pauseNanos;
    /// The chunks from the next to be written up to [#takenCount].
    private final Deque<byte[]> copied = new ArrayDeque<>();

    private int takenCount;

    WholeJob(Platform platform, Follower follower, Snapshot snapshot, long pauseNanos) {
        super(platform, follower, snapshot);
        this.pauseNanos = pauseNanos;
    }

    /// Takes one chunk after another without a pause, and then spares execution any further care.
    void copyAhead() {
        if (isCancelled() || isOver()) return;
        if (takenCount == snapshot.chunkCount()) {
            snapshot.close();
        } else {
            copied.addLast(snapshot.takeChunk(takenCount++));
            loop.post(this::copyAhead);
        }
    }

    @Override
    long bytes() {
        return snapshot.stateBytes();
    }

    @Override
    void write(FollowMessage.Manifest head, Manifest manifest) {
        writeFrom(store.begin(Draft.OWN, head), 0);
    }

    @Override
    void end() {
        copied.clear();
        super.end();
    }

    private void writeFrom(SnapshotFile file, int index) {
        if (isCancelled()) {
            store.abandon(Draft.OWN, file);
            end();
        } else if (index < snapshot.chunkCount()) {
            file.add(index, copied.isEmpty() ? snapshot.takeChunk(takenCount++) : copied.removeFirst());
            loop.after(pauseNanos, () -> writeFrom(file, index + 1));
        } else {
            store.publish(Draft.OWN, file, follower.snapshotsKept());
            LOG.log(INFO, "wrote the snapshot of height {0,number,#}", snapshot.height());
            end();
        }
    }
}
