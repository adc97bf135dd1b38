package meridian.replica.membership;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import meridian.protocol.act.Act;
import meridian.protocol.act.Wait;
import org.junit.jupiter.api.Test;

/// Seven members, so three must have waited.
class StandstillRulesTest {
    private final Consortium consortium = new Consortium(1);

    @Test
    void onlyTheShortestOfThreeMembersWaitsCountsAndOnlyOnce() {
        consortium.assertRefused("every allowance is full", waits(1, 1, 1));
        consortium.rekey("node-9");
        Act longest = waits(Integer.MAX_VALUE, Integer.MAX_VALUE, 20_000);
        consortium.enact(longest);
        consortium.assertRefused("stale", longest);
        consortium.enact(waits(10_000, 10_000, 10_000));
        consortium.assertRefused("every allowance is full", waits(1, 1, 1));
    }

    @Test
    void liarsAloneRefillNothing() {
        consortium.rekey("node-9");
        Wait.Signed one = waited("node-1", 5000);
        Wait.Signed two = waited("node-2", 5000);
        consortium.assertRefused("f+1", new Act.Standstill(List.of(one, two)));
        consortium.assertRefused("f+1", new Act.Standstill(List.of(one, two, two)));
        consortium.assertRefused("forged", new Act.Standstill(List.of(one, two, waited("node-8", 5000))));
        var forged = new Wait.Signed(waited("node-3", 5000).statement(), two.signature());
        consortium.assertRefused("forged", new Act.Standstill(List.of(one, two, forged)));
    }

    @Test
    void aWaitCountsNeitherTowardsALaterUseNorOnceItIsOld() {
        Act early = waits(5000, 5000, 5000);
        consortium.rekey("node-9");
        consortium.assertRefused("stale", early);
        Act old = waits(5000, 5000, 5000);
        consortium.pass(Duration.ofSeconds(5));
        consortium.assertRefused("stale", old);
    }

    private Act waits(int... millis) {
        return new Act.Standstill(IntStream.range(0, millis.length)
                .mapToObj(i -> waited("node-" + (i + 1), millis[i]))
                .toList());
    }

    private Wait.Signed waited(String node, int millis) {
        var wait = new Wait(node, consortium.roster().committee().epoch(), consortium.now, millis);
        return new Wait.Signed(wait, consortium.domain.sign(consortium.identity(node), wait));
    }
}
