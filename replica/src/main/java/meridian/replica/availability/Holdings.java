package meridian.replica.availability;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import meridian.protocol.chain.Batch;
import meridian.protocol.committee.Committee;
import meridian.protocol.message.ConsensusMessage.HoldingChanges;

/// How far each member says that it holds each bank's chain. A leader can then wait for a late batch exactly as long as
/// a quorum does.
public final class Holdings {
    private final int self;
    private final int quorum;
    private final List<List<Long>> bySeat;

    public Holdings(Committee committee, int self) {
        this.self = self;
        this.quorum = committee.quorum();
        this.bySeat = new ArrayList<>(Collections.nCopies(committee.size(), List.of()));
    }

    public void heard(int seat, List<Long> sequences) {
        bySeat.set(seat, new ArrayList<>(sequences));
    }

    /// It counts only for the banks of the member's last whole list.
    public void heard(int seat, HoldingChanges changes) {
        List<Long> sequences = bySeat.get(seat);
        for (HoldingChanges.OfBank moved : changes.banks()) {
            if (moved.bank() < sequences.size()) sequences.set(moved.bank(), moved.sequence());
        }
    }

    /// Whether the member has said that it holds a batch at this one's position.
    boolean claims(int seat, Batch batch) {
        List<Long> sequences = bySeat.get(seat);
        return !batch.header().isOpening()
                && batch.bank() < sequences.size()
                && sequences.get(batch.bank()) >= batch.header().sequence();
    }

    /// This node, which has the batch, is one of the quorum.
    boolean quorumClaims(Batch batch) {
        int holders = 0;
        for (int seat = 0; seat < bySeat.size(); seat++) {
            if (seat == self || claims(seat, batch)) holders++;
        }
        return holders >= quorum;
    }
}
