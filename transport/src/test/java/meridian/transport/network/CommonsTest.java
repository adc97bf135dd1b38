package meridian.transport.network;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CommonsTest {
    private final List<String> evicted = new ArrayList<>();
    private final Commons<String, String> commons = new Commons<>(10, evicted::add);

    @Test
    void whoeverHoldsMostMakesRoomOldestFirst() {
        commons.hold("modest", "m1", 2);
        for (int i = 1; i <= 4; i++) commons.hold("greedy", "g" + i, 2);

        commons.hold("modest", "m2", 3);

        assertEquals(List.of("g1", "g2"), evicted);
    }

    @Test
    void whatShrinksOrIsReleasedIsFreeAgain() {
        commons.hold("one", "a", 6);
        commons.hold("one", "b", 4);
        commons.hold("one", "a", 1);
        commons.hold("one", "b", 0);

        commons.hold("other", "c", 9);

        assertEquals(List.of(), evicted);
    }
}
