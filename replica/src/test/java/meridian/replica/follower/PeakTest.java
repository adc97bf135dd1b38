package meridian.replica.follower;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import meridian.protocol.operation.Operations;
import org.junit.jupiter.api.Test;

class PeakTest {
    private static final int BLOCKS_PER_SECOND = 100;

    private final Peak peak = new Peak();
    private long ledgerMillis;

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

    @Test
    void ledgerTimeThatStandsStillMakesNoPeak() {
        for (int i = 0; i < 10_000; i++) peak.executed(400 * Operations.TRANSFER_BYTES, 1);
        assertFalse(peak.isOn());
    }

    private int blocksAtAPeak(int transfersPerSecond, int blocks) {
        int count = 0;
        for (int i = 0; i < blocks; i++) {
            ledgerMillis += 1000 / BLOCKS_PER_SECOND;
            peak.executed(transfersPerSecond / BLOCKS_PER_SECOND * Operations.TRANSFER_BYTES, ledgerMillis);
            if (peak.isOn()) count++;
        }
        return count;
    }
}
