package meridian.replica.liveness;

import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.committee.Peer;
import meridian.replica.flow.LogShares;
import meridian.replica.pool.BatchPool;
import meridian.replica.pool.Heads;
import meridian.replica.pool.Pooled;
import meridian.replica.timing.Span;
import meridian.replica.timing.Timing;

/// Finds a batch that has waited too long for its execution in one leader's turn, whatever the leader's excuse. A
/// bank that was late under more than f leaders was so under an honest one, and then counts no more. It outlives
/// epochs.
public final class Patience {
    private static final class Lateness {
        final Set<Peer.Node> leaders = new HashSet<>();
        long seenNanos;
    }

    private final Timing timing;
    private final Timeouts timeouts;
    private final BatchPool pool;
    private final LogShares shares;
    private final Map<Integer, Lateness> byBank = new HashMap<>();

    /// No batch that has yet to be found late came before this, which saves most looks at the pool.
    private long oldestNanos;

    private boolean hasLooked;

    public Patience(Timing timing, Timeouts timeouts, BatchPool pool, LogShares shares) {
        this.timing = timing;
        this.timeouts = timeouts;
        this.pool = pool;
        this.shares = shares;
    }

    /// Whether to urge this leader, whose turn began at `turnNanos`.
    public boolean runsOut(Peer.Node leader, long turnNanos, Heads executed, int faults, long nowNanos) {
        long lateBeforeNanos = nowNanos - timeouts.patienceNanos(nowNanos);
        if (turnNanos - lateBeforeNanos >= 0 || (hasLooked && oldestNanos - lateBeforeNanos >= 0)) return false;
        hasLooked = true;
        oldestNanos = nowNanos;
        byBank.values().removeIf(lateness -> nowNanos - lateness.seenNanos > timing.nanos(Span.MEMORY));
        boolean runsOut = false;
        BitSet waiting = pool.waitingBanks(executed.byBank().size());
        for (int bank = waiting.nextSetBit(0); bank >= 0; bank = waiting.nextSetBit(bank + 1)) {
            ChainHead head = executed.of(bank);
            Pooled next = shares.isOwedAfter(bank, head.sequence()) ? pool.next(bank, head) : null;
            if (next == null) continue;
            if (next.arrivedNanos() - oldestNanos < 0) oldestNanos = next.arrivedNanos();
            if (next.arrivedNanos() - lateBeforeNanos >= 0) continue;
            Lateness lateness = byBank.computeIfAbsent(bank, _ -> new Lateness());
            lateness.leaders.add(leader);
            lateness.seenNanos = nowNanos;
            runsOut |= lateness.leaders.size() <= faults;
        }
        return runsOut;
    }
}
