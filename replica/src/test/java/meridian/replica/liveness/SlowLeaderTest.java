package meridian.replica.liveness;

import static meridian.replica.pool.Batches.MILLI;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.stream.IntStream;
import meridian.replica.availability.AvailabilityGate;
import meridian.replica.flow.Load;
import meridian.replica.pool.Batches;
import meridian.replica.pool.Pooled;
import meridian.replica.timing.Span;
import meridian.replica.timing.Timing;
import org.junit.jupiter.api.Test;

class SlowLeaderTest {
    private final Timing timing = Timing.DEFAULT.with(Span.COLD_ALLOWANCE, Duration.ZERO);
    private final SlowLeader judge = new SlowLeader(timing, new Timeouts(timing, new Load(timing)), 0);
    private long nowNanos;

    @Test
    void threeWindowsInWhichMostBanksAreServedLateMakeIt() {
        serveLate(2, 2, 1);
        assertFalse(judge.isSlow());
        serveLate(1, 2, 1);
        assertTrue(judge.isSlow());
    }

    @Test
    void theOnlyActiveBankCannotFrameIt() {
        serveLate(10, 1, 1);
        assertFalse(judge.isSlow());
    }

    @Test
    void streamsThatWaitForAQuorumDoNotCount() {
        serveLate(10, 2, AvailabilityGate.ALLOWED_BATCHES);
        assertFalse(judge.isSlow());
    }

    @Test
    void rareHiccupsAreForgiven() {
        for (int hiccup = 0; hiccup < 5; hiccup++) {
            serveLate(1, 2, 1);
            serveLate(60, 0, 1);
            assertFalse(judge.isSlow());
        }
        serveLate(1, 2, 1);
        assertFalse(judge.isSlow());
    }

    @Test
    void blocksThatAreNotarizedLateCountToo() {
        for (int window = 1; window <= 3; window++) {
            judge.notarized(0, 40 * MILLI);
            judge.tick(window * 80L * MILLI);
        }
        assertTrue(judge.isSlow());
    }

    private void serveLate(int windows, int banks, int batchesEach) {
        for (int window = 0; window < windows; window++) {
            judge.proposed(
                    IntStream.range(0, banks)
                            .boxed()
                            .flatMap(bank -> Batches.chain(bank, batchesEach, 1).stream())
                            .map(batch -> new Pooled(batch, nowNanos))
                            .toList(),
                    nowNanos + 40 * MILLI);
            nowNanos += 80 * MILLI;
            judge.tick(nowNanos);
        }
    }
}
