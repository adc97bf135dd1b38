package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import meridian.replica.timing.Timing;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

/// Members with the settings of a real process, whose JVM starts cold.
class ColdStartTest {
    private static final Duration HICCUP = ofMillis(350);

    private final Consortium consortium = Simulation.withSeed(1)
            .cores(7)
            .tuned(tuning -> tuning.with(tuning.ordering().with(Timing.DEFAULT)))
            .start();

    @Test
    void aLeaderMayStumbleWhileAllAreColdButNotLater() {
        consortium.startTraffic(20);
        consortium.awaitService();
        stumble(consortium.leader());
        assertEquals(1, consortium.view());

        consortium.runFor(ofSeconds(15));
        stumble(consortium.leader());
        assertEquals(2, consortium.view());
    }

    @Test
    void twoFrozenLeadersInARowAreStillReplacedInGoodTime() {
        consortium.awaitService();
        consortium.members().subList(0, 2).forEach(SimNode::pause);
        consortium.within(ofSeconds(2)).await("a third leader", () -> consortium.view() == 3);
        consortium.awaitService();
    }

    private void stumble(SimNode leader) {
        leader.pause();
        consortium.runFor(HICCUP);
        leader.resume();
        consortium.runFor(ofSeconds(1));
    }
}
