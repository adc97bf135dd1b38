package meridian.replica.liveness;

import static meridian.replica.pool.Batches.MILLI;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.stream.IntStream;
import meridian.replica.flow.Load;
import meridian.replica.pool.Batches;
import meridian.replica.pool.Pooled;
import meridian.replica.timing.Span;
import meridian.replica.timing.Timing;
import org.junit.jupiter.api.Test;

class SlowLeaderTest {
    private final Timing timing = Timing.DEFAULT.with(Span.COLD_ALLOWANCE, Duration.ZERO);
    private final SlowLeader judge = new SlowLeader(timing, new Timeouts(timing, new Load(timing)), 2, 0);
    private long nowNanos;

    @Test
    void aWindowInWhichMostBanksAreServedLateMakesIt() {
        assertFalse(serve(29, 3, 5));
        assertTrue(serve(1, 3, 5));
        assertFalse(serve(30, 0, 3));
    }

    @Test
    void neitherTheOnlyActiveBankNorFOfThemNorHalfCanFrameIt() {
        assertFalse(serve(90, 1, 1));
        assertFalse(serve(90, 2, 3));
        assertFalse(serve(90, 3, 6));
    }

    @Test
    void hiccupsAreForgiven() {
        for (int hiccup = 0; hiccup < 5; hiccup++) {
            assertFalse(serve(14, 3, 3));
            assertFalse(serve(16, 0, 3));
        }
    }

    /// Blocks 10 ms apart, with a batch of each bank. Says whether the leader was found slow.
    private boolean serve(int blocks, int lateBanks, int banks) {
        boolean slow = false;
        for (int block = 0; block < blocks; block++) {
            nowNanos += 10 * MILLI;
            slow |= judge.notarized(
                    IntStream.range(0, banks)
                            .mapToObj(bank -> new Pooled(
                                    Batches.chain(bank, 1, 1).getFirst(),
                                    nowNanos - (bank < lateBanks ? 40 * MILLI : 0)))
                            .toList(),
                    nowNanos);
        }
        return slow;
    }
}
