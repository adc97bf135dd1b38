package meridian.server.http;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class TurnsTest {
    private static final Duration LONG = Duration.ofMinutes(5);

    @Test
    void aTurnGoesToTheOldestThatStillWaitsAndIsNeitherLostNorDoubled() {
        var turns = new Turns(1);
        assertTrue(turns.take(Duration.ZERO).resultNow());
        var impatient = turns.take(Duration.ofMillis(1));
        var older = turns.take(LONG);
        var newer = turns.take(LONG);
        assertFalse(impatient.join());

        turns.giveBack();
        assertTrue(older.resultNow());
        assertFalse(newer.isDone());
        turns.giveBack();
        assertTrue(newer.resultNow());
        turns.giveBack();

        assertTrue(turns.take(Duration.ZERO).resultNow());
        assertFalse(turns.take(Duration.ZERO).join());
    }
}
