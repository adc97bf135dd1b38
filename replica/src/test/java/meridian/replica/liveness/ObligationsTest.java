package meridian.replica.liveness;

import static meridian.replica.pool.Batches.MILLI;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import meridian.protocol.chain.Batch;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.Doubt;
import meridian.replica.flow.InFlight;
import meridian.replica.flow.Load;
import meridian.replica.flow.LogShares;
import meridian.replica.pool.BatchPool;
import meridian.replica.pool.Batches;
import meridian.replica.timing.Span;
import meridian.replica.timing.Timing;
import org.junit.jupiter.api.Test;

class ObligationsTest {
    private static final int BANKS = 30;

    private final Timing timing = Timing.DEFAULT.with(Span.COLD_ALLOWANCE, Duration.ZERO);
    private final Load load = new Load(timing);
    private final Obligations owed = new Obligations(timing, new Timeouts(timing, load), load, 10, 0, 0);
    private final BatchPool pool = new BatchPool();
    private final List<Batch> batches = Batches.chain(0, 40, 1);

    @Test
    void proposalsThatNeverBecomeFinalPayForNothing() {
        for (int millis = 0; millis <= 70; millis += 10)
            owed.progressed(10, 11L + millis, millis * MILLI, millis * MILLI);
        assertEquals(Doubt.NONE, owed.overdue(60 * MILLI));
        assertEquals(Doubt.STALLED, owed.overdue(70 * MILLI));
    }

    @Test
    void anIdleLeaderOwesABlockEachIdleIntervalAndAProposedOneAtOnce() {
        owed.progressed(11, 11, 0, 20 * MILLI);
        assertEquals(Doubt.NONE, owed.overdue(270 * MILLI));
        assertEquals(Doubt.STALLED, owed.overdue(290 * MILLI));
        owed.progressed(11, 12, 50 * MILLI, 50 * MILLI);
        assertEquals(Doubt.STALLED, owed.overdue(120 * MILLI));
    }

    @Test
    void aLeaderIsBlamedOnlyForWhatItWasHanded() {
        Batches.pool(pool, batches, 0);
        assertEquals(new Obligations.Verdict(List.of(), false), claim(0, 0));
        assertEquals(new Obligations.Verdict(batches, false), claim(0, 1000));
        assertFalse(claim(0, 1020).withheld());
        assertTrue(claim(0, 1040).withheld());
    }

    @Test
    void takingABacklogOneByOneDoesNotRestartTheClock() {
        handOver();
        assertTrue(claim(5, 70).withheld());
        assertFalse(claim(16, 70).withheld());
    }

    @Test
    void underCongestionItOwesLaterAndOnlyAnAssuredShare() {
        load.inFlight(1 << 20, new Peer.Node("a"), 0);
        Batches.pool(pool, Batches.chain(1, 1, 4000), 0);
        handOver();
        assertFalse(claim(0, 140).withheld());
        assertTrue(claim(0, 160).withheld());
        assertFalse(claim(16, 290).withheld());
    }

    @Test
    void aDistantLeaderIsHandedABatchOnlyAfterItsRoundTripWhichCannotBuyMuch() {
        owed.measured(1000 * MILLI);
        Batches.pool(pool, batches, 0);
        claim(0, 0);
        assertEquals(List.of(), claim(0, 40).relay());
        assertEquals(batches, claim(0, 41).relay());
    }

    private void handOver() {
        Batches.pool(pool, batches, 0);
        claim(0, 0);
        assertEquals(batches, claim(0, 30).relay());
    }

    private Obligations.Verdict claim(int ordered, long millis) {
        var chain = new Obligations.Chain(
                Batches.headsAfter(BANKS, batches.subList(0, ordered)), new InFlight(BANKS, List.of()), millis * MILLI);
        return owed.claim(pool, new LogShares(), chain, millis * MILLI);
    }
}
