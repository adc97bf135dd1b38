package meridian.replica.liveness;

import static meridian.replica.pool.Batches.MILLI;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Set;
import meridian.protocol.message.Doubt;
import meridian.replica.timing.Timing;
import org.junit.jupiter.api.Test;

class DoubtsTest {
    private final Doubts doubts = new Doubts(Timing.DEFAULT, 2, 0, () -> 0);
    private final Doubts farApart = new Doubts(Timing.DEFAULT, 2, 0, () -> 20 * MILLI);

    @Test
    void itTakesMoreThanFAtOnce() {
        doubts.heard(1, Doubt.WITHHOLDING, 0);
        doubts.heard(2, Doubt.SILENT, 0);
        assertFalse(doubts.endTheView(Set.of(1, 2), 0));
        doubts.heard(3, Doubt.SILENT, 100 * MILLI);
        assertTrue(doubts.endTheView(Set.of(), 100 * MILLI));
        assertEquals(Doubt.SILENT, doubts.cause(100 * MILLI));
        assertFalse(doubts.endTheView(Set.of(), 300 * MILLI));
    }

    @Test
    void onlyASilenceIsWithdrawnAtOnce() {
        doubts.found(Doubt.SILENT, 0);
        doubts.found(Doubt.NONE, MILLI);
        assertEquals(Doubt.NONE, doubts.of(0, MILLI));
        doubts.found(Doubt.WITHHOLDING, MILLI);
        doubts.found(Doubt.NONE, 2 * MILLI);
        assertEquals(Doubt.WITHHOLDING, doubts.of(0, 2 * MILLI));
    }

    @Test
    void noticesOfASilenceCountOnceThisMembersOwnHasRunOut() {
        farApart.found(Doubt.SILENT, 0);
        farApart.heard(1, Doubt.SILENT, 9 * MILLI);
        farApart.heard(2, Doubt.SILENT, 9 * MILLI);
        farApart.found(Doubt.SILENT, 9 * MILLI);
        assertFalse(farApart.endTheView(Set.of(), 9 * MILLI));
        assertTrue(farApart.endTheView(Set.of(), 10 * MILLI));
    }

    @Test
    void aMemberThatHearsTheLeaderWaitsForTheNoticesToBeWithdrawn() {
        for (int seat = 1; seat <= 3; seat++) farApart.heard(seat, Doubt.SILENT, 0);
        assertFalse(farApart.endTheView(Set.of(), 9 * MILLI));
        assertTrue(farApart.endTheView(Set.of(), 10 * MILLI));
    }

    @Test
    void aMemberThatNullifiedOnDoubtsSinceWithdrawnIsNotLeftOutAlone() {
        for (int seat = 1; seat <= 3; seat++) {
            doubts.heard(seat, Doubt.SILENT, 0);
            doubts.heard(seat, Doubt.NONE, MILLI);
        }
        assertFalse(doubts.endTheView(Set.of(), 20 * MILLI));
        assertTrue(doubts.endTheView(Set.of(1), 20 * MILLI));
    }
}
