package meridian.transport.io;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CoarseTimeoutsTest {
    @Test
    void aFutureThatIsLateIsEndedNoSoonerThanItsTime() {
        Duration time = Duration.ofMillis(150);
        long beganNanos = System.nanoTime();

        var limited = CoarseTimeouts.limit(new CompletableFuture<String>(), time, late -> late.complete("late"));

        assertEquals("late", limited.join());
        assertTrue(System.nanoTime() - beganNanos >= time.toNanos());
    }
}
