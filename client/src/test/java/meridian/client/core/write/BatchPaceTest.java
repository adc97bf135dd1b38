package meridian.client.core.write;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchPaceTest {
    private static final long MILLI = 1_000_000;

    private final BatchPace pace = new BatchPace(6 * MILLI);

    @Test
    void aLedgerThatIsFarBehindGetsFewerBatchesAtOnceButAChangeOfLeaderDoesNotSlowThem() {
        var fresh = new BatchPace(6 * MILLI);
        assertEquals(6 * MILLI, fresh.intervalNanos(250 * MILLI));
        assertEquals(100 * MILLI, fresh.intervalNanos(700 * MILLI));
        assertEquals(250 * MILLI, fresh.intervalNanos(60_000 * MILLI));
    }

    @Test
    void neitherDistanceNorAChangeOfLeaderStretchesTheInterval() {
        certify(1000, 50);
        certify(50, 300);
        assertEquals(6 * MILLI, pace.intervalNanos(0));
    }

    @Test
    void aLastingDelayStretchesItWithinBoundsUntilItEnds() {
        certify(1, 5);
        certify(1000, 500);
        assertEquals(18 * MILLI, pace.intervalNanos(0));
        certify(1000, 10);
        assertEquals(6 * MILLI, pace.intervalNanos(0));
    }

    @Test
    void gatewaysWithATickSignTogetherWheneverEachSignedLast() {
        Duration tick = Duration.ofMillis(20);
        assertEquals(20 * MILLI, pace.untilTick(6 * MILLI, tick, 1000 * MILLI));
        assertEquals(3 * MILLI, pace.untilTick(6 * MILLI, tick, 1017 * MILLI));
        assertEquals(99 * MILLI, pace.untilTick(100 * MILLI, tick, 1001 * MILLI));
        assertEquals(3 * MILLI, pace.untilTick(6 * MILLI, Duration.ZERO, 1017 * MILLI));
    }

    @ParameterizedTest
    @CsvSource({"8, 0", "35, 5", "90, 11", "5000, 11"})
    void anIdleGatewaysTickGrowsWithTheDistance(long tookMillis, long waitMillis) {
        certify(1, tookMillis);
        assertEquals(waitMillis * MILLI, pace.untilIdleTick(Duration.ZERO, 1201 * MILLI));
    }

    private void certify(int batches, long millis) {
        for (int i = 0; i < batches; i++) pace.certifiedAfter(millis * MILLI, 6 * MILLI);
    }
}
