package meridian.testkit.evidence;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.message.Message;
import meridian.protocol.roster.Role;
import meridian.protocol.vote.Vote;
import meridian.testkit.adversary.Adversary;
import meridian.testkit.adversary.Hands;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// One member alone has seen half of an offence, and loses power a tenth of a second later.
class SoleWitnessTest {
    private final Consortium consortium =
            Simulation.withSeed(1).cores(7).watchers(1).banks(1).start();
    private final SimNode cheat = consortium.members().getLast();
    private final SimNode witness = consortium.members().get(5);
    private final SimNode other = consortium.members().get(4);
    private boolean hasCheated;

    @ParameterizedTest(name = "it saw the true vote: {0}, and restarts {1} times")
    @CsvSource({"false, 1", "true, 1", "false, 3"})
    void theCheatIsProvedAllTheSame(boolean sawTheTrueVote, int restarts) {
        cheat.corrupt(sawTheTrueVote ? new Once(witness, other) : new Once(other, witness));
        consortium.await("the two votes", () -> hasCheated);
        consortium.runFor(ofMillis(100));
        for (int restart = 0; restart < restarts; restart++) {
            witness.cutPower();
            witness.start();
            consortium.runFor(ofSeconds(3));
        }

        var audit = consortium.nodes(Role.WATCHER).getFirst().replica().accountability();
        consortium
                .within(ofSeconds(20))
                .await("the proof", () -> !audit.report().charges().isEmpty());
    }

    /// It says nothing afterwards, since a later vote would vouch for the true one.
    private final class Once implements Adversary {
        private final SimNode toldTruth;
        private final SimNode toldLie;

        Once(SimNode toldTruth, SimNode toldLie) {
            this.toldTruth = toldTruth;
            this.toldLie = toldLie;
        }

        @Override
        public void outgoing(Peer to, Message message, Hands hands) {
            if (hasCheated
                    || !(message instanceof Voted(var vote))
                    || vote.statement().kind() != Vote.Kind.NOTARIZE) return;
            hasCheated = true;
            hands.send(toldTruth.peer(), message);
            Vote real = vote.statement();
            var rival = new Vote(real.kind(), real.epoch(), real.view(), real.height(), Hash.ZERO);
            hands.send(toldLie.peer(), new Voted(hands.sign(vote, rival)));
        }
    }
}
