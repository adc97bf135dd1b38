package meridian.testkit.scenario;

import static java.time.Duration.ofSeconds;

import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.replica.timing.Span;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

/// After failed views, and under congestion, the timeout is longer than a turn. Members that back each other's blocks
/// could then pass the turn on for ever, each with a fresh timeout, although they are too few to make any final.
class UnfinishedTurnsTest {
    @Test
    void aViewThatFinalizesNothingEndsHoweverOftenTheTurnPasses() {
        Consortium consortium = Simulation.withSeed(1)
                .cores(4)
                .banks(2)
                .tuned(tuning -> tuning.with(Span.BASE_TIMEOUT, ofSeconds(2)))
                .start();
        consortium.network().drop(sent -> sent.carries(Voted.class));

        consortium.within(ofSeconds(4)).await("another view", () -> consortium.view() > 1);
    }
}
