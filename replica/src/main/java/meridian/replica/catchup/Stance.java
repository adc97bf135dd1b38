package meridian.replica.catchup;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/// Whether a node takes part in ordering, or stands aside and follows certified blocks as a standby does.
///
/// Live traffic costs several times what the blocks do, and a vote that comes after its certificate helps nobody. So a
/// node that the ledger has left behind takes none until it is level. If it is soon left behind again, it then stays
/// aside for longer, but never while the ledger stands still, since the quorum may lack it. Confined to one loop.
final class Stance {
    /// A node trails when it lacks a height that it knew to be certified this long ago. It is less than an idle
    /// ledger's pause between blocks, so a ledger that has moved throughout this time is a busy one.
    static final long TRAILING_NANOS = Duration.ofMillis(150).toNanos();

    /// Under overload one block may take that long, and members of like speed trail each other by a few.
    static final int FEW_BLOCKS = 6;

    /// If neither the node nor the ledger moves for this long, the last blocks may be in no peer's log. Only ordering
    /// can then get them.
    private static final long STUCK_NANOS = Duration.ofSeconds(1).toNanos();

    private static final long SHORTEST_REST_NANOS = Duration.ofMillis(500).toNanos();
    private static final long LONGEST_REST_NANOS = Duration.ofSeconds(4).toNanos();

    /// It has dropped the batches that are in flight, and fetching them would leave it behind again. So before its
    /// return it listens for this long, by when they have all come in certified blocks.
    private static final long LISTENING_NANOS = Duration.ofMillis(400).toNanos();

    private record Known(long height, long nanos) {}

    /// The first is the newest that is old enough to be due.
    private final Deque<Known> known = new ArrayDeque<>();

    private final BooleanSupplier isMember;
    private boolean isAside;
    private @Nullable Long listeningSinceNanos;
    private long changedNanos;
    private long doubtedNanos;
    private long restNanos;
    private long returnedHeight;
    private long heightSum;
    private long movedNanos;

    Stance(BooleanSupplier isMember, long nowNanos) {
        this.isMember = isMember;
        changedNanos = doubtedNanos = nowNanos - LONGEST_REST_NANOS;
    }

    /// A node stands aside if it is seconds behind, or if it trails and is short of CPU. A member that only waits
    /// for what a leader or a bank has kept from it goes on voting, or liars could make it look absent.
    void look(long ownHeight, long certifiedHeight, boolean isFar, boolean isStrained, long nowNanos) {
        if (isAside || (isStrained && follows(nowNanos))) doubtedNanos = nowNanos;
        long dueHeight = dueHeight(certifiedHeight, nowNanos);
        if (ownHeight + certifiedHeight != heightSum) movedNanos = nowNanos;
        heightSum = ownHeight + certifiedHeight;
        boolean catchUpWorks = nowNanos - movedNanos < STUCK_NANOS;
        boolean trails = ownHeight < dueHeight && catchUpWorks;
        boolean ledgerMoves = certifiedHeight > dueHeight;
        boolean mustListen = ledgerMoves && isMember.getAsBoolean();
        if (!isAside) {
            if (trails && (isFar || (isStrained && certifiedHeight - ownHeight > FEW_BLOCKS))) standAside(nowNanos);
        } else if (trails) {
            if (isFar || isStrained) listeningSinceNanos = null;
        } else if (mustListen && listeningSinceNanos == null) {
            if (nowNanos - changedNanos >= restNanos) listeningSinceNanos = nowNanos;
        } else if (!mustListen || hasListened(nowNanos)) {
            isAside = false;
            listeningSinceNanos = null;
            returnedHeight = ownHeight;
            changedNanos = nowNanos;
        }
    }

    boolean isAside() {
        return isAside;
    }

    /// Whether it takes live traffic, which it begins to do before its return.
    boolean listens() {
        return !isAside || listeningSinceNanos != null;
    }

    /// Whether it takes certified blocks. One that has returned goes on doing so until it has kept up for a while
    /// without strain, so that an attempt which fails does not stall its reads.
    boolean follows(long nowNanos) {
        return isAside || nowNanos - doubtedNanos < LONGEST_REST_NANOS;
    }

    /// The height to [#look] at. Certified blocks would keep a member level whose votes all come too late, and it would
    /// be given turns. So after its return only what its own ordering decides counts.
    long ownHeight(long executedHeight, long decidedHeight, long nowNanos) {
        return !isAside && follows(nowNanos) ? Math.max(returnedHeight, decidedHeight) : executedHeight;
    }

    /// Whether it has CPU for work that can wait.
    boolean hasSlack(long nowNanos) {
        return !isAside && (restNanos == 0 || nowNanos - changedNanos >= LONGEST_REST_NANOS);
    }

    private boolean hasListened(long nowNanos) {
        return listeningSinceNanos != null && nowNanos - listeningSinceNanos >= LISTENING_NANOS;
    }

    private void standAside(long nowNanos) {
        boolean isRelapse = nowNanos - changedNanos < LONGEST_REST_NANOS;
        restNanos = isRelapse ? Math.clamp(2 * restNanos, SHORTEST_REST_NANOS, LONGEST_REST_NANOS) : 0;
        isAside = true;
        changedNanos = nowNanos;
    }

    private long dueHeight(long certifiedHeight, long nowNanos) {
        known.addLast(new Known(certifiedHeight, nowNanos));
        Known due = null;
        while (nowNanos - known.getFirst().nanos() >= TRAILING_NANOS) due = known.removeFirst();
        if (due == null) return 0;
        known.addFirst(due);
        return due.height();
    }
}
