package meridian.replica.liveness;

import static meridian.replica.pool.Batches.MILLI;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import meridian.protocol.committee.Peer;
import meridian.replica.flow.Load;
import meridian.replica.flow.LogShares;
import meridian.replica.pool.BatchPool;
import meridian.replica.pool.Batches;
import meridian.replica.timing.Span;
import meridian.replica.timing.Timing;
import org.junit.jupiter.api.Test;

class PatienceTest {
    private final Timing timing = Timing.DEFAULT.with(Span.COLD_ALLOWANCE, Duration.ZERO);
    private final BatchPool pool = new BatchPool();
    private final Patience patience =
            new Patience(timing, new Timeouts(timing, new Load(timing)), pool, new LogShares());
    private final Urges urges = new Urges(timing, Batches.committee(7));

    PatienceTest() {
        Batches.pool(pool, Batches.chain(0, 1, 1), 0);
    }

    @Test
    void aLeaderAnswersOnlyForTheWaitInItsOwnTurn() {
        assertFalse(runsOut("a", 100, 350));
        assertTrue(runsOut("a", 100, 351));
    }

    @Test
    void aBankThatIsLateUnderMoreThanFLeadersCountsNoMoreForAWhile() {
        assertTrue(runsOut("a", 0, 300));
        assertTrue(runsOut("b", 300, 600));
        assertTrue(runsOut("a", 600, 900));
        assertFalse(runsOut("c", 900, 1200));
        assertFalse(runsOut("a", 1200, 1500));
        assertTrue(runsOut("a", 12_000, 12_300));
    }

    @Test
    void aLeaderObeysMoreThanFAndIsHeldToItByAQuorum() {
        List.of(0, 1, 1).forEach(seat -> urges.heard(seat, 0));
        assertFalse(urges.mustBeObeyed(0));
        urges.heard(2, 0);
        assertTrue(urges.mustBeObeyed(0));
        urges.heard(3, 0);
        assertFalse(urges.areIgnoredFor(100 * MILLI, 200 * MILLI));
        urges.heard(4, 200 * MILLI);
        assertFalse(urges.areIgnoredFor(100 * MILLI, 300 * MILLI));
        assertTrue(urges.areIgnoredFor(100 * MILLI, 301 * MILLI));
    }

    private boolean runsOut(String leader, long turnMillis, long nowMillis) {
        return patience.runsOut(
                new Peer.Node(leader), turnMillis * MILLI, Batches.headsAfter(1, List.of()), 2, nowMillis * MILLI);
    }
}
