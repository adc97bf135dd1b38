package meridian.replica.pool;

import static meridian.replica.pool.Batches.MILLI;
import static meridian.replica.pool.Batches.OPENED;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import meridian.protocol.chain.Batch;
import org.junit.jupiter.api.Test;

/// A thousand banks have more waiting than the pool keeps.
class CrowdedPoolTest {
    private static final int BANKS = 1000;

    @Test
    void roomIsMadeFromTheEndsOfTheChainsThatHaveHeldMostForLongest() {
        var pool = new BatchPool();
        pool.ordered(Batches.headsAfter(BANKS, List.of()));
        List<Batch> quiet = Batches.chain(0, 3, 1);
        Batches.pool(pool, quiet, 0);
        Batch awaited = Batches.chain(1, 1, 8000).getFirst();
        pool.add(new Pooled(awaited, 0), BatchPool.Source.AWAITED);
        for (int bank = 3; bank < BANKS; bank++) Batches.pool(pool, Batches.chain(bank, 4, 2000), 1000 * MILLI);
        assertTrue(pool.heapBytes() > 0.98 * BatchPool.MAX_HEAP_BYTES, "it holds " + pool.heapBytes());

        // Half a second at 50,000 a second, which is several times an equal part.
        List<Batch> large = Batches.chain(2, 100, 250);
        for (int i = 0; i < large.size(); i++) Batches.pool(pool, List.of(large.get(i)), (4000 + 5 * i) * MILLI);
        for (int bank = 3; bank < 13; bank++) Batches.pool(pool, Batches.chain(bank, 2, 8000), 4500 * MILLI);

        assertTrue(pool.heapBytes() <= BatchPool.MAX_HEAP_BYTES, "it holds " + pool.heapBytes());
        for (List<Batch> kept : List.of(quiet, large, List.of(awaited)))
            kept.forEach(batch -> assertNotNull(pool.get(batch.hash())));
        List<Long> claimed = pool.reach(BANKS);
        for (int bank = 0; bank < BANKS; bank++) {
            assertEquals(pool.reachFrom(bank, OPENED), claimed.get(bank));
            assertTrue(claimed.get(bank) > OPENED.sequence());
        }
        pool.dropArrivedBefore(5000 * MILLI);
        assertEquals(0, pool.heapBytes());
    }
}
