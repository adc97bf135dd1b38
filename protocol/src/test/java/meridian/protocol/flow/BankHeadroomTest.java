package meridian.protocol.flow;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;

/// A server that takes an array of 1,000 each millisecond, on a simulated clock.
class BankHeadroomTest {
    private static final long MILLI = 1_000_000;
    private static final int COST = 1000;

    private record Open(Headroom.Permit permit, long sinceMs) {}

    private record Span(int served, int refused, long longestWaitMs) {}

    private final ArrayDeque<Open> open = new ArrayDeque<>();
    private long nowMs;
    private final Headroom room = new Headroom(Bounds.WRITES, () -> nowMs * MILLI);
    private long leastWaitMs = 20;

    @Test
    void tenTimesTheCapacityIsRefusedAndTheRestIsServedSoonAtTheFullRate() {
        run(2000, 0.1, 1);
        assertTrue(run(5000, 10, 1).longestWaitMs < 4000);

        Span steady = run(5000, 10, 1);
        assertEquals(5000, steady.served);
        assertTrue(steady.longestWaitMs < 600, steady.toString());

        run(1000, 0.1, 1);
        assertEquals(new Span(100, 0, leastWaitMs), run(1000, 0.1, 1));
    }

    @Test
    void aStallOfTwoSecondsRefusesNothing() {
        assertEquals(0, run(5000, 0.5, 1).refused + run(2000, 0.5, 0).refused + run(5000, 0.5, 1).refused);
    }

    @Test
    void norDoesABurstAfterSilenceThatIsServedInASecond() {
        assertEquals(0, run(100, 10, 1).refused + run(2000, 0.1, 1).refused);
    }

    @Test
    void aServerThatAlwaysTakesLongGetsItsRateBack() {
        leastWaitMs = 700;
        assertTrue(run(3000, 10, 1).refused > 0);
        run(30_000, 0.2, 1);

        assertEquals(0, run(3000, 0.2, 1).refused);
    }

    @Test
    void aBodyThatComesSlowlyKeepsNobodyOut() {
        room.take(Bounds.WRITES.least() / 2);
        assertEquals(0, run(3000, 0.01, 1).refused);

        room.take(1).turnAway();
        run(100, 0.01, 1);
        assertEquals(0, run(3000, 0.01, 1).refused);
    }

    @Test
    void whatAHandlerTurnsAwayShutsTheDoorForAMoment() {
        room.take(COST).turnAway();

        nowMs = 10;
        assertFalse(room.admits(COST));
        nowMs = 100;
        assertTrue(room.admits(COST));
    }

    private Span run(int millis, double offeredEachMs, int servedEachMs) {
        int served = 0;
        int refused = 0;
        long longestMs = 0;
        for (int step = 0; step < millis; step++, nowMs++) {
            for (int i = (int) (step * offeredEachMs); i < (int) ((step + 1) * offeredEachMs); i++) {
                if (!room.admits(COST)) {
                    refused++;
                } else {
                    open.add(new Open(room.begin(COST), nowMs));
                }
            }
            if (servedEachMs > 0 && !open.isEmpty() && nowMs - open.element().sinceMs >= leastWaitMs) {
                longestMs = Math.max(longestMs, nowMs - open.element().sinceMs);
                open.remove().permit.finish();
                served++;
            }
        }
        return new Span(served, refused, longestMs);
    }
}
