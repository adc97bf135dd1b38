package meridian.replica.follower;

import static java.lang.System.Logger.Level.WARNING;

import java.time.Duration;
import java.util.Optional;
import meridian.protocol.message.FollowMessage;
import meridian.protocol.port.Loop;
import meridian.protocol.proof.Anchor;
import meridian.protocol.wire.Bytes;
import meridian.replica.ledger.Manifest;
import meridian.replica.ledger.Snapshot;
import meridian.replica.port.Platform;
import meridian.replica.storage.SnapshotStore;

/// Writes one frozen state, once the block log can prove its height. On the snapshot loop.
abstract sealed class SnapshotJob permits WholeJob, ChangesJob {
    static final System.Logger LOG = System.getLogger(Snapshotter.class.getName());

    /// Short, or the first node to write, which is ready before the certificate, would slip into the others' turns.
    private static final Duration ANCHOR_RETRY = Duration.ofMillis(20);

    final Follower follower;
    final SnapshotStore store;
    final Loop loop;
    final Snapshot snapshot;
    private final Platform platform;
    private volatile boolean isCancelled;
    private volatile boolean isOver;

    SnapshotJob(Platform platform, Follower follower, Snapshot snapshot) {
        this.platform = platform;
        this.follower = follower;
        this.store = follower.snapshots();
        this.loop = store.loop();
        this.snapshot = snapshot;
    }

    /// The most room that the file takes.
    abstract long bytes();

    /// Must come to [#end].
    abstract void write(FollowMessage.Manifest head, Manifest manifest);

    /// Any thread, as for the next two.
    final void cancel() {
        isCancelled = true;
    }

    final boolean isCancelled() {
        return isCancelled;
    }

    final boolean isOver() {
        return isOver;
    }

    final void writeOnceProven() {
        follower.withBlocks(blocks -> {
            boolean isStored = blocks.newestHeight() >= snapshot.height();
            Optional<Anchor> anchor = blocks.anchor(snapshot.height());
            // A restart counts all below its snapshot as durable, and the journal then lets go of those blocks.
            if (anchor.isPresent()) blocks.sync();
            loop.post(() -> {
                if (anchor.isPresent()) begin(anchor.get());
                else if (isCancelled || isStored) end();
                else loop.after(ANCHOR_RETRY, this::writeOnceProven);
            });
        });
    }

    void end() {
        snapshot.close();
        isOver = true;
    }

    private void begin(Anchor anchor) {
        Manifest manifest = snapshot.manifest();
        if (anchor.commit().equals(manifest.commit()) && hasRoom()) {
            write(new FollowMessage.Manifest(anchor, new Bytes(manifest.encoded())), manifest);
        } else {
            end();
        }
    }

    private boolean hasRoom() {
        boolean fits = platform.disk().freeBytes()
                > bytes() + 2 * follower.settings().storage().reserveBytes();
        if (!fits) LOG.log(WARNING, "the disk has no room for a snapshot of {0,number,#} bytes", bytes());
        return fits;
    }
}
