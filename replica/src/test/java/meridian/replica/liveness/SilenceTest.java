package meridian.replica.liveness;

import static meridian.replica.pool.Batches.MILLI;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.OptionalLong;
import meridian.replica.timing.Timing;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SilenceTest {
    private final Silence silence = new Silence(Timing.DEFAULT);

    @Test
    void onlyALeaderThatHasLatelyProposedBatchesMustBeat() {
        silence.heard(3, 0);
        assertEquals(OptionalLong.empty(), silence.deadlineNanos(0));
        silence.busy(3, 0);
        silence.heard(4, 10 * MILLI);
        assertEquals(OptionalLong.of(35 * MILLI), silence.deadlineNanos(5 * MILLI));
        for (long millis = 10; millis <= 100; millis += 10) silence.heard(3, millis * MILLI);
        assertEquals(OptionalLong.empty(), silence.deadlineNanos(0));
    }

    @Test
    void aPauseFromWhichALeaderCameBackRaisesTheLimitForAWhile() {
        silence.busy(3, 0);
        silence.heard(3, 40 * MILLI);
        assertEquals(OptionalLong.of(86 * MILLI), silence.deadlineNanos(0));
        silence.reset();
        silence.busy(4, 6000 * MILLI);
        assertEquals(OptionalLong.of(6030 * MILLI), silence.deadlineNanos(0));
    }

    @Test
    void aPauseThatItsSiteCoveredLeavesTheLimitAsItWas() {
        silence.measured(65 * MILLI);
        silence.busy(3, 0);
        for (long millis = 20; millis <= 70; millis += 10) silence.heardItsSite(millis * MILLI);
        silence.heard(3, 80 * MILLI);
        assertEquals(OptionalLong.of(110 * MILLI), silence.deadlineNanos(0));
    }

    @ParameterizedTest(name = "{0} ms apart")
    @CsvSource({"20, 30", "30, 30", "40, 60", "65, 100", "2000, 100"})
    void itsSiteIsHeardInItsPlaceForAsLongAsTheDistanceMakesWorthwhile(long roundTripMillis, long limitMillis) {
        silence.measured(roundTripMillis * MILLI);
        silence.busy(3, 0);
        silence.heardItsSite(10 * MILLI);
        assertEquals(OptionalLong.of(30 * MILLI), silence.deadlineNanos(0));
        for (long millis = 20; millis <= 200; millis += 10) silence.heardItsSite(millis * MILLI);
        assertEquals(OptionalLong.of(limitMillis * MILLI), silence.deadlineNanos(0));
    }
}
