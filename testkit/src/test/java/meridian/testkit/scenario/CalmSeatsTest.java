package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofNanos;

import java.time.Duration;
import java.util.List;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.machine.Dice;
import meridian.testkit.simulation.network.Weather;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// The noise of ordinary machines costs nobody a seat. `-Dcalm.minutes=60` makes it an hour.
class CalmSeatsTest {
    private static final Duration LENGTH = ofMinutes(Integer.getInteger("calm.minutes", 1));
    private static final List<String> LOOPS = List.of("ordering", "execution", "journal", "membership");

    private final Consortium consortium =
            Simulation.withSeed(1).cores(7).standbys(3).sites(4).start();
    private final Dice dice = consortium.newDice();

    /// Each thread stalls for 4 ms on average, which takes 3% of its time, and 30% at one member. A collector
    /// stops each process for 10 ms every 2 s, and its host for 300 ms once a minute. Syncs take up to 10 ms, and
    /// trips vary by 8 ms. On a crowded machine each member, but no standby, stops for 40 ms a second instead.
    @ParameterizedTest(name = "crowded: {0}")
    @ValueSource(booleans = {false, true})
    void noSeatChangesHands(boolean isCrowded) {
        consortium.network().setWeather(Weather.CALM.withDelay(ofMillis(10), ofMillis(8)));
        List<SimNode> members = consortium.members();
        for (SimNode node : consortium.nodes()) {
            node.disk().slowSyncs(ofMillis(10));
            double gapMillis = node.equals(members.get(2)) ? 13 : 130;
            for (String loop : LOOPS) repeat(gapMillis, () -> node.holdUp(loop, about(4)));
            boolean isSqueezed = isCrowded && members.contains(node);
            repeat(isSqueezed ? 1000 : 2000, () -> stop(node, about(isSqueezed ? 40 : 10)));
            repeat(60_000, () -> stop(node, about(300)));
        }
        consortium.startTraffic(3);

        LimpingTest.assertNoSwapFor(LENGTH, consortium);
    }

    private void stop(SimNode node, Duration span) {
        node.pause();
        consortium.after(span, node::resume);
    }

    private void repeat(double meanGapMillis, Runnable step) {
        consortium.after(about(meanGapMillis), () -> {
            step.run();
            repeat(meanGapMillis, step);
        });
    }

    private Duration about(double meanMillis) {
        return ofNanos((long) (dice.nextExponential() * meanMillis * 1e6));
    }
}
