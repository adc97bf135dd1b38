package meridian.replica.pool;

import static meridian.replica.pool.Batches.OPENED;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.List;
import meridian.protocol.chain.ChainHead;
import org.junit.jupiter.api.Test;

/// The switch of the rules closes a bank's chain, or a key is revoked, while batches of it are waiting.
class BatchPoolTest {
    private static final ChainHead CLOSED = OPENED.closed();

    private final BatchPool pool = new BatchPool();

    @Test
    void aBatchThatNamesTheClosedHeadItselfIsNeverOffered() {
        Batches.pool(pool, List.of(Batches.after(CLOSED)), 0);

        pool.ordered(new Heads(List.of(CLOSED)));

        assertNull(pool.next(0, CLOSED));
        assertEquals(List.of(CLOSED.sequence()), pool.reach(1));
    }

    @Test
    void aRivalTakesThePlaceOfABatchWhoseKeyIsRevoked() {
        var revoked = Batches.chain(0, 1, 1).getFirst();
        var rival = Batches.chain(0, 1, 2).getFirst();
        pool.ordered(new Heads(List.of(OPENED)));
        Batches.pool(pool, List.of(revoked, rival), 0);

        pool.retain(rival::equals);

        var next = pool.next(0, OPENED);
        assertEquals(rival, next == null ? null : next.batch());
    }

    @Test
    void aMemberNoLongerClaimsToHoldWhatFollowedTheHead() {
        pool.ordered(new Heads(List.of(OPENED)));
        Batches.pool(pool, Batches.chain(0, 3, 1), 0);
        assertEquals(List.of(OPENED.sequence() + 3), pool.reach(1));

        pool.ordered(new Heads(List.of(CLOSED)));

        assertEquals(List.of(CLOSED.sequence()), pool.reach(1));
    }
}
