package meridian.testkit.evidence;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import meridian.protocol.committee.Peer;
import meridian.protocol.message.ClientMessage.Executed;
import meridian.protocol.message.Message;
import meridian.protocol.roster.Role;
import meridian.protocol.vote.Commit;
import meridian.testkit.adversary.Adversary;
import meridian.testkit.adversary.GatewayWhisperer;
import meridian.testkit.adversary.Hands;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimAccount;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// One gateway alone has seen a false COMMIT, and is killed some milliseconds later.
class SoleGatewayWitnessTest {
    private final Consortium consortium = Simulation.withSeed(1).watchers(1).start();
    private final SimAccount alice = consortium.accountHolding(1000);
    private final SimAccount bob = consortium.accountHolding(0);
    private final SimGateway witness = alice.bank().gateway();
    private boolean hasCheated;

    @ParameterizedTest(name = "it restarts {0} times")
    @ValueSource(ints = {1, 3})
    void theCheatIsProvedAllTheSame(int restarts) {
        consortium.runFor(ofSeconds(15));
        consortium
                .members()
                .getLast()
                .corrupt(new Noticed(new GatewayWhisperer(alice.bank().index())));
        var _ = alice.pay(bob, 1);
        consortium.await("the false COMMIT", () -> hasCheated);
        consortium.runFor(ofMillis(10));
        for (int restart = 0; restart < restarts; restart++) {
            witness.kill();
            witness.start();
            consortium.runFor(ofSeconds(3));
        }

        var audit = consortium.nodes(Role.WATCHER).getFirst().replica().accountability();
        consortium
                .within(ofSeconds(20))
                .await("the proof", () -> !audit.report().charges().isEmpty());
    }

    private final class Noticed implements Adversary {
        private final Adversary whisperer;

        Noticed(Adversary whisperer) {
            this.whisperer = whisperer;
        }

        @Override
        public void outgoing(Peer to, Message message, Hands hands) {
            whisperer.outgoing(to, message, hands);
            hasCheated |= to instanceof Peer.Gateway gateway
                    && gateway.bank() == alice.bank().index()
                    && message instanceof Executed
                    && message.statements().stream().anyMatch(signed -> signed.statement() instanceof Commit);
        }
    }
}
