package meridian.replica.pool;

import static org.junit.jupiter.api.Assertions.assertEquals;

import meridian.replica.timing.Timing;
import org.junit.jupiter.api.Test;

class CadenceTest {
    private static final long MILLI = 1_000_000;
    private static final long NOW = 600 * MILLI;

    private final Cadence cadence = new Cadence(Timing.DEFAULT, 0);

    private void inEveryTick(double... millis) {
        for (long tick = 0; tick < NOW; tick += 6 * MILLI) {
            for (double offset : millis) cadence.arrived(tick + (long) (offset * MILLI));
        }
    }

    private double nextAfter(double lastMillis, long intervalMillis) {
        long lastNanos = NOW + (long) (lastMillis * MILLI);
        return (double) (cadence.nextBlockNanos(lastNanos, intervalMillis * MILLI, lastNanos) - NOW) / MILLI;
    }

    @Test
    void aBlockFollowsEachBurstAndALateOneDoesNotCostTheNextItsTurn() {
        inEveryTick(1.1, 1.3, 1.6, 1.9);
        assertEquals(8, nextAfter(2.1, 4));
        assertEquals(8.5, nextAfter(4.5, 4));
        assertEquals(14, nextAfter(2.1, 11));
    }

    @Test
    void batchesThatComeAtAnyTimeGetThePlainInterval() {
        inEveryTick(0.1, 0.6, 1.1, 1.6, 2.1, 2.6, 3.1, 3.6, 4.1, 4.6, 5.1, 5.6);
        assertEquals(6.5, nextAfter(2.5, 4));
    }

    @Test
    void burstsAreForgottenInSilence() {
        inEveryTick(1.1, 1.3, 1.6, 1.9);
        assertEquals(1004, nextAfter(1000, 4));
    }
}
