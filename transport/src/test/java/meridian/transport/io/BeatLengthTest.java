package meridian.transport.io;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.PrimitiveIterator;
import org.junit.jupiter.api.Test;

class BeatLengthTest {
    @Test
    void itGrowsWhileTheCoresAreBusyAndShrinksOnceTheyAreIdle() {
        assertEquals(List.of(8L, 8L, 4L, 2L, 2L), millisAfter(0.9, 0.9, 0.1, 0.1, 0.1));
    }

    @Test
    void oneBusyMomentDoesNotMakeItLong() {
        assertEquals(List.of(2L, 2L, 4L, 2L), millisAfter(0, 0, 1, 0));
    }

    @Test
    void itIsTheUsualOneWhereTheLoadIsNotKnown() {
        assertEquals(List.of(4L, 4L, 4L), millisAfter(-1, Double.NaN, -1));
    }

    private static List<Long> millisAfter(double... busyParts) {
        PrimitiveIterator.OfDouble parts = Arrays.stream(busyParts).iterator();
        var length = new BeatLength(Duration.ofMillis(4), parts::nextDouble);
        var millis = new Long[busyParts.length];
        for (int i = 0; i < millis.length; i++) {
            length.review();
            millis[i] = Duration.ofNanos(length.nanos()).toMillis();
        }
        return List.of(millis);
    }
}
