package meridian.testkit.evidence;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.evidence.Charge;
import meridian.protocol.message.ClientMessage.Executed;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.message.Message;
import meridian.protocol.roster.Role;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Vote;
import meridian.testkit.adversary.Adversary;
import meridian.testkit.adversary.GatewayWhisperer;
import meridian.testkit.adversary.Hands;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimAccount;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.network.Interference;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// One party alone has seen half of an offence, and is then cut off for minutes.
class CutOffWitnessTest {
    private final Consortium consortium =
            Simulation.withSeed(1).cores(7).watchers(1).banks(1).start();
    private final SimNode cheat = consortium.members().getLast();
    private boolean hasCheated;

    @ParameterizedTest(name = "it saw the true vote: {0}, and restarts {1} times")
    @CsvSource({"false, 0", "false, 2", "true, 0", "true, 1"})
    void aMemberProvesTheCheatWhenItIsBack(boolean sawTheTrueVote, int restarts) {
        SimNode witness = consortium.members().get(5);
        SimNode other = consortium.members().get(4);
        cheat.corrupt(sawTheTrueVote ? new Once(witness, other) : new Once(other, witness));
        consortium.await("the two votes", () -> hasCheated);
        consortium.runFor(ofMillis(100));

        assertProvedAfterAnAbsenceOf(witness, restarts);
    }

    @ParameterizedTest(name = "it restarts {0} times")
    @ValueSource(ints = {0, 2})
    void soDoesAGateway(int restarts) {
        SimAccount alice = consortium.accountHolding(1000);
        SimAccount bob = consortium.accountHolding(0);
        consortium.runFor(ofSeconds(15));
        Adversary whisperer = new GatewayWhisperer(alice.bank().index());
        cheat.corrupt(new Adversary() {
            @Override
            public void outgoing(Peer to, Message message, Hands hands) {
                whisperer.outgoing(to, message, hands);
                hasCheated |= message instanceof Executed
                        && message.statements().stream().anyMatch(signed -> signed.statement() instanceof Commit);
            }
        });
        var _ = alice.pay(bob, 1);
        consortium.await("the false COMMIT", () -> hasCheated);
        consortium.runFor(ofMillis(10));
        cheat.reform();

        assertProvedAfterAnAbsenceOf(alice.bank().gateway(), restarts);
    }

    private void assertProvedAfterAnAbsenceOf(Host witness, int restarts) {
        Interference cut = consortium.network().isolate(List.of(witness));
        consortium.runFor(ofSeconds(70));
        for (int restart = 0; restart < restarts; restart++) {
            witness.cutPower();
            witness.start();
            consortium.runFor(ofSeconds(restart == 0 ? 75 : 20));
        }
        assertEquals(List.of(), charges());

        cut.end();

        consortium.within(ofSeconds(30)).await("the proof", () -> !charges().isEmpty());
    }

    private List<Charge> charges() {
        return consortium
                .nodes(Role.WATCHER)
                .getFirst()
                .replica()
                .accountability()
                .report()
                .charges();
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
