package meridian.replica.flow;

import static meridian.replica.pool.Batches.MILLI;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import meridian.replica.timing.Timing;
import org.junit.jupiter.api.Test;

class PaceTest {
    private static final long ROUND_TRIP = 20 * MILLI;
    private static final int MIB = 1 << 20;

    private final Load load = new Load(Timing.DEFAULT);
    private final Pace pace = new Pace(Timing.DEFAULT, load);
    private long height;

    @Test
    void blocksComeLessOftenAsTheQuorumTakesLongerUnlessTheyAreFull() {
        certify(100, 1000, 40);
        assertEquals(4 * MILLI, pace.intervalNanos());
        certify(100, 1000, 130);
        assertEquals(30.0, (double) pace.intervalNanos() / MILLI, 1);
        certify(1, MIB, 130);
        assertEquals(4 * MILLI, pace.intervalNanos());
    }

    @Test
    void withManyBanksTheLeastIntervalFollowsTheRoundTripUnlessBlocksAreFull() {
        load.carries(65 * MILLI, 30);
        assertEquals(4 * MILLI, pace.intervalNanos());
        load.carries(20 * MILLI, 1000);
        assertEquals(4 * MILLI, pace.intervalNanos());
        load.carries(25 * MILLI, 1000);
        assertEquals(11 * MILLI, pace.intervalNanos());
        load.carries(2000 * MILLI, 1000);
        assertEquals(18 * MILLI, pace.intervalNanos());
        certify(1, MIB, 40);
        assertEquals(4 * MILLI, pace.intervalNanos());
    }

    @Test
    void onlyALastingBacklogNarrowsTheWindowAndItReopensWithoutOne() {
        certify(1, 1000, 40);
        certify(300, MIB / 2, 200);
        assertEquals(8 * MIB, pace.windowBytes());
        certify(5, MIB, 200);
        assertTrue(pace.windowBytes() > 7 * MIB);
        certify(300, MIB, 200);
        assertEquals(InFlight.ASSURED_BYTES, pace.windowBytes());
        certify(100, MIB / 2, 40);
        assertTrue(pace.windowBytes() >= 8 * MIB);
    }

    @Test
    void onlyAfterABurstDoesTheFirstBatchWaitForCompany() {
        assertEquals(0, pace.resume(0));
        pace.proposed(1, 20, 1000, MIB, MILLI);
        assertEquals(4 * MILLI, pace.resume(10 * MILLI));
        pace.proposed(2, 3, 1000, MIB, 14 * MILLI);
        assertEquals(0, pace.resume(20 * MILLI));
        pace.proposed(3, 20, 1000, MIB, 20 * MILLI);
        assertEquals(0, pace.resume(1000 * MILLI));
    }

    @Test
    void aWindowIsInheritedOnlyWithinItsBounds() {
        pace.inherit(3 * MIB);
        assertEquals(3 * MIB, pace.windowBytes());
        pace.inherit(0);
        assertEquals(InFlight.ASSURED_BYTES, pace.windowBytes());
    }

    @Test
    void afterABurstTheNextFirstBatchWaitsForCompany() {
        assertEquals(0, pace.resume(0));
        pace.proposed(1, 20, 1000, MIB, 0);
        assertEquals(4 * MILLI, pace.resume(20 * MILLI));
        pace.proposed(2, 1, 1000, MIB, 24 * MILLI);
        assertEquals(0, pace.resume(40 * MILLI));
    }

    private void certify(int blocks, int bytes, long tookMillis) {
        for (int i = 0; i < blocks; i++) {
            pace.proposed(++height, 1, bytes, MIB, 0);
            pace.certified(height, ROUND_TRIP, tookMillis * MILLI);
        }
    }
}
