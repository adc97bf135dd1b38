package meridian.replica.follower;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import meridian.protocol.operation.Operations;
import org.junit.jupiter.api.Test;

class PeakTest {
    private static final int BLOCKS_PER_SECOND = 100;

    private final Peak peak = new Peak(0);
    private long nowNanos;

    @Test
    void theBacklogAfterAFailedLeaderIsNoPeak() {
        assertEquals(0, blocksAtAPeak(60_000, 500));
        // All of two seconds' transfers, in a tenth of a second.
        assertEquals(0, blocksAtAPeak(1_200_000, 10));
        assertEquals(0, blocksAtAPeak(300_000, 500));
    }

    @Test
    void aPeakBeginsAndEndsWithinHalfASecondHoweverLongItLasts() {
        assertTrue(blocksAtAPeak(1_300_000, 6000) >= 5950);
        assertTrue(blocksAtAPeak(0, 500) <= 50);
    }

    private int blocksAtAPeak(int transfersPerSecond, int blocks) {
        int count = 0;
        for (int i = 0; i < blocks; i++) {
            nowNanos += 1_000_000_000 / BLOCKS_PER_SECOND;
            peak.executed(transfersPerSecond / BLOCKS_PER_SECOND * Operations.TRANSFER_BYTES, nowNanos);
            if (peak.isOn(nowNanos)) count++;
        }
        return count;
    }
}
