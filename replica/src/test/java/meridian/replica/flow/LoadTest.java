package meridian.replica.flow;

import static meridian.replica.pool.Batches.MILLI;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import meridian.protocol.committee.Peer;
import meridian.replica.timing.Span;
import meridian.replica.timing.Timing;
import org.junit.jupiter.api.Test;

class LoadTest {
    private static final Peer.Node LEADER = new Peer.Node("a");

    private final Load load = new Load(Timing.DEFAULT.with(Span.COLD_ALLOWANCE, Duration.ZERO));

    @Test
    void aPauseOfItsOwnCountsTwiceAndThenFades() {
        load.late(100 * MILLI, 0);
        load.late(0, 10 * MILLI);
        assertEquals(190 * MILLI, load.lagNanos(10 * MILLI));
        assertEquals(0, load.lagNanos(200 * MILLI));
    }

    @Test
    void slowExecutionIsLagToo() {
        for (int block = 0; block < 50; block++) load.executed(40 * MILLI);
        assertEquals(40.0, (double) load.lagNanos(0) / MILLI, 1);
    }

    @Test
    void coldnessFadesFromTheFirstVote() {
        var cold = new Load(Timing.DEFAULT);
        cold.late(0, 60_000 * MILLI);
        assertEquals(250 * MILLI, cold.lagNanos(67_500 * MILLI));
        assertEquals(0, cold.lagNanos(75_000 * MILLI));
    }

    @Test
    void distantSitesCarryMoreThoughThatMayFillAWindow() {
        load.carries(50 * MILLI, 30);
        load.inFlight(2 << 20, LEADER, 0);
        assertFalse(load.isCongested(0));
        assertTrue(load.mayFillAWindow(0));

        load.carries(20 * MILLI, 30);
        load.inFlight(2 << 20, LEADER, 0);
        assertTrue(load.isCongested(0));
    }

    @Test
    void congestionBeginsBelowTheNarrowestWindowAndOutlastsADip() {
        load.inFlight(InFlight.ASSURED_BYTES / 4, LEADER, 0);
        assertFalse(load.isCongested(0));
        load.inFlight(InFlight.ASSURED_BYTES - 1, LEADER, 0);
        load.inFlight(0, LEADER, 100 * MILLI);
        assertTrue(load.isCongested(200 * MILLI));
        assertFalse(load.isCongested(400 * MILLI));
    }
}
