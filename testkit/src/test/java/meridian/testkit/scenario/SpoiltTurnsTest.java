package meridian.testkit.scenario;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import meridian.protocol.message.ConsensusMessage.Heartbeat;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.message.Doubt;
import meridian.protocol.message.Message;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/// A leader can always end its own view. One that does so in a way that could be no fault of its own soon gets no turn.
class SpoiltTurnsTest {
    enum Excuse {
        RESIGNS,
        SEEMS_TO_LACK_ITS_BASE;

        List<Message> insteadOf(Message message) {
            return switch (this) {
                case RESIGNS ->
                    List.of(
                            message instanceof Heartbeat beat
                                    ? Plots.restated(beat, Doubt.RESIGNED, 0, beat.windowBytes())
                                    : message);
                case SEEMS_TO_LACK_ITS_BASE ->
                    message instanceof Voted || message instanceof Proposal ? List.of() : List.of(message);
            };
        }
    }

    @ParameterizedTest
    @EnumSource
    void oneLiarEndsAtMostTwoViewsAMinute(Excuse excuse) {
        Consortium consortium =
                Simulation.withSeed(1).cores(7).banks(2).sites(4).start();
        SimNode liar = consortium.members().getLast();
        consortium
                .network()
                .alter(sent -> sent.isFrom(liar) ? excuse.insteadOf(sent.message()) : List.of(sent.message()));

        consortium.runFor(ofSeconds(50));

        assertTrue(
                consortium.view() <= 3, Plots.viewChanges(consortium.members().getFirst())::toString);
    }
}
