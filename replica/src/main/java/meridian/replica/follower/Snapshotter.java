package meridian.replica.follower;

import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;
import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import meridian.protocol.message.FollowMessage;
import meridian.protocol.port.Loop;
import meridian.protocol.proof.Anchor;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Role;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.Bytes;
import meridian.replica.ledger.Ledger;
import meridian.replica.ledger.Manifest;
import meridian.replica.ledger.Snapshot;
import meridian.replica.port.Platform;
import meridian.replica.storage.SnapshotFile;
import meridian.replica.storage.SnapshotStore.Draft;
import org.jspecify.annotations.Nullable;

/// Decides when to freeze the state, on the execution loop, and writes it out on the snapshot loop.
///
/// All nodes freeze the same heights, so that a state transfer can draw on several of them. Freezing copies nothing.
/// The writing is what costs, and each node does that at its own time and slowly. Meanwhile execution keeps the old
/// bytes of what it changes. Under heavy load that would be most of the state, so a member copies it all at once.
final class Snapshotter {
    private static final System.Logger LOG = System.getLogger(Snapshotter.class.getName());
    private static final long MAX_SPREAD_NANOS = Duration.ofSeconds(7).toNanos();
    private static final long MAX_CHUNK_PAUSE_NANOS = Duration.ofMillis(10).toNanos();
    private static final int START_SLOTS = 17;
    /// With 15 million accounts, members copy from about 230,000 transfers a second.
    private static final long WORK_PER_LEAF_TO_COPY = 2;
    /// Short, or the first node to write, which is ready before the certificate, would slip into the others' turns.
    private static final Duration ANCHOR_RETRY = Duration.ofMillis(20);

    private final Platform platform;
    private final Follower follower;
    private final SnapshotSchedule schedule;
    private long frozenWork;
    private long frozenNanos;
    private @Nullable Job job;

    Snapshotter(Platform platform, Follower follower) {
        this.platform = platform;
        this.follower = follower;
        this.schedule = new SnapshotSchedule(
                follower.settings().snapshotWork(), follower.genesis().opening().accounts());
    }

    void restored(Ledger ledger, long snapshotWork) {
        schedule.restored(snapshotWork, ledger.commit().timeMillis());
        frozenWork = Work.of(ledger);
        frozenNanos = follower.loop().nanoTime();
    }

    void executed(Ledger ledger, boolean catchingUp) {
        if (!ledger.isRooted()) return;
        Roster roster = ledger.roster();
        Role role = roleIn(roster);
        boolean due = schedule.isDue(Work.of(ledger), ledger.commit().timeMillis(), role, placeIn(roster), catchingUp);
        if (due && isIdle() && ledger.checkStateRoot()) freeze(ledger, role);
    }

    /// Takes one out of turn, unless the node has one or is writing one.
    void ensureOne(Ledger ledger) {
        if (isIdle()
                && follower.snapshots().offers().isEmpty()
                && ledger.height() > 0
                && ledger.isRooted()
                && ledger.checkStateRoot()) freeze(ledger, roleIn(ledger.roster()));
    }

    private boolean isIdle() {
        if (job != null && job.isOver) job = null;
        return job == null;
    }

    private Role roleIn(Roster roster) {
        return requireNonNullElse(roster.roleOf(follower.name()), Role.WATCHER);
    }

    /// Gives up the snapshot under way, so that the state that it holds on to can be freed.
    void cancel() {
        if (job != null) job.isCancelled = true;
    }

    /// The nodes' starts are spread over a sixth of the time between snapshots. Each writes for an eighth of it, or
    /// for a third if it has a copy. A larger state is written less often, and so at the same pace.
    private void freeze(Ledger ledger, Role role) {
        long now = follower.loop().nanoTime();
        long periodNanos = schedule.periodNanos(now - frozenNanos, Work.of(ledger) - frozenWork, role);
        long workPerLeaf = (Work.of(ledger) - frozenWork)
                / Math.max(1, ledger.summary().accounts().leaves());
        // Banks wait for no other node's execution, and those have less memory to spare.
        boolean copiesAhead = role == Role.CORE && workPerLeaf >= WORK_PER_LEAF_TO_COPY;
        frozenWork = Work.of(ledger);
        frozenNanos = now;
        schedule.taken(frozenWork);
        Snapshot snapshot = ledger.snapshot(follower.settings().chunkLevel());
        schedule.sized(snapshot.manifest().stateBytes());
        long nextHeight = ledger.height() + 1;
        follower.withBlocks(store -> store.log().expectReplayFrom(nextHeight));
        long writingNanos = periodNanos / (copiesAhead ? 3 : 8);
        long pauseNanos = writingNanos / Math.max(1, snapshot.manifest().chunkCount());
        var started = new Job(snapshot, Math.min(pauseNanos, MAX_CHUNK_PAUSE_NANOS));
        job = started;
        if (copiesAhead) started.loop.post(started::copyAhead);
        long spreadNanos = Math.min(periodNanos / 6, MAX_SPREAD_NANOS);
        long delayNanos = spreadNanos * (placeIn(ledger.roster()) * 3 % START_SLOTS) / START_SLOTS;
        started.loop.after(delayNanos, started::findAnchor);
    }

    private int placeIn(Roster roster) {
        Node self = roster.node(follower.name());
        return self == null ? 0 : roster.nodes().indexOf(self);
    }

    /// Writes one frozen state, once the block log can prove its height. On the snapshot loop.
    private final class Job {
        private final Loop loop = follower.snapshots().loop();
        private final Snapshot snapshot;
        private final Manifest manifest;
        private final long pauseNanos;
        /// The chunks from the next to be written up to [#takenCount].
        private final Deque<byte[]> copied = new ArrayDeque<>();

        private int takenCount;
        private volatile boolean isCancelled;
        private volatile boolean isOver;

        Job(Snapshot snapshot, long pauseNanos) {
            this.snapshot = snapshot;
            this.manifest = snapshot.manifest();
            this.pauseNanos = pauseNanos;
        }

        /// Takes one chunk after another without a pause, and then spares execution any further care.
        void copyAhead() {
            if (isCancelled || isOver) return;
            if (takenCount == manifest.chunkCount()) {
                snapshot.close();
            } else {
                copied.addLast(snapshot.takeChunk(takenCount++));
                loop.post(this::copyAhead);
            }
        }

        void findAnchor() {
            follower.withBlocks(store -> {
                boolean isStored = store.newestHeight() >= manifest.height();
                Optional<Anchor> anchor = store.anchor(manifest.height());
                // A restart counts all below its snapshot as durable, and the journal then lets go of those blocks.
                if (anchor.isPresent()) store.sync();
                loop.post(() -> {
                    if (anchor.isPresent()) begin(anchor.get());
                    else if (isCancelled || isStored) end();
                    else loop.after(ANCHOR_RETRY, this::findAnchor);
                });
            });
        }

        private void begin(Anchor anchor) {
            if (!anchor.commit().equals(manifest.commit()) || !hasRoom()) {
                end();
                return;
            }
            var head = new FollowMessage.Manifest(anchor, new Bytes(manifest.encoded()));
            write(follower.snapshots().begin(Draft.OWN, head), 0);
        }

        private boolean hasRoom() {
            long bytes = manifest.stateBytes();
            boolean fits = platform.disk().freeBytes()
                    > bytes + 2 * follower.settings().storage().reserveBytes();
            if (!fits) LOG.log(WARNING, "the disk has no room for a snapshot of {0,number,#} bytes", bytes);
            return fits;
        }

        private void write(SnapshotFile file, int index) {
            if (isCancelled) {
                follower.snapshots().abandon(Draft.OWN, file);
                end();
            } else if (index < manifest.chunkCount()) {
                file.add(index, copied.isEmpty() ? snapshot.takeChunk(takenCount++) : copied.removeFirst());
                loop.after(pauseNanos, () -> write(file, index + 1));
            } else {
                follower.snapshots().publish(Draft.OWN, file, follower.snapshotsKept());
                LOG.log(INFO, "wrote the snapshot of height {0,number,#}", manifest.height());
                end();
            }
        }

        private void end() {
            snapshot.close();
            copied.clear();
            isOver = true;
        }
    }
}
