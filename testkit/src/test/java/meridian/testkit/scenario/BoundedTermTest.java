package meridian.testkit.scenario;

import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.time.Duration;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

/// Whatever a leader does, a clock ends its term.
class BoundedTermTest {
    @Test
    void noViewOutlivesAMinute() {
        Consortium consortium = Simulation.withSeed(1).cores(4).banks(1).start();
        SimNode first = consortium.leader();

        consortium.within(Duration.ofMinutes(1)).await("another view", () -> consortium.view() > 1);

        assertNotEquals(first, consortium.leader());
        Plots.assertServes(consortium);
    }
}
