package meridian.testkit.scenario;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertFalse;

import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.message.Doubt;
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

    /// Failed views use up their leaders' turns. Once all are overdrawn, no view would last long enough to succeed.
    @Test
    void aLongOutageLeavesEveryLeaderItsWholeTimeout() {
        Consortium consortium = Simulation.withSeed(1).cores(4).banks(2).start();
        consortium.members().getLast().kill();
        consortium.network().drop(sent -> sent.carries(Voted.class));
        consortium.runFor(ofSeconds(25));

        assertFalse(Plots.viewChanges(consortium.members().getFirst()).containsKey(Doubt.OUT_OF_TURN));
    }
}
