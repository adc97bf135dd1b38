package meridian.replica.seat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import meridian.protocol.message.ClientMessage.Executed;
import meridian.protocol.proof.BatchProof;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.Result;
import meridian.protocol.vote.Signed;

/// One block's results on their way to the banks that have batches in it. Each gateway gets its own once, with the
/// first of this member's statements that reaches it.
final class Delivery {
    private final Commit result;
    private final Map<Integer, List<BatchProof>> byBank = new TreeMap<>();
    private final Set<Subscriber> told = new HashSet<>();
    private long lockedView = -1;

    Delivery(Commit result, List<BatchProof> proofs) {
        this.result = result;
        for (BatchProof proof : proofs) {
            byBank.computeIfAbsent(proof.result().bank(), _ -> new ArrayList<>())
                    .add(proof);
        }
    }

    Commit result() {
        return result;
    }

    boolean concernsAny(Subscribers subscribers) {
        return byBank.keySet().stream().anyMatch(bank -> !subscribers.of(bank).isEmpty());
    }

    /// @param view the member's own. If a lock's view has ended, too few others may have locked to answer a caller
    void send(Signed<? extends Result> signed, long view, Subscribers subscribers) {
        if (signed.statement() instanceof Outcome outcome && outcome.grade() == Outcome.Grade.LOCKED)
            lockedView = outcome.view();
        boolean onlyConfirms = lockedView == view && signed.statement() instanceof Commit;
        byBank.forEach((bank, proofs) -> {
            for (Subscriber to : subscribers.of(bank)) {
                subscribers.push(to, Executed.Push.of(signed, told.add(to) ? proofs : List.of()), onlyConfirms);
            }
        });
    }
}
