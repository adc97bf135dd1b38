package meridian.replica.flow;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.IntToLongFunction;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.chain.Limits;
import meridian.replica.pool.BatchPool;
import meridian.replica.pool.Heads;
import meridian.replica.pool.Pooled;

/// Fills blocks so that banks share their bytes equally, by start-time fair queueing. A bank that sends little is
/// always at the front, however much the others have waiting.
public final class FairSelector {
    /// May hold a bank's next batch back for now.
    public interface Gate {
        boolean lets(Batch batch, int takenOfItsBank);
    }

    /// What one bank has in the block so far.
    private record Taken(int batches, int bytes) {
        private static final Taken NOTHING = new Taken(0, 0);

        private Taken and(Batch batch) {
            return new Taken(batches + 1, bytes + batch.sizeBytes());
        }
    }

    private record Candidate(long turn, Pooled pooled, ChainHead head, Taken taken) {}

    private static final Comparator<Candidate> ORDER = Comparator.comparingLong(Candidate::turn)
            .thenComparingInt(candidate -> candidate.pooled().batch().sizeBytes());

    private final BatchPool pool;
    private final LogShares shares;
    private final Map<Integer, Long> nextTurns = new HashMap<>();
    private long turn;

    public FairSelector(BatchPool pool, LogShares shares) {
        this.pool = pool;
        this.shares = shares;
    }

    /// Batches that all apply, in this order, after `heads`. The last may overshoot the budget, so none is too big.
    ///
    /// @param assuredBytes how much each bank may add once the budget is spent
    public List<Batch> select(Heads heads, long budgetBytes, IntToLongFunction assuredBytes, Gate gate) {
        var candidates = new PriorityQueue<>(ORDER);
        pool.waitingBanks(heads.byBank().size()).stream()
                .forEach(bank -> offer(candidates, bank, heads.of(bank), Taken.NOTHING));
        var selected = new ArrayList<Batch>();
        long bytes = 0;
        while (selected.size() < Limits.BLOCK_BATCHES && !candidates.isEmpty()) {
            Candidate next = candidates.remove();
            Batch batch = next.pooled().batch();
            boolean inBudget = bytes < budgetBytes;
            Taken taken = next.taken().and(batch);
            boolean assured = taken.bytes() <= assuredBytes.applyAsLong(batch.bank());
            if (!(inBudget || assured) || bytes + batch.sizeBytes() > Limits.BLOCK_BYTES) continue;
            if (!gate.lets(batch, next.taken().batches())) continue;
            selected.add(batch);
            bytes += batch.sizeBytes();
            if (inBudget) turn = next.turn();
            nextTurns.put(batch.bank(), next.turn() + batch.sizeBytes());
            ChainHead head = Objects.requireNonNull(next.head().after(batch));
            offer(candidates, batch.bank(), head, taken);
        }
        return selected;
    }

    private void offer(Queue<Candidate> candidates, int bank, ChainHead head, Taken taken) {
        Pooled next = pool.next(bank, head);
        if (next == null || !shares.hasRoomAfter(bank, head.sequence())) return;
        candidates.add(new Candidate(Math.max(turn, nextTurns.getOrDefault(bank, 0L)), next, head, taken));
    }
}
