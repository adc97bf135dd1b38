package meridian.protocol.flow;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TokenBucketTest {
    private static final long SECOND = 1_000_000_000;

    /// The clock wraps during each test.
    private final long start = Math.subtractExact(Long.MAX_VALUE, SECOND);

    private final TokenBucket bucket = new TokenBucket(100, Duration.ofSeconds(2), start);

    @Test
    void aBurstIsFollowedByTheSteadyRateAndIdleTimeBuysOneBurstOnly() {
        assertEquals(200, takeAll(start));
        assertEquals(100, takeAll(start + SECOND));
        assertEquals(200, takeAll(start + 3600 * SECOND));
    }

    @Test
    void workLargerThanTheBurstPassesOnceAndIsPaidOff() {
        assertTrue(bucket.tryTake(500, start));

        assertEquals(3 * SECOND + 1, bucket.nanosUntilTokens(start));
        assertFalse(bucket.hasTokens(start + 3 * SECOND));
        assertTrue(bucket.hasTokens(start + 3 * SECOND + 1));
    }

    @Test
    void tokensGivenBackCanBeTakenAgainUpToTheBurst() {
        bucket.take(200, start);
        bucket.giveBack(30);
        assertEquals(30, takeAll(start));

        bucket.giveBack(1000);
        assertEquals(200, takeAll(start));
    }

    @Test
    void anEmptiedBucketOpensOnTimeWhateverItOwed() {
        bucket.take(1_000_000, start);
        bucket.emptyFor(Duration.ofSeconds(5), start);

        assertFalse(bucket.hasTokens(start + 5 * SECOND - 1));
        assertTrue(bucket.hasTokens(start + 5 * SECOND));
    }

    @Test
    void threadsTogetherTakeNoMoreThanOneWould() {
        var shared = new TokenBucket(10_000, Duration.ofSeconds(1), 0);

        assertEquals(
                10_000,
                IntStream.range(0, 50_000)
                        .parallel()
                        .filter(_ -> shared.tryTake(1, 0))
                        .count());
    }

    private int takeAll(long nowNanos) {
        int taken = 0;
        while (bucket.tryTake(1, nowNanos)) taken++;
        return taken;
    }
}
