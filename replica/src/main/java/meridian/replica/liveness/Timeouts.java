package meridian.replica.liveness;

import java.util.ArrayDeque;
import java.util.Deque;
import meridian.protocol.committee.Peer;
import meridian.replica.flow.Load;
import meridian.replica.timing.Span;
import meridian.replica.timing.Timing;

/// How long a leader is waited for. That follows the measured network and disks, doubles while views keep failing, and
/// has a cap, so that service resumes promptly however long an outage was. It outlives epochs.
public final class Timeouts {
    private static final int MAX_DOUBLINGS = 10;

    /// How many times as long as under an honest leader a block may take, if some member is that slow.
    private static final int WAIT_MARGIN = 4;

    private final Timing timing;
    private final Load load;
    private final Deque<Long> changesNanos = new ArrayDeque<>();
    private final BlockWaits waits;
    private int faults;
    private int viewsSinceFinalization;
    private long roundTripNanos;
    private long othersSyncNanos;
    private long farthestNanos;
    private long slowestSyncNanos;
    private long honestWaitNanos;

    public Timeouts(Timing timing, Load load) {
        this.timing = timing;
        this.load = load;
        waits = new BlockWaits(timing);
    }

    public void measured(int committeeFaults, long quorumRoundTripNanos, long nowNanos) {
        faults = committeeFaults;
        roundTripNanos = quorumRoundTripNanos;
        honestWaitNanos = waits.underAnHonestLeaderNanos(faults, nowNanos);
        changesNanos.removeIf(changed -> nowNanos - changed > timing.nanos(Span.MEMORY));
    }

    /// A liar may claim quick syncs and send votes that count for nothing. So the slowest member's syncs are allowed
    /// for while more views in a row have failed than liars could lead.
    ///
    /// @param quorumNanos what the others of the quickest quorum need for a sync
    /// @param slowestNanos the same for all the others
    public void othersSync(long quorumNanos, long slowestNanos) {
        othersSyncNanos = failedViews() > faults ? slowestNanos : quorumNanos;
        slowestSyncNanos = slowestNanos;
    }

    public void farthestMember(long farthestRoundTripNanos) {
        farthestNanos = farthestRoundTripNanos;
    }

    /// A block has been due for so long in the turn of this leader, who is heard. It counts if neither the quickest
    /// quorum nor the load explains that.
    public void awaited(Peer.Node leader, long nanos, long nowNanos) {
        long netNanos = nanos - load.lagNanos(nowNanos);
        long allowedNanos = loaded(measuredNanos(), nowNanos);
        if (WAIT_MARGIN * nanos > allowedNanos) load.wasSlowUnder(leader, nowNanos);
        if (netNanos > allowedNanos) waits.awaited(leader, netNanos, nowNanos);
    }

    /// What a block needs beyond the quickest quorum's time. That quorum may include liars who withhold votes,
    /// and slower members then stand in. Their word alone adds nothing: blocks must have been late under an
    /// honest leader.
    public long slowVotersNanos() {
        long quickNanos = measuredNanos();
        long slowNanos = votingNanos(Math.max(roundTripNanos, farthestNanos), Math.max(syncNanos(), slowestSyncNanos));
        return Math.clamp(WAIT_MARGIN * honestWaitNanos, quickNanos, slowNanos) - quickNanos;
    }

    public void viewChanged(long nowNanos) {
        viewsSinceFinalization = Math.min(viewsSinceFinalization + 1, faults + MAX_DOUBLINGS);
        changesNanos.add(nowNanos);
        if (changesNanos.size() > faults + MAX_DOUBLINGS) changesNanos.removeFirst();
    }

    public void finalized() {
        viewsSinceFinalization = 0;
    }

    /// How many whole views in a row have finalized nothing.
    public int failedViews() {
        return Math.max(0, viewsSinceFinalization - 1);
    }

    public long roundTripNanos() {
        return roundTripNanos;
    }

    /// The longest that a prompt leader takes over one step: from a batch to its proposal, or from there to a
    /// notarization. The detour through the leader is at most one round trip.
    public long promptNanos(long nowNanos) {
        long spacingNanos = 2 * (load.leastIntervalNanos() + syncNanos());
        return allowing(roundTripNanos + spacingNanos + timing.nanos(Span.JITTER), nowNanos);
    }

    /// After this long, an answer from the leader is overdue.
    public long answerNanos(long nowNanos) {
        return allowing(measuredNanos(), nowNanos);
    }

    /// After this long, a block should have been final.
    public long blockNanos(long nowNanos) {
        return allowing(loaded(measuredNanos() + slowVotersNanos(), nowNanos), nowNanos);
    }

    private long loaded(long nanos, long nowNanos) {
        return Math.max(nanos, Math.min(nanos + load.allowanceNanos(nowNanos), timing.nanos(Span.MAX_TIMEOUT)));
    }

    /// After this long, a batch should have been executed. Congestion adds nothing.
    public long patienceNanos(long nowNanos) {
        return allowing(
                Math.max(timing.nanos(Span.PATIENCE), measuredNanos() + slowVotersNanos() + roundTripNanos), nowNanos);
    }

    /// After this long, a leader that a quorum has urged should have heard them, and its last block should be
    /// final.
    public long handoverNanos(long nowNanos) {
        return timing.nanos(Span.BASE_TIMEOUT) + blockNanos(nowNanos);
    }

    private long measuredNanos() {
        return votingNanos(roundTripNanos, syncNanos());
    }

    /// A vote and a lock take a sync each, and each may wait for one that is under way. So may the claim to lead a
    /// new view, which the base covers unless disks are slow.
    private long votingNanos(long tripNanos, long syncNanos) {
        return Math.max(timing.nanos(Span.BASE_TIMEOUT), 2 * syncNanos) + 2 * tripNanos + 4 * syncNanos;
    }

    /// Otherwise f+1 members with quick disks would end views that the rest, whom the quorum needs, were about
    /// to finish.
    private long syncNanos() {
        return Math.max(load.syncNanos(), othersSyncNanos);
    }

    /// The first f changes are free, since f bad leaders in a row say nothing about the network.
    private long allowing(long nanos, long nowNanos) {
        int doublings = Math.max(0, Math.max(viewsSinceFinalization, changesNanos.size()) - faults);
        return Math.max(nanos, Math.min(nanos << doublings, timing.nanos(Span.MAX_TIMEOUT))) + load.lagNanos(nowNanos);
    }
}
