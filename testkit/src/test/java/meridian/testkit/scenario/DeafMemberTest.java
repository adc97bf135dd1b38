package meridian.testkit.scenario;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeafMemberTest {
    @ParameterizedTest
    @ValueSource(ints = {4, 7})
    void aMemberThatIsHeardButHearsNothingGetsNoTurn(int seats) {
        var consortium = Simulation.withSeed(1).cores(seats).banks(2).start();
        SimNode deaf = consortium.members().get(2);
        consortium.startTraffic(5);
        consortium.network().drop(sent -> sent.isTo(deaf));
        consortium.runFor(ofSeconds(12));

        assertEquals(1, consortium.view());
    }
}
