package meridian.replica.follower;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.util.List;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Role;
import meridian.protocol.roster.Roster;
import meridian.replica.ledger.Ledger;
import meridian.replica.ledger.Snapshot;
import meridian.replica.port.Platform;
import meridian.replica.storage.SnapshotStore;
import org.jspecify.annotations.Nullable;

/// Decides when to freeze the state, on the execution loop, and writes it out on the snapshot loop.
///
/// All nodes freeze the same heights, so that a state transfer can draw on several of them. Freezing copies nothing.
/// The writing is what costs, and each node does that at its own time and slowly. Meanwhile execution keeps the old
/// bytes of what it changes. Under heavy load that would be most of the state, so a member copies it all at once.
///
/// Once the ledger has its new forms, most snapshots hold only the changes since the one before. A whole one is written
/// beside them when they have piled up, or when nothing on the disk leads up to them.
final class Snapshotter {
    private static final long MAX_SPREAD_NANOS = Duration.ofSeconds(7).toNanos();
    private static final long MAX_CHUNK_PAUSE_NANOS = Duration.ofMillis(10).toNanos();
    private static final int START_SLOTS = 17;
    /// A member copies the state if there would be a unit of work for so many leaves while it is written.
    private static final long LEAVES_PER_WORK_TO_COPY = 4;
    /// No restart waits for a whole snapshot while changes are stored, so it goes at 125 MB of state a second at most.
    private static final long LEAST_NANOS_PER_BYTE = 8;
    /// Bounds the files that a restart reads under a light load.
    private static final int MOST_CHANGES = 256;

    private final Platform platform;
    private final Follower follower;
    private final Series wholes;
    private final Series changes;
    /// The ledger knows what has changed since this height.
    private long changesFrom;

    /// The snapshots of one kind, of which one is written at a time.
    private final class Series {
        private final SnapshotSchedule schedule;
        private long frozenWork;
        private long frozenNanos;
        private @Nullable SnapshotJob job;

        Series(SnapshotSchedule schedule) {
            this.schedule = schedule;
        }

        boolean isDue(Ledger ledger, Role role, int place, boolean catchingUp) {
            return schedule.isDue(Work.of(ledger), ledger.commit().timeMillis(), role, place, catchingUp) && isIdle();
        }

        boolean isIdle() {
            if (job != null && job.isOver()) job = null;
            return job == null;
        }

        long elapsedNanos() {
            return follower.loop().nanoTime() - frozenNanos;
        }

        void began(SnapshotJob started, Ledger ledger) {
            job = started;
            countFrom(ledger);
            schedule.taken(frozenWork);
            schedule.sized(started.snapshot.stateBytes());
        }

        void countFrom(Ledger ledger) {
            frozenWork = Work.of(ledger);
            frozenNanos = follower.loop().nanoTime();
        }
    }

    Snapshotter(Platform platform, Follower follower) {
        this.platform = platform;
        this.follower = follower;
        long work = follower.settings().snapshotWork();
        long accounts = follower.genesis().opening().accounts();
        this.wholes = new Series(new SnapshotSchedule(work, accounts));
        this.changes = new Series(SnapshotSchedule.ofChanges(work, accounts));
    }

    void restored(Ledger ledger, long snapshotWork) {
        changesFrom = ledger.loadedHeight();
        for (Series series : List.of(wholes, changes)) {
            series.schedule.restored(snapshotWork, ledger.commit().timeMillis());
            series.countFrom(ledger);
        }
    }

    void executed(Ledger ledger, boolean catchingUp) {
        if (!ledger.isRooted()) return;
        Role role = roleIn(ledger.roster());
        int place = placeIn(ledger.roster());
        boolean isWholeDue = wholes.isDue(ledger, role, place, catchingUp);
        if (ledger.membership().hasNewForms()) {
            isWholeDue = isWholeDue && haveChangesPiledUp(place);
            if (changes.isDue(ledger, role, place, catchingUp) && ledger.checkStateRoot()) {
                boolean startsAnew = wholes.isIdle() && !canBuildOnStored();
                freezeChanges(ledger, !startsAnew);
                isWholeDue |= startsAnew;
            }
        }
        if (isWholeDue && ledger.checkStateRoot()) freezeWhole(ledger, role, false);
    }

    /// Takes one out of turn, unless the node has one or is writing one.
    void ensureOne(Ledger ledger) {
        if (wholes.isIdle()
                && follower.snapshots().offers().isEmpty()
                && ledger.height() > 0
                && ledger.isRooted()
                && ledger.checkStateRoot()) freezeWhole(ledger, roleIn(ledger.roster()), true);
    }

    /// Gives up the snapshots under way, so that the state that they hold on to can be freed.
    void cancel() {
        for (Series series : List.of(wholes, changes)) {
            if (!series.isIdle()) requireNonNull(series.job).cancel();
        }
    }

    /// At a fifth to a third of a whole snapshot's bytes, so that nodes which share a disk drift apart.
    private boolean haveChangesPiledUp(int place) {
        SnapshotStore.Pile pile = follower.snapshots().pile();
        return pile.files() >= MOST_CHANGES - place % START_SLOTS
                || 100 * pile.changedBytes() >= pile.wholeBytes() * (20 + place % START_SLOTS);
    }

    /// A disk that has room for changes and none for a whole snapshot must not gather them without end.
    private boolean canBuildOnStored() {
        SnapshotStore.Pile pile = follower.snapshots().pile();
        return pile.height() >= Math.max(1, changesFrom) && pile.files() < 2 * MOST_CHANGES;
    }

    private void freezeChanges(Ledger ledger, boolean writes) {
        Snapshot frozen = ledger.changes(follower.settings().chunkLevel());
        long delayNanos = delayNanos(ledger, Math.min(changes.elapsedNanos(), MAX_SPREAD_NANOS));
        var job = new ChangesJob(platform, follower, frozen, changesFrom, delayNanos);
        changesFrom = ledger.height();
        changes.began(job, ledger);
        job.loop.post(writes ? job::gather : job::end);
    }

    /// Each node writes for an eighth of the time between snapshots, or for a third if it has a copy. A larger state is
    /// written less often, and so at the same pace.
    private void freezeWhole(Ledger ledger, Role role, boolean isAwaited) {
        Snapshot frozen = ledger.snapshot(follower.settings().chunkLevel());
        boolean isAtEase = ledger.membership().hasNewForms() && !isAwaited;
        long work = Work.of(ledger) - wholes.frozenWork;
        long elapsedNanos = wholes.elapsedNanos();
        long periodNanos = isAtEase ? elapsedNanos : wholes.schedule.periodNanos(elapsedNanos, work, role);
        int chunks = Math.max(1, frozen.chunkCount());
        long leastNanos = isAtEase ? frozen.stateBytes() * LEAST_NANOS_PER_BYTE : 0;
        long mostNanos = chunks * MAX_CHUNK_PAUSE_NANOS;
        double workMeanwhile =
                (double) work * Math.clamp(periodNanos / 8, leastNanos, mostNanos) / Math.max(1, periodNanos);
        // Banks wait for no other node's execution, and those have less memory to spare.
        boolean copiesAhead = role == Role.CORE
                && workMeanwhile * LEAVES_PER_WORK_TO_COPY
                        >= ledger.summary().accounts().leaves();
        long writingNanos = Math.clamp(periodNanos / (copiesAhead ? 3 : 8), leastNanos, mostNanos);
        var job = new WholeJob(platform, follower, frozen, writingNanos / chunks);
        wholes.began(job, ledger);
        if (copiesAhead) job.loop.post(job::copyAhead);
        job.loop.after(delayNanos(ledger, periodNanos), job::writeOnceProven);
    }

    /// The nodes' starts are spread over a sixth of the time between snapshots.
    private long delayNanos(Ledger ledger, long periodNanos) {
        return Math.min(periodNanos / 6, MAX_SPREAD_NANOS) * (placeIn(ledger.roster()) * 3 % START_SLOTS) / START_SLOTS;
    }

    private Role roleIn(Roster roster) {
        return requireNonNullElse(roster.roleOf(follower.name()), Role.WATCHER);
    }

    private int placeIn(Roster roster) {
        Node self = roster.node(follower.name());
        return self == null ? 0 : roster.nodes().indexOf(self);
    }
}
