package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.network.Interference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Outages that repeat add up, for members and standbys alike. A fault that is worse in both length and period never
/// keeps a seat longer, or wins one sooner.
class RepeatedOutagesTest {
    private static final List<Integer> LENGTHS = List.of(1200, 1900, 2200, 4000, 5500);
    private static final List<Integer> PERIODS = List.of(2100, 7000, 20_000);
    private static final Duration NEVER = ofSeconds(90);

    /// A swap takes some rounds, whose phase differs from run to run.
    private static final Duration SLACK = ofSeconds(1);

    /// @param swap how long after the first freeze a seat changed hands
    private record Run(int lengthMillis, int periodMillis, Duration swap) {
        boolean isWorseThan(Run other) {
            return lengthMillis >= other.lengthMillis && periodMillis <= other.periodMillis;
        }
    }

    @Test
    void aWorseMemberNeverKeepsItsSeatLonger() {
        List<Run> runs = sweep("core-3", NEVER, false);

        forEachWorseAndBetter(
                runs,
                (worse, better) ->
                        assertTrue(worse.swap.compareTo(better.swap.plus(SLACK)) <= 0, worse + " and " + better));
        for (Run run : runs) {
            if (2 * run.lengthMillis > run.periodMillis) assertTrue(run.swap.toSeconds() < 15, run::toString);
            if (4 * run.lengthMillis > run.periodMillis) assertTrue(run.swap.compareTo(NEVER) < 0, run::toString);
            if (10 * run.lengthMillis < run.periodMillis) assertEquals(NEVER, run.swap, run::toString);
        }
    }

    @Test
    void aWorseStandbyNeverWinsOneSooner() {
        Duration limit = ofSeconds(25);
        List<Run> runs = sweep("standby-1", limit, true);

        forEachWorseAndBetter(
                runs,
                (worse, better) ->
                        assertTrue(worse.swap.plus(SLACK).compareTo(better.swap) >= 0, worse + " and " + better));
        for (Run run : runs) {
            if (run.periodMillis < 10_000) assertEquals(limit, run.swap, run::toString);
        }
    }

    @Test
    void aStandbyThatHasStoppedFreezingWinsTheSeatAfter20Seconds() {
        Consortium consortium = warm();
        consortium.node("core-3").disk().steadySyncs(ofMillis(80));
        freezeUntilASwap(consortium, consortium.node("standby-1"), 3000, 6000, ofSeconds(18));
        LimpingTest.assertNoSwapFor(ofSeconds(15), consortium);

        consortium.within(ofSeconds(5)).awaitNextCommittee();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMemberHasItsTimeToWarmUpAfterASecondRestartToo(boolean losesPower) {
        Consortium consortium = warm();
        SimNode member = consortium.node("core-3");
        member.restart();
        consortium.runFor(ofSeconds(40));
        if (losesPower) member.cutPower();
        else member.kill();
        consortium.runFor(ofSeconds(5));
        member.start();
        Interference cold = member.limp(ofMillis(200));
        LimpingTest.assertNoSwapFor(ofSeconds(28), consortium);
        cold.end();

        LimpingTest.assertNoSwapFor(ofSeconds(10), consortium);
    }

    @Test
    void butRestartsDoNotKeepASlowOneSeatedForEver() {
        Consortium consortium = warm();
        SimNode member = consortium.node("core-3");
        member.disk().steadySyncs(ofMillis(80));
        for (int restart = 0; restart < 4; restart++) {
            member.restart();
            consortium.runFor(ofSeconds(20));
        }

        assertEquals(List.of("standby-1 takes the seat of core-3, which was slow"), SwapTest.acts(consortium));
    }

    private static List<Run> sweep(String frozen, Duration limit, boolean isAMemberSlow) {
        var runs = new ArrayList<Run>();
        for (int length : LENGTHS) {
            for (int period : PERIODS) {
                if (length >= period - 500) continue;
                Consortium consortium = warm();
                if (isAMemberSlow) consortium.node("core-3").disk().steadySyncs(ofMillis(80));
                runs.add(new Run(
                        length, period, freezeUntilASwap(consortium, consortium.node(frozen), length, period, limit)));
            }
        }
        return runs;
    }

    private static void forEachWorseAndBetter(List<Run> runs, BiConsumer<Run, Run> check) {
        for (Run worse : runs) runs.stream().filter(worse::isWorseThan).forEach(better -> check.accept(worse, better));
    }

    /// Returns how long that took, or the limit.
    private static Duration freezeUntilASwap(
            Consortium consortium, SimNode node, int lengthMillis, int periodMillis, Duration limit) {
        Duration began = consortium.now();
        for (long at = 0; at < limit.toMillis(); at += periodMillis) {
            consortium.after(ofMillis(at), node::pause);
            consortium.after(ofMillis(at + lengthMillis), node::resume);
        }
        return consortium.runUntil(limit, () -> consortium.committee().epoch() > 1)
                ? consortium.now().minus(began)
                : limit;
    }

    private static Consortium warm() {
        Consortium consortium = Simulation.withSeed(1).standbys(1).banks(1).start();
        consortium.runFor(ofSeconds(16));
        return consortium;
    }
}
