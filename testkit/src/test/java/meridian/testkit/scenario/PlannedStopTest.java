package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.atomic.AtomicBoolean;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.Traffic;
import meridian.testkit.simulation.network.Weather;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// A member that is asked to stop passes its turn on, so that no view ends.
class PlannedStopTest {
    private static final Duration TRIP = Weather.CALM.betweenSites();

    private static Consortium consortiumOf(int members, int seed) {
        return Simulation.withSeed(seed).cores(members).banks(2).sites(4).start();
    }

    @ParameterizedTest
    @CsvSource({"4, 1", "7, 2"})
    void aLeadersStopAddsLessToTheLongestWaitThanItsDeath(int members, int seed) {
        Duration planned = waitAddedByLeader(consortiumOf(members, seed), true);
        Duration killed = waitAddedByLeader(consortiumOf(members, seed), false);

        assertTrue(planned.compareTo(TRIP) <= 0, planned.toString());
        assertTrue(planned.plus(TRIP.multipliedBy(2)).compareTo(killed) <= 0, planned + " against " + killed);
    }

    private static Duration waitAddedByLeader(Consortium consortium, boolean isPlanned) {
        Traffic traffic = consortium.startTraffic(250);
        consortium.runFor(ofMillis(2100));
        Duration at = consortium.now();
        long view = consortium.view();
        if (isPlanned) stop(consortium, consortium.leader());
        else consortium.leader().kill();
        consortium.runFor(ofSeconds(2));

        assertEquals(isPlanned, consortium.view() == view);
        return longestWait(consortium, traffic, at.minusMillis(100), at.plusSeconds(1))
                .minus(longestWait(consortium, traffic, at.minusMillis(1200), at.minusMillis(200)));
    }

    /// A calm wait is four trips and some syncs.
    @ParameterizedTest
    @CsvSource({"4, 100, 1, 11", "7, 40, 0, 5"})
    void everyMemberRestartsInTurn(int members, int perSecond, int viewsEnded, int trips) {
        Consortium consortium = consortiumOf(members, 3);
        Traffic traffic = consortium.startTraffic(perSecond);
        consortium.runFor(ofSeconds(1));
        for (SimNode member : consortium.members()) {
            long view = consortium.view();
            Duration at = consortium.now();
            stop(consortium, member);
            consortium.runFor(ofMillis(700));
            assertTrue(consortium.view() <= view + viewsEnded, member.name());
            Duration longest = longestWait(consortium, traffic, at.minusMillis(100), at.plusMillis(500));
            assertTrue(longest.compareTo(TRIP.multipliedBy(trips)) <= 0, member.name() + ": " + longest);
            member.start();
            consortium.await("it votes again", member::isVoting);
            consortium.runFor(ofMillis(1900));
        }
        Plots.assertServes(consortium);
    }

    @Test
    void anIdleLeaderPassesItsTurnOnToo() {
        Consortium consortium = consortiumOf(4, 1);
        consortium.runFor(ofSeconds(2));
        long view = consortium.view();
        stop(consortium, consortium.leader());
        consortium.runFor(ofSeconds(4));
        assertEquals(view, consortium.view());
    }

    @Test
    void aMemberWithoutAQuorumHasNothingToWaitFor() {
        Consortium consortium = consortiumOf(4, 1);
        consortium.members().subList(0, 2).forEach(SimNode::kill);
        consortium.runFor(ofSeconds(1));
        stop(consortium, consortium.members().getLast());
    }

    private static void stop(Consortium consortium, SimNode member) {
        var hasLeft = new AtomicBoolean();
        member.replica().leave(() -> hasLeft.set(true));
        consortium.within(ofMillis(600)).await(member.name() + " has left", hasLeft::get);
        member.kill();
    }

    private static Duration longestWait(Consortium consortium, Traffic traffic, Duration from, Duration to) {
        return Collections.max(consortium.banks().stream()
                .map(bank -> traffic.waitAt(1, bank, from, to))
                .toList());
    }
}
