package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.ClientMessage.Submit;
import meridian.protocol.message.ConsensusMessage.RelayedBatch;
import meridian.protocol.message.ConsensusMessage.Urge;
import meridian.protocol.message.Doubt;
import meridian.protocol.message.Message;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import meridian.testkit.adversary.Adversary;
import meridian.testkit.adversary.Hands;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.RogueGateway;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

/// A leader meets every deadline, and still orders a bank's stream at half the rate at which it comes.
class UrgingTest {
    @Test
    void itHandsOverWhenTheMembersUrgeIt() {
        Consortium consortium = streaming(3);
        SimNode leader = consortium.leader();
        leader.corrupt(new Rationer(true));

        consortium.runFor(ofMillis(800));

        assertNotEquals(leader, consortium.leader());
        assertEquals(1, consortium.view());
    }

    @Test
    void orElseItsViewEnds() {
        Consortium consortium = streaming(3);
        consortium.leader().corrupt(new Rationer(false));

        consortium.runFor(ofSeconds(1));

        assertEquals(Map.of(Doubt.OUT_OF_TURN, 1L), Plots.viewChanges(consortium.leader()));
    }

    @Test
    void nobodyUrgesWhileAMemberMayBeOfTheLastRelease() {
        Consortium consortium = streaming(2);
        consortium.leader().corrupt(new Rationer(true));
        var urges = new ArrayList<Urge>();
        consortium.network().tap((_, message) -> {
            if (message instanceof Urge urge) urges.add(urge);
        });

        consortium.runFor(ofMillis(800));

        assertEquals(List.of(), urges);
    }

    @Test
    void liarsAloneCutNoTurnShort() {
        Consortium consortium = Simulation.withSeed(1).cores(7).start();
        SimNode leader = consortium.leader();
        for (SimNode liar : consortium.voters().subList(0, 2)) {
            liar.corrupt(new Adversary() {
                @Override
                public void start(Hands hands) {
                    hands.every(ofMillis(10), () -> Plots.tellMembers(new Urge(1, 1, 0), hands));
                }
            });
        }

        consortium.runFor(ofMillis(800));

        assertEquals(leader, consortium.leader());
    }

    private static Consortium streaming(int rules) {
        Consortium consortium = Simulation.withSeed(1).rules(rules).start();
        RogueGateway bank = consortium.turnRogue(consortium.bank(1));
        consortium.runFor(ofMillis(100));
        stream(consortium, bank, consortium.chain().headOf(bank.bank()));
        return consortium;
    }

    private static void stream(Consortium consortium, RogueGateway bank, ChainHead head) {
        var account = new AccountId(bank.bank(), 1);
        var transfer = new Operation.Transfer(new UUID(0, 0), account, account, 1, 1, Reference.of(new byte[1]), false);
        Batch batch = bank.sign(head, List.of(transfer));
        bank.submit(batch, consortium.members());
        consortium.after(ofMillis(1).dividedBy(2), () -> stream(consortium, bank, requireNonNull(head.after(batch))));
    }

    private static final class Rationer implements Adversary {
        private final boolean listens;
        private long admitted = 16;

        Rationer(boolean listens) {
            this.listens = listens;
        }

        @Override
        public void start(Hands hands) {
            hands.every(ofMillis(1), () -> admitted++);
        }

        @Override
        public boolean admits(Peer from, Message message, Hands hands) {
            return switch (message) {
                case Submit(var batch) -> batch.header().sequence() <= admitted;
                case RelayedBatch(var batch) -> batch.header().sequence() <= admitted;
                case Urge _ -> listens;
                default -> true;
            };
        }
    }
}
