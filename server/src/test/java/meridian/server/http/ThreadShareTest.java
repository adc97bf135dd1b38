package meridian.server.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class ThreadShareTest {
    private static final long MILLI = 1_000_000;

    private final ThreadShare half = new ThreadShare(500 * MILLI, 0);

    @Test
    void aPauseOfTheThreadIsNotChargedToThePartyThatItFellOn() {
        assertEquals(0, half.took(0, 300 * MILLI));
    }

    @Test
    void norAreAFewInARow() {
        for (long i = 0; i < 3; i++) assertEquals(0, half.took(i * 60 * MILLI, (i * 60 + 40) * MILLI));
    }

    @Test
    void aPartyIsHeldToItsShareOfAThreadThatIsShortOfCpu() {
        long now = 0;
        long stepNanos = 10 * MILLI;
        for (int step = 0; step < 100; step++) now += stepNanos + half.took(now, now + stepNanos);

        assertTrue(100 * stepNanos < 0.55 * now, now / MILLI + " ms");
    }
}
