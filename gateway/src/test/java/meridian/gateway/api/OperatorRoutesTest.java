package meridian.gateway.api;

import static java.time.Duration.ZERO;
import static meridian.gateway.api.OperatorRoutes.onceHalfAreStill;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OperatorRoutesTest {
    private static final Duration HUNG = Duration.ofMinutes(1);

    @Test
    void aProcessAsksForARestartOnlyOnceHalfOfItsBanksHang() {
        assertEquals(HUNG, onceHalfAreStill(Map.of("a", HUNG)).get("a"));
        assertEquals(HUNG, onceHalfAreStill(Map.of("a", HUNG, "b", ZERO)).get("a"));
        assertEquals(
                ZERO, onceHalfAreStill(Map.of("a", HUNG, "b", ZERO, "c", ZERO)).get("a"));
        assertEquals(Map.of(), onceHalfAreStill(Map.of()));
    }
}
