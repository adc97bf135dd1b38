package meridian.replica.flow;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import meridian.protocol.chain.Batch;
import meridian.replica.pool.BatchPool;
import meridian.replica.pool.Batches;
import meridian.replica.pool.Heads;
import org.junit.jupiter.api.Test;

class FairSelectorTest {
    private final BatchPool pool = new BatchPool();
    private final List<Batch> flood = Batches.chain(0, 20, 100);
    private final List<Batch> trickle = Batches.chain(1, 1, 1);
    private final Heads heads = Batches.headsAfter(2, List.of());

    FairSelectorTest() {
        Batches.pool(pool, flood, 0);
        Batches.pool(pool, trickle, 1);
    }

    @Test
    void aSmallBankIsNeverBehindAFlood() {
        assertEquals(
                List.of(trickle.getFirst(), flood.getFirst()),
                new FairSelector(pool, new LogShares()).select(heads, 1000, _ -> 0, (_, _) -> true));
    }

    @Test
    void aFullWindowHoldsBackNoAssuredShare() {
        assertEquals(trickle, new FairSelector(pool, new LogShares()).select(heads, 0, _ -> 1000, (_, _) -> true));
    }
}
