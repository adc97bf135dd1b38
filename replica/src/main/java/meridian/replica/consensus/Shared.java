package meridian.replica.consensus;

import meridian.replica.pool.ActPool;
import meridian.replica.pool.Arrivals;
import meridian.replica.pool.BatchPool;
import meridian.replica.signing.SigningGuard;

/// What the parts of one epoch's ordering have in common. All of it is confined to the ordering loop.
record Shared(
        Seat seat,
        OrderingSettings settings,
        SigningGuard guard,
        Arrivals arrivals,
        BatchPool batches,
        ActPool acts,
        BlockTree tree,
        PeerHealth health,
        Patience patience) {

    int leaderSeat() {
        return seat.committee().leaderSeat(guard.view());
    }

    boolean isLeader() {
        return leaderSeat() == seat.index();
    }

    /// This node's time, held back as far as a quorum needs in order to accept it.
    long acceptableTimeMillis() {
        return timeAcceptedBy(seat.committee().quorum());
    }

    /// This node's time, held back as far as that many of the members that it hears need in order to accept it.
    long timeAcceptedBy(int members) {
        return seat.wallMillis() + Math.min(0, health.clockOffsetMillis(members) + Voter.MAX_CLOCK_LEAD_MILLIS / 2);
    }
}
