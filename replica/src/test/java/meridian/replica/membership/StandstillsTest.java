package meridian.replica.membership;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import meridian.protocol.act.Act;
import meridian.protocol.act.Moment;
import meridian.protocol.act.Wait;
import meridian.protocol.act.Word;
import org.junit.jupiter.api.Test;

/// Seven members, so three must have waited.
class StandstillsTest {
    private final Consortium consortium = new Consortium(1);

    @Test
    void onlyTheShortestOfThreeMembersWaitsCountsAndOnlyOnce() {
        for (int key = 0; key < 4; key++) consortium.rekey("node-9");
        Act longest = waits(Long.MAX_VALUE, Long.MAX_VALUE, 20_000);

        consortium.enact(longest);
        consortium.assertRefused("stale", longest);
        consortium.assertRefused("too many voting keys", consortium.newVotingKey("node-9"));
        consortium.enact(waits(30_000, 30_000, 30_000));

        consortium.rekey("node-9");
        consortium.assertRefused("too many voting keys", consortium.newVotingKey("node-9"));
    }

    @Test
    void aLiarsShortWaitVoidsNoHonestOne() {
        Act honest = waits(5000, 5000, 5000);

        consortium.assertRefused("stale", waits(0, 5000, 5000));
        consortium.enact(waits(1000, 5000, 5000));
        consortium.enact(honest);

        assertEquals(5000, consortium.state.waitedMillis());
    }

    @Test
    void liarsAloneRefillNothing() {
        var one = waited("node-1", 5000);
        var two = waited("node-2", 5000);

        consortium.assertRefused("f+1", new Act.Standstill(List.of(one, two)));
        consortium.assertRefused("f+1", new Act.Standstill(List.of(one, two, two)));
        consortium.assertRefused("forged", new Act.Standstill(List.of(one, two, waited("node-8", 5000))));
        var forged = new Word.Signed<>(waited("node-3", 5000).statement(), two.signature());
        consortium.assertRefused("forged", new Act.Standstill(List.of(one, two, forged)));
    }

    @Test
    void aSwapThatWasHeldBackGrowsStale() {
        Act old = consortium.swap("node-7", "node-8");
        for (int seconds = 2; seconds <= 10; seconds += 2) standStillUntil(seconds * 1000L);

        consortium.assertRefused("stale", old);
        consortium.enact(consortium.swap("node-7", "node-8"));
    }

    @Test
    void probationEnds() {
        consortium.enact(consortium.swap("node-7", "node-8"));
        for (int seconds = 2; seconds <= 42; seconds += 2) {
            if (seconds <= 20)
                assertTrue(consortium.state.lostSeats(consortium.now).isOnProbation("node-7"));
            standStillUntil(seconds * 1000L);
        }

        assertFalse(consortium.state.lostSeats(consortium.now).isOnProbation("node-7"));
    }

    @Test
    void fewMarksGiveEveryAgeToWithinAHalf() {
        var refills = new ArrayList<Moment>();
        for (int refill = 1; refill <= 500; refill++) {
            standStillUntil(refill * 2000L);
            refills.add(consortium.now);
        }

        for (int i = 0; i < refills.size(); i++) {
            long trueMillis = (refills.size() - 1 - i) * 2000L;
            Moment later = consortium.state.standstills().seenFrom(refills.get(i), consortium.now);
            long millis = later.timeMillis() - consortium.now.timeMillis();
            assertTrue(trueMillis / 2 <= millis && millis <= trueMillis, millis + " for " + trueMillis);
        }
        assertTrue(consortium.records().allowances().byName().size() < 25);
    }

    private void standStillUntil(long totalMillis) {
        consortium.enact(waits(totalMillis, totalMillis, totalMillis));
    }

    private Act waits(long... totalMillis) {
        return new Act.Standstill(IntStream.range(0, totalMillis.length)
                .mapToObj(i -> waited("node-" + (i + 1), totalMillis[i]))
                .toList());
    }

    private Word.Signed<Wait> waited(String node, long totalMillis) {
        var wait = new Wait(node, consortium.roster().committee().epoch(), totalMillis);
        return Word.Signed.by(consortium.identity(node), wait, consortium.domain);
    }
}
