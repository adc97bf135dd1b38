package meridian.replica.follower;

import java.time.Duration;
import meridian.protocol.proof.AccountLeaf;
import meridian.protocol.roster.Role;
import meridian.replica.timing.Span;
import meridian.replica.timing.Timing;

/// Which heights to take snapshots of. It depends only on the chain, so that nodes choose the same ones without
/// talking, and one that has fallen out of step is back in step at the next.
///
/// A snapshot is due once the [Work] has passed another multiple of a unit, which bounds a restart's replay. It is
/// taken at the next tick of a coarse ledger clock, which bounds the share of the time that goes into snapshots.
/// Both grow with the state for whole snapshots, and not for [those of changes][#ofChanges].
final class SnapshotSchedule {
    /// At any rate of work above this, snapshots come no faster.
    private static final long WORK_PER_MILLI = 80;
    /// A larger state is written less often, so that the bytes written for each operation stay the same.
    private static final long ACCOUNTS_PER_WORK = 24;
    /// On a small ledger, members and standbys go by a part of the unit. A small state is written in no time, while
    /// a cold node on a shared host needs over ten seconds to replay a unit of small blocks.
    private static final long LEAST_PART = 50_000;
    /// An operator who asks for rarer snapshots gets them on a small ledger too.
    private static final long MOST_PARTS = 12;
    /// A node that is catching up has better things to do, up to a point.
    private static final long UNITS_WHILE_CATCHING_UP = 48;
    /// So has every node for this long after a gap of this length. The first block after an outage would pass a tick
    /// just when cold members and the banks' backlog want the CPU and the disk.
    private static final long OUTAGE_MILLIS = 4000;
    /// All members wait together then, so this bounds the replay that a second outage would cost the banks.
    private static final long UNITS_AFTER_OUTAGE = 12;

    /// A cold process replays its first blocks several times slower than their [Work] says. A small state is cheap to
    /// write, so a member writes at the first tick after this many, and a larger one after more in proportion.
    private static final long MEMBERS_LEAST_BLOCKS = 512;

    private static final long ACCOUNTS_PER_BLOCK = 7500;

    /// Changes cost what the traffic does, so a member divides its ticks into parts no longer than this.
    private static final long MEMBERS_CHANGES_MILLIS = 2000;

    private final boolean isOfChanges;
    private final long unit;
    private final long leastPart;
    private long part;
    private long mostBlocks;
    private long frozenWork;
    private long tickedWork;
    private long blocks;
    private long timeMillis;
    private long settledMillis;

    SnapshotSchedule(long snapshotWork, long accounts) {
        this(snapshotWork, accounts, false);
    }

    private SnapshotSchedule(long snapshotWork, long accounts, boolean isOfChanges) {
        this.isOfChanges = isOfChanges;
        unit = isOfChanges ? snapshotWork : Math.max(snapshotWork, accounts / ACCOUNTS_PER_WORK);
        leastPart = Math.max(LEAST_PART, snapshotWork / MOST_PARTS);
        sized(accounts * AccountLeaf.CELL_BYTES);
    }

    static SnapshotSchedule ofChanges(long snapshotWork, long accounts) {
        return new SnapshotSchedule(snapshotWork, accounts, true);
    }

    /// The state has this size now.
    void sized(long stateBytes) {
        long accounts = stateBytes / AccountLeaf.CELL_BYTES;
        part = Math.min(unit, Math.max(leastPart, accounts / ACCOUNTS_PER_WORK));
        mostBlocks = Math.max(MEMBERS_LEAST_BLOCKS, isOfChanges ? 0 : accounts / ACCOUNTS_PER_BLOCK);
    }

    void restored(long snapshotWork, long ledgerMillis) {
        frozenWork = snapshotWork;
        tickedWork = snapshotWork;
        timeMillis = ledgerMillis;
    }

    /// Call for every block.
    ///
    /// @param place the node's position in the roster, by which those that skip turns skip different ones
    boolean isDue(long work, long ledgerMillis, Role role, int place, boolean catchingUp) {
        blocks++;
        // Wrong clocks can hold ledger time still for any length of time, and the replay must stay bounded then too.
        boolean ticked = ledgerMillis == timeMillis || ticksUpTo(ledgerMillis, role) > ticksUpTo(timeMillis, role);
        if (timeMillis > 0 && ledgerMillis - timeMillis > OUTAGE_MILLIS) settledMillis = ledgerMillis + OUTAGE_MILLIS;
        if (ledgerMillis == timeMillis) settledMillis -= Timing.DEFAULT.millis(Span.BLOCK_INTERVAL);
        timeMillis = ledgerMillis;
        long putOff = catchingUp ? UNITS_WHILE_CATCHING_UP : ledgerMillis < settledMillis ? UNITS_AFTER_OUTAGE : 0;
        if (!ticked) return false;
        long workByNextTick = work + (work - tickedWork);
        tickedWork = work;
        if (work - frozenWork < putOff * unit) return false;
        if (role == Role.CORE && awaitsItsFirst()) return true;
        // Near the top rate, letting one tick pass would double a member's replay.
        if (role == Role.CORE && (blocks >= mostBlocks || workByNextTick - frozenWork > membersPart() * 5 / 4))
            return true;
        return (work / unit(role) + place) / spacing(role) > (frozenWork / unit(role) + place) / spacing(role);
    }

    /// The time from one snapshot to the next, if work goes on as it has since the last. The elapsed time alone would
    /// not do: writing that is paced by it misses the next tick too, once it has missed one.
    long periodNanos(long elapsedNanos, long work, Role role) {
        long unitsNanos = (long) ((double) elapsedNanos * unit(role) * spacing(role) / Math.max(1, work));
        return Math.min(
                elapsedNanos,
                Math.max(unitsNanos, Duration.ofMillis(tickMillis(role)).toNanos()));
    }

    void taken(long work) {
        frozenWork = work;
        blocks = 0;
    }

    /// Without a snapshot a restart opens the genesis and replays everything, and no changes can be stored. Where
    /// the operator has asked for very frequent ones, the first comes soon in any case.
    private boolean awaitsItsFirst() {
        return frozenWork == 0 && unit >= LEAST_PART;
    }

    /// Changes cost what the traffic does, so a large state is no reason to leave a member more to replay.
    private long membersPart() {
        return isOfChanges ? Math.min(part, leastPart) : part;
    }

    private long ticksUpTo(long ledgerMillis, Role role) {
        long tickMillis = tickMillis(role);
        long parts = isOfChanges && role == Role.CORE ? Math.ceilDiv(tickMillis, MEMBERS_CHANGES_MILLIS) : 1;
        return ledgerMillis / tickMillis * parts + ledgerMillis % tickMillis / Math.ceilDiv(tickMillis, parts);
    }

    private long unit(Role role) {
        return role == Role.CORE || role == Role.STANDBY ? part : unit;
    }

    private long tickMillis(Role role) {
        return Math.max(1, unit(role) / WORK_PER_MILLI);
    }

    /// Only a member's restart keeps banks waiting.
    private static int spacing(Role role) {
        return switch (role) {
            case CORE -> 1;
            case STANDBY -> 3;
            case WATCHER, CONVICTED -> 6;
        };
    }
}
