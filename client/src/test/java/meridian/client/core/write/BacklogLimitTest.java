package meridian.client.core.write;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class BacklogLimitTest {
    private static final long MILLIS = 1_000_000;

    private final BacklogLimit limit = new BacklogLimit(100, 0);

    @Test
    void aCalmGatewayTakesAnyBacklog() {
        assertFalse(limit.refuses(false, 1_000_000, 0));
    }

    @Test
    void anOverloadedGatewayHoldsAboutASecondOfWhatIsCertified() {
        for (long millis = 0; millis <= 5000; millis += 10) limit.certified(50, 1100 * MILLIS, millis * MILLIS);
        assertTrue(limit.refuses(true, 16_000, 5000 * MILLIS));

        assertFalse(limit.refuses(false, 4500, 5000 * MILLIS));
        assertTrue(limit.refuses(false, 5500, 5000 * MILLIS));
    }

    @Test
    void whatAStallLeavesIsNeitherRefusedNorShed() {
        for (long millis = 0; millis <= 5000; millis += 10) limit.certified(50, 50 * MILLIS, millis * MILLIS);

        assertFalse(limit.refuses(true, 10_000, 7000 * MILLIS));
        assertEquals(0, limit.excess(10_000, 7000 * MILLIS));
    }

    @Test
    void aBankThatGetsNothingCertifiedMayStillSendALittle() {
        limit.refuses(true, 0, 0);

        assertFalse(limit.refuses(false, 100, 0));
        assertTrue(limit.refuses(false, 101, 0));
    }

    @Test
    void theTimeThatAGatewayIsFrozenIsNoCalm() {
        limit.refuses(true, 0, 0);
        limit.running(3000 * MILLIS);
        assertTrue(limit.refuses(false, 5000, 3000 * MILLIS));

        for (long millis = 3000; millis <= 5000; millis += 50) limit.running(millis * MILLIS);
        limit.running(9000 * MILLIS);
        assertFalse(limit.refuses(false, 5000, 9000 * MILLIS));
    }

    @Test
    void theLimitLastsUntilNothingHasBeenRefusedForTwoSeconds() {
        limit.refuses(true, 0, 0);

        assertTrue(limit.refuses(false, 5000, 1900 * MILLIS));
        assertTrue(limit.refuses(false, 5000, 3800 * MILLIS));
        assertFalse(limit.refuses(false, 5000, 5800 * MILLIS));
    }
}
