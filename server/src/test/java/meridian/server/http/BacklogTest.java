package meridian.server.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;

/// A server that takes a request of 100 KB each millisecond, on a simulated clock.
class BacklogTest {
    private static final long MILLI = 1_000_000;
    private static final int BYTES = 100_000;

    private record Open(Backlog.Entry entry, long sinceMs) {}

    private record Span(int served, int refused, long longestWaitMs) {}

    private final Backlog backlog = new Backlog(0);
    private final ArrayDeque<Open> open = new ArrayDeque<>();
    private long nowMs;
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
        backlog.enter(8 << 20);
        assertEquals(0, run(3000, 0.01, 1).refused);

        backlog.enter(1).turnedAway(nowMs * MILLI);
        run(100, 0.01, 1);
        assertEquals(0, run(3000, 0.01, 1).refused);
    }

    @Test
    void whatAHandlerTurnsAwayShutsTheDoorForAMoment() {
        backlog.enter(BYTES).turnedAway(0);

        assertTrue(backlog.refuses(10 * MILLI));
        assertFalse(backlog.refuses(100 * MILLI));
    }

    private Span run(int millis, double offeredEachMs, int servedEachMs) {
        int served = 0;
        int refused = 0;
        long longestMs = 0;
        for (int step = 0; step < millis; step++, nowMs++) {
            for (int i = (int) (step * offeredEachMs); i < (int) ((step + 1) * offeredEachMs); i++) {
                if (backlog.refuses(nowMs * MILLI)) {
                    refused++;
                } else {
                    open.add(new Open(backlog.enter(BYTES), nowMs));
                    open.getLast().entry.waits(BYTES, nowMs * MILLI);
                }
            }
            if (servedEachMs > 0 && !open.isEmpty() && nowMs - open.element().sinceMs >= leastWaitMs) {
                longestMs = Math.max(longestMs, nowMs - open.element().sinceMs);
                open.remove().entry.served(nowMs * MILLI);
                served++;
            }
        }
        return new Span(served, refused, longestMs);
    }
}
