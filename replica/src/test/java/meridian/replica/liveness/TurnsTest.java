package meridian.replica.liveness;

import static meridian.replica.pool.Batches.MILLI;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import meridian.replica.pool.Batches;
import meridian.replica.timing.Timing;
import org.junit.jupiter.api.Test;

class TurnsTest {
    private final Turns turns = new Turns(Timing.DEFAULT, Batches.committee(7));

    @Test
    void theyGoRoundAllButTheMemberThatOpensTheNextView() {
        var order = new ArrayList<Integer>();
        for (int leader = 0; order.size() < 7; order.add(leader)) {
            turns.led(leader);
            int successor = turns.successor(leader, 1, _ -> true, 0);
            assertTrue(turns.accepts(leader, successor, 1, 0));
            leader = successor;
        }
        assertEquals(List.of(2, 3, 4, 5, 6, 0, 2), order);
        assertFalse(turns.accepts(0, 1, 1, 0));
    }

    @Test
    void aLeaderSkipsOnTheWordOfAQuorumAndVotersAcceptOnMoreThanF() {
        say(2, 1 << 2);
        assertFalse(turns.accepts(0, 3, 1, 0));
        say(3, 1 << 2);
        assertTrue(turns.accepts(0, 3, 1, 0));
        say(4, 1 << 2);
        assertEquals(2, turns.successor(0, 1, _ -> true, 0));
        say(5, 1 << 2);
        assertEquals(3, turns.successor(0, 1, _ -> true, 0));
        assertEquals(2, turns.successor(0, 1, _ -> true, 400 * MILLI));
        assertTrue(turns.accepts(0, 3, 1, 400 * MILLI));
    }

    @Test
    void twoLiarsCannotPassTheTurnBackAndForthWhoeverIsSkipped() {
        say(7, -1);
        turns.led(0);
        turns.led(4);
        assertFalse(turns.accepts(4, 0, 1, 0));
    }

    @Test
    void whenAllShouldBeSkippedOneThatIsThereLeads() {
        say(7, -1);
        assertEquals(3, turns.successor(0, 1, seat -> seat != 2, 0));
    }

    private void say(int members, long skips) {
        for (int seat = 0; seat < members; seat++) turns.heard(seat, skips, 0);
    }
}
