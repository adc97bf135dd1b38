package meridian.replica.availability;

import static meridian.replica.pool.Batches.MILLI;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.crypto.Hash;
import meridian.replica.timing.Timing;
import org.junit.jupiter.api.Test;

class WantsTest {
    private static final List<Hash> MANY =
            IntStream.range(0, 100).mapToObj(batch -> new Hash(0, batch, 0, 0)).toList();
    private static final List<Hash> ONE = MANY.subList(0, 1);

    private final Wants wants = new Wants(Timing.DEFAULT, 4, 2, _ -> false);
    private final BlockHeader header = new BlockHeader(1, 1, 7, Hash.ZERO, 0, List.of(), List.of());

    @Test
    void theLeaderIsAskedFirstAndThenEachOtherMemberEverLessOften() {
        var asked = new ArrayList<String>();
        for (long millis = 0; millis < 400; millis += 10) {
            wants.batches(header.hash(), millis * MILLI);
            for (var request : wants.takeDue(_ -> ONE, 1, 20 * MILLI, 0, millis * MILLI))
                asked.add(request.seat() + " at " + millis);
        }
        assertEquals(List.of("1 at 10", "3 at 60", "0 at 110", "1 at 160", "3 at 260", "0 at 360"), asked);
    }

    @Test
    void aMemberThatIsGoneIsNotAsked() {
        var besideADarkSite = new Wants(Timing.DEFAULT, 4, 2, seat -> seat == 1);
        besideADarkSite.batches(header.hash(), 0);
        assertEquals(
                3,
                besideADarkSite
                        .takeDue(_ -> ONE, 1, 20 * MILLI, 0, 10 * MILLI)
                        .getFirst()
                        .seat());
    }

    @Test
    void aWaitShrinksWithTheRoundTrip() {
        wants.batches(header.hash(), 0);
        assertEquals(1, wants.takeDue(_ -> ONE, 1, 2000 * MILLI, 0, 10 * MILLI).size());
        assertEquals(List.of(), wants.takeDue(_ -> ONE, 1, 2000 * MILLI, 0, 100 * MILLI));
        assertEquals(1, wants.takeDue(_ -> ONE, 1, 20 * MILLI, 0, 110 * MILLI).size());
    }

    @Test
    void noWaitIsLongerThanTheLongestTimeout() {
        int requests = 0;
        for (long millis = 10; millis <= 60_000; millis += 10) {
            wants.header(header.hash(), new Wants.Expected(7, true, 0), millis * MILLI);
            requests +=
                    wants.takeDue(_ -> ONE, 1, 2000 * MILLI, 0, millis * MILLI).size();
        }
        assertEquals(30, requests);
    }

    @Test
    void aBatchThatMayBeWaitingForItsCheckIsNotAskedFor() {
        wants.batches(header.hash(), 0);
        assertEquals(List.of(), wants.takeDue(_ -> ONE, 1, 0, 30 * MILLI, 50 * MILLI));
        assertEquals(1, wants.takeDue(_ -> ONE, 1, 0, 30 * MILLI, 70 * MILLI).size());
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
    void aNodeThatReadsNoAnswersAsksEachMemberForOneCopyAndThenForSingleBatches() {
        assertEquals(Collections.nCopies(20, "100 of 1"), askedForTwentyBlocks(0, 20));
        assertEquals(List.of("100 of 3", "100 of 0"), askedForTwentyBlocks(20, 400));
        assertEquals(List.of("1 of 1", "1 of 3", "1 of 0"), askedForTwentyBlocks(400, 800));
    }

    @Test
    void aMemberWhoseAnswerWasLostIsAskedInFullOnceItDeliversTheSingleBatch() {
        askedForTwentyBlocks(0, 500);
        wants.delivered(3, MANY.getFirst());
        assertEquals(List.of(), askedForTwentyBlocks(500, 600));
        wants.delivered(3, MANY.getLast());
        assertEquals(List.of("100 of 3"), askedForTwentyBlocks(600, 700));
    }

    private List<String> askedForTwentyBlocks(long fromMillis, long toMillis) {
        var asked = new ArrayList<String>();
        for (long millis = fromMillis; millis < toMillis; millis += 10) {
            for (int block = 0; block < 20; block++) wants.batches(new Hash(block, 0, 0, 0), millis * MILLI);
            wants.takeDue(_ -> MANY, 1, 0, 0, millis * MILLI)
                    .forEach(request -> asked.add(request.hashes().size() + " of " + request.seat()));
        }
        return asked;
    }

    @Test
    void aWantThatIsNotRepeatedIsForgotten() {
        wants.batches(header.hash(), 0);
        assertEquals(List.of(), wants.takeDue(_ -> ONE, 1, 0, 0, 300 * MILLI));
    }
}
