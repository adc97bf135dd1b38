package meridian.replica.consensus;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import meridian.protocol.chain.Batch;
import meridian.protocol.message.ConsensusMessage.Holding;
import meridian.replica.pool.BatchPool;

/// How far each member holds each bank's chain. Members tell the leader, who can then wait for a late batch exactly as
/// long as a quorum does.
final class Holdings {
    private static final Holding NOTHING = new Holding(List.of());

    private final Seat seat;
    private final BatchPool pool;
    private final List<Holding> bySeat;
    private Holding told = NOTHING;
    private int toldSeat;

    Holdings(Seat seat, BatchPool pool) {
        this.seat = seat;
        this.pool = pool;
        this.bySeat = new ArrayList<>(Collections.nCopies(seat.committee().size(), NOTHING));
    }

    /// Tells the leader, if there is news for it.
    void tell(int leaderSeat, int banks) {
        if (leaderSeat == seat.index()) return;
        var own = new Holding(pool.reach(banks));
        if (leaderSeat != toldSeat || !own.equals(told)) seat.send(leaderSeat, own);
        told = own;
        toldSeat = leaderSeat;
    }

    void heard(int from, Holding holding) {
        bySeat.set(from, holding);
    }

    /// Whether the member has said that it holds a batch at this one's position.
    boolean claims(int member, Batch batch) {
        List<Long> sequences = bySeat.get(member).sequences();
        return !batch.header().isOpening()
                && batch.bank() < sequences.size()
                && sequences.get(batch.bank()) >= batch.header().sequence();
    }

    /// This node, which has the batch, is one of the quorum.
    boolean quorumClaims(Batch batch) {
        int holders = 0;
        for (int member = 0; member < bySeat.size(); member++) {
            if (member == seat.index() || claims(member, batch)) holders++;
        }
        return holders >= seat.committee().quorum();
    }
}
