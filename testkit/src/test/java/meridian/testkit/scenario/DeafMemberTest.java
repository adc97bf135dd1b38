package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import meridian.replica.timing.Span;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;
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

    /// Members that have just started all ask to be skipped, so the turn goes to any that can lead.
    @Test
    void itGetsNoneAmongColdMembersEither() {
        var consortium = Simulation.withSeed(1)
                .cores(4)
                .banks(2)
                .tuned(tuning -> tuning.with(Span.COLD_ALLOWANCE, ofMillis(500)))
                .start();
        SimNode deaf = consortium.members().get(3);
        consortium.network().drop(sent -> sent.isTo(deaf));
        consortium.runFor(ofSeconds(10));

        assertEquals(1, consortium.view());
    }
}
