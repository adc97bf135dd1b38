package meridian.client.core.write;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.UUID;
import meridian.client.Reservation;
import meridian.client.core.trust.Certificates;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.crypto.Hash;
import meridian.protocol.port.Loop;
import org.jspecify.annotations.Nullable;

/// A writer's record of the payments that its bank's gateways have accepted, so that no two banks may pay one at once.
/// `model/messages.py` checks these rules.
///
/// It stores nothing. An acceptance ends within a *lease* of the last ledger time at which this gateway is proven to
/// have been the
/// writer. So a new writer that waits for one lease finds all that its predecessors accepted in the feed, or void.
public final class Acceptances {
    private static final long LEASE_MS = 3_000;

    /// With an older proof, a payer would get too little of the lease.
    private static final long FRESH_NANOS = 1_200_000_000;

    /// An asker's feed may lag by this much.
    private static final long KEPT_MS = 5_000;

    private static final int MAX_KEPT = 1 << 19;

    private record Granted(int payer, long untilMs) {}

    private final Loop loop;
    private final Tenure tenure;
    private final Certificates certificates;
    private final LinkedHashMap<UUID, Granted> granted = new LinkedHashMap<>();
    private @Nullable Hash opening;
    private long openedNanos;
    private long provenMs;
    private long provenNanos;

    /// Every acceptance that is not in `granted` has ended by this time.
    private long forgottenMs;

    public Acceptances(Loop loop, Tenure tenure, Certificates certificates) {
        this.certificates = certificates;
        this.loop = loop;
        this.tenure = tenure;
    }

    /// The bank's chain is proven to have had this head at this ledger time.
    public void saw(ChainHead head, long timeMs) {
        if (!head.opening().equals(tenure.opening())) return;
        if (!head.opening().equals(opening)) {
            opening = head.opening();
            openedNanos = loop.nanoTime();
            boolean hadPredecessor = head.sequence() > 1;
            forgottenMs = hadPredecessor ? timeMs + LEASE_MS : 0;
            granted.clear();
        } else if (timeMs <= provenMs) {
            return;
        }
        provenMs = timeMs;
        provenNanos = loop.nanoTime();
        while (!granted.isEmpty() && granted.firstEntry().getValue().untilMs < timeMs - KEPT_MS)
            forgottenMs = Math.max(forgottenMs, granted.pollFirstEntry().getValue().untilMs);
    }

    /// For each, the ledger time by which its payer may pay, or [Reservation#NOT_YET].
    ///
    /// @param readMs the asker has found none of them credited in any block from before this time
    public List<Long> reserve(List<Reservation> wanted, long readMs) {
        boolean mayGrant = opening != null
                && opening.equals(tenure.opening())
                && readMs > Math.max(forgottenMs, voidedMs())
                && loop.nanoTime() - provenNanos < FRESH_NANOS;
        var times = new ArrayList<Long>(wanted.size());
        for (Reservation each : wanted) times.add(mayGrant ? grant(each, readMs) : Reservation.NOT_YET);
        return times;
    }

    /// By when the acceptances of blocks that a restart ceremony voided have ended. Their batches can be ordered again,
    /// and a leader can keep ledger time before their deadlines, so only the clock can tell.
    private long voidedMs() {
        if (certificates.restartHeight() == 0) return 0;
        return loop.wallMillis() - (loop.nanoTime() - openedNanos) / 1_000_000 + LEASE_MS;
    }

    private long grant(Reservation wanted, long readMs) {
        Granted earlier = granted.get(wanted.id());
        boolean isAnothers = earlier != null && earlier.payer != wanted.payer() && earlier.untilMs >= readMs;
        if (isAnothers || granted.size() >= MAX_KEPT) return Reservation.NOT_YET;
        long payByMs = Math.min(wanted.deadlineMs(), provenMs + LEASE_MS);
        granted.putLast(
                wanted.id(), new Granted(wanted.payer(), Math.max(payByMs, earlier == null ? 0 : earlier.untilMs)));
        return payByMs;
    }
}
