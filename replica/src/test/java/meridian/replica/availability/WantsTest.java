package meridian.replica.availability;

import static meridian.replica.pool.Batches.MILLI;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.ArrayList;
import java.util.List;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.crypto.Hash;
import meridian.replica.timing.Timing;
import org.junit.jupiter.api.Test;

class WantsTest {
    private final Wants wants = new Wants(Timing.DEFAULT, 4, 2);
    private final BlockHeader header = new BlockHeader(1, 1, 7, Hash.ZERO, 0, List.of(), List.of());

    @Test
    void theLeaderIsAskedFirstAndThenEachOtherMemberEverLessOften() {
        var asked = new ArrayList<String>();
        for (long millis = 0; millis < 400; millis += 10) {
            wants.batches(header.hash(), millis * MILLI);
            for (var request : wants.takeDue(_ -> true, 1, 20 * MILLI, 0, millis * MILLI))
                asked.add(request.seat() + " at " + millis);
        }
        assertEquals(List.of("1 at 10", "3 at 60", "0 at 110", "1 at 160", "3 at 260", "0 at 360"), asked);
    }

    @Test
    void aBatchThatMayBeWaitingForItsCheckIsNotAskedFor() {
        wants.batches(header.hash(), 0);
        assertEquals(List.of(), wants.takeDue(_ -> true, 1, 0, 30 * MILLI, 50 * MILLI));
        assertEquals(1, wants.takeDue(_ -> true, 1, 0, 30 * MILLI, 70 * MILLI).size());
    }

    @Test
    void aHeaderIsTakenOnlyAtItsHeightAndALiarCannotChangeThat() {
        wants.header(header.hash(), new Wants.Expected(8, false, 0), 0);
        assertNull(wants.expected(header));
        wants.header(header.hash(), new Wants.Expected(7, true, 0), 0);
        wants.header(header.hash(), new Wants.Expected(8, false, 0), 0);
        assertEquals(new Wants.Expected(7, true, 0), wants.expected(header));
    }

    @Test
    void ofManyBlocksThatLackBatchesOnlyTheFirstFewAreAskedForAgain() {
        for (int block = 0; block < 20; block++) wants.batches(new Hash(block, 0, 0, 0), 0);
        assertEquals(20, wants.takeDue(_ -> true, 1, 0, 0, 10 * MILLI).size());
        assertEquals(4, wants.takeDue(_ -> true, 1, 0, 0, 60 * MILLI).size());
    }

    @Test
    void aWantThatIsNotRepeatedIsForgotten() {
        wants.batches(header.hash(), 0);
        assertEquals(List.of(), wants.takeDue(_ -> true, 1, 0, 0, 300 * MILLI));
    }
}
