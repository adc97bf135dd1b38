package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.message.ConsensusMessage.RestartAnswer;
import meridian.protocol.message.ConsensusMessage.VoteCertified;
import meridian.protocol.message.Message;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Vote;
import meridian.replica.liveness.PeerHealth;
import meridian.testkit.adversary.Adversary;
import meridian.testkit.adversary.Hands;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

/// Messages wait unchecked while a member starts, and are checked when another member's answer lets it take its seat.
class EarlyForgeryTest {
    private final Consortium consortium =
            Simulation.withSeed(1).cores(4).banks(2).start();
    private final SimNode liar = consortium.members().get(1);
    private final SimNode lastToAnswer = consortium.members().get(2);
    private final SimNode starting = consortium.members().get(3);

    @Test
    void aForgeryThatWaitedIsHeldAgainstItsOwnSender() {
        liar.corrupt(new Adversary() {
            @Override
            public void outgoing(Peer to, Message message, Hands hands) {
                hands.send(to, message);
                if (to.equals(starting.peer()) && message instanceof RestartAnswer answer) {
                    var signature = answer.statements().getFirst().signature();
                    var forged = List.of(
                            new Certificate.SeatSignature(0, signature),
                            new Certificate.SeatSignature(1, signature),
                            new Certificate.SeatSignature(2, signature));
                    var vote = new Vote(Vote.Kind.FINALIZE, 1, 1, 1000, Hash.ZERO);
                    hands.send(to, new VoteCertified(new Certificate<>(vote, forged)));
                }
            }
        });
        consortium.runFor(ofMillis(300));
        consortium
                .network()
                .delay(sent -> sent.isFrom(lastToAnswer) && sent.carries(RestartAnswer.class), ofMillis(50));

        starting.restart();
        consortium.await("its seat", starting::isVoting);
        consortium.runFor(ofMillis(800));

        List<String> ignored = requireNonNull(
                        starting.replica().orderingReport().term())
                .others()
                .stream()
                .filter(other -> other.silentNanos() > ofMillis(500).toNanos())
                .map(PeerHealth.Report::name)
                .toList();
        assertEquals(List.of(liar.name()), ignored);
    }
}
