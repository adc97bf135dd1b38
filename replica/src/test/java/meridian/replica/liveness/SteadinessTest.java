package meridian.replica.liveness;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.List;
import java.util.stream.IntStream;
import meridian.replica.timing.Timing;
import org.junit.jupiter.api.Test;

class SteadinessTest {
    private final Steadiness steadiness = new Steadiness(Timing.DEFAULT, 7, 5);

    @Test
    void onlyThoseStumbleThatAQuorumOutdoes() {
        assertEquals(List.of(5, 6), stumblersAfter(600, 600, 700, 700, 800, 2000, 3000));
        assertFalse(steadiness.stumbles(5, other -> other != 0));
        assertEquals(List.of(), stumblersAfter(600, 600, 700, 700, 3000, 3000, 3000));
    }

    @Test
    void aSmallDifferenceCountsForNothing() {
        assertEquals(List.of(), stumblersAfter(100, 100, 100, 100, 100, 100, 500));
        assertEquals(List.of(), stumblersAfter(4000, 4000, 4000, 4000, 4000, 4000, 5500));
    }

    @Test
    void liarsAloneMakeNobodyStumble() {
        assertEquals(List.of(), stumblersAfter(0, -100_000, 3000, 3000, 3000, 3000, 3000));
    }

    private List<Integer> stumblersAfter(long... micros) {
        for (int beat = 0; beat < 400; beat++) {
            for (int seat = 0; seat < micros.length; seat++)
                steadiness.beat(seat, beat * 1000L * (50_000 + micros[seat]));
        }
        return IntStream.range(0, micros.length)
                .filter(seat -> steadiness.stumbles(seat, _ -> true))
                .boxed()
                .toList();
    }
}
