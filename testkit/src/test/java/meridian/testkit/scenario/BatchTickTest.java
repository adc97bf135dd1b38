package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import meridian.client.ClientSettings;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

class BatchTickTest {
    @Test
    void banksThatSignOnOneTickShareOneBlockInEach() {
        ClientSettings ticking = ClientSettings.DEFAULT.withBatchTick(ofMillis(20));
        Consortium consortium = Simulation.withSeed(1)
                .cores(4)
                .standbys(0)
                .watchers(0)
                .banks(20)
                .tuned(tuning -> tuning.with(ticking))
                .start();
        consortium.awaitService();
        consortium.startTraffic(6_000);
        consortium.runFor(ofMillis(500));
        long height = consortium.height();
        long view = consortium.view();

        consortium.runFor(ofSeconds(1));
        assertEquals(50.0, (double) (consortium.height() - height), 5.0);
        assertEquals(view, consortium.view());
    }
}
