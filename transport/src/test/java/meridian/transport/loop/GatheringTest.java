package meridian.transport.loop;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class GatheringTest {
    private static final int MANY = Gathering.MANY_JOBS_A_SECOND;

    private double busyPart;
    private final Gathering gathering = new Gathering(() -> busyPart);

    @Test
    void nothingWaitsOnAHostWithCoresToSpare() {
        assertEquals(0, millisAfter(100, 100 * MANY, 0.4));
    }

    @Test
    void aQuietProcessWaitsForNothingOnAFullHost() {
        assertEquals(0, millisAfter(100, MANY - 1, 1));
    }

    @Test
    void itGrowsAsTheCoresFillAndEndsOnceTheyAreIdle() {
        assertEquals(12, millisAfter(10, MANY, 0.65));
        assertEquals(24, millisAfter(10, MANY, 0.95));
        assertEquals(0, millisAfter(10, MANY, 0.1));
    }

    @Test
    void threadsRestOnlyOnAHostThatIsNearlyFull() {
        assertEquals(12, millisAfter(10, MANY, 0.65));
        assertEquals(0, gathering.restNanos());
        assertEquals(24, millisAfter(10, MANY, 0.95));
        assertEquals(Duration.ofMillis(6).toNanos(), gathering.restNanos());
    }

    @Test
    void theCoresThatItFreesDoNotEndItAtOnce() {
        assertEquals(12, millisAfter(10, MANY, 0.65));
        assertEquals(12, millisAfter(4, MANY, 0.45));
    }

    @Test
    void itStaysAsItIsWhereTheLoadIsNotKnown() {
        assertEquals(0, millisAfter(10, MANY, -1));
        assertEquals(12, millisAfter(10, MANY, 0.65));
        assertEquals(12, millisAfter(10, MANY, Double.NaN));
    }

    private long millisAfter(int reviews, int jobsPerSecond, double busy) {
        busyPart = busy;
        for (int i = 0; i < reviews; i++) gathering.review(jobsPerSecond);
        return Duration.ofNanos(gathering.tickNanos()).toMillis();
    }
}
