package meridian.replica.liveness;

import static meridian.replica.pool.Batches.MILLI;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.OptionalLong;
import meridian.replica.timing.Timing;
import org.junit.jupiter.api.Test;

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
}
