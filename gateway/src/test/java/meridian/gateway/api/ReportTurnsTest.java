package meridian.gateway.api;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.time.Duration;
import meridian.server.http.HttpError;
import org.junit.jupiter.api.Test;

class ReportTurnsTest {
    private static final Duration LONG = Duration.ofMinutes(1);

    @Test
    void aReportIsRefusedWhileOthersHaveTheTurnsAndNotOnceOneHasFailed() {
        var turns = new ReportTurns(1, Duration.ZERO, LONG);
        var refusal = assertThrows(HttpError.class, () -> turns.make(() -> turns.make(() -> "second")));
        assertEquals(429, refusal.toResponse().status());
        assertEquals("third", turns.make(() -> "third"));
    }

    @Test
    void oneThatDoesNotEndLosesItsTurn() {
        var turns = new ReportTurns(1, LONG, Duration.ofMillis(1));
        assertEquals("second", turns.make(() -> turns.make(() -> "second")));
    }
}
