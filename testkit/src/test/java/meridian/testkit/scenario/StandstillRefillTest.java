package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import meridian.protocol.act.Act;
import meridian.protocol.act.Wait;
import meridian.protocol.act.Word;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.ConsensusMessage.OfferAct;
import meridian.protocol.message.MembershipMessage.Waited;
import meridian.protocol.message.Message;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import meridian.protocol.proof.LogUsage;
import meridian.protocol.roster.Parameter;
import meridian.testkit.adversary.Adversary;
import meridian.testkit.adversary.Hands;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.RogueGateway;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Allowances must come back while ledger time stands still, after every clock was two hours fast for a second.
class StandstillRefillTest {
    /// It comes back at 30 bytes a second, so a batch of one transfer takes about ten seconds.
    private static final int SHARE_BYTES = 2_592_000;

    private static final Reference LONG_REFERENCE = Reference.of(new byte[Reference.MAX_BYTES]);

    private final Consortium consortium = Simulation.withSeed(1)
            .cores(4)
            .standbys(0)
            .tuned(tuning -> tuning.with(tuning.parameters().with(Parameter.BANK_BYTES_PER_DAY, SHARE_BYTES)))
            .start();

    @ParameterizedTest
    @ValueSource(ints = {0, 1000})
    void aLiarsShortWaitsDoNotHoldUpAFifthNewKey(int millis) {
        TimeAheadTest.putAhead(consortium);
        SimNode liar = consortium.members().getFirst();
        liar.corrupt(new ShortWaiter(liar, millis));
        SimNode node = consortium.members().getLast();
        for (int key = 1; key <= 5; key++) {
            int fences = key;
            node.wipe();
            node.start();
            consortium.within(ofSeconds(50)).await("key " + key, () -> node.fences() == fences && node.isVoting());
        }
    }

    @Test
    void aBanksShareOfTheLogComesBack() {
        TimeAheadTest.putAhead(consortium);
        RogueGateway gateway = consortium.turnRogue(consortium.bank(0));
        useUpShare(gateway);

        assertTrue(isOrderedWithin(60, gateway, nextBatch(gateway, 1)), "the share never came back");
    }

    /// The batches shrink, so that the last overdraws the share by one transfer at most.
    private void useUpShare(RogueGateway gateway) {
        long leftBytes = LogUsage.burstBytes(SHARE_BYTES) - 10_000;
        for (int transfers = 1000; transfers > 1; transfers /= 10) {
            for (Batch batch = nextBatch(gateway, transfers);
                    batch.sizeBytes() < leftBytes;
                    batch = nextBatch(gateway, transfers)) {
                assertTrue(isOrderedWithin(5, gateway, batch), "a batch within the share was held");
                leftBytes -= batch.sizeBytes();
            }
        }
        for (int sent = 0; isOrderedWithin(1, gateway, nextBatch(gateway, 1)); sent++) {
            assertTrue(sent < 200, "the share does not bind");
        }
    }

    private boolean isOrderedWithin(int seconds, RogueGateway gateway, Batch batch) {
        long sequence = headOf(gateway).sequence();
        for (int second = 0; second < seconds; second++) {
            gateway.submit(batch, consortium.members());
            if (consortium.runUntil(ofSeconds(1), () -> headOf(gateway).sequence() > sequence)) return true;
        }
        return false;
    }

    private Batch nextBatch(RogueGateway gateway, int transfers) {
        var account = new AccountId(gateway.bank(), 1);
        var transfer = new Operation.Transfer(new UUID(0, 0), account, account, 1, 1, LONG_REFERENCE, false);
        return gateway.sign(headOf(gateway), Collections.nCopies(transfers, transfer));
    }

    private ChainHead headOf(RogueGateway gateway) {
        return consortium.chain().headOf(gateway.bank());
    }

    /// Keeps saying that it has waited only so much more than the ledger has credited, and offers that with each
    /// honest wait. It does nothing else wrong.
    private final class ShortWaiter implements Adversary {
        private final SimNode liar;
        private final int millis;

        ShortWaiter(SimNode liar, int millis) {
            this.liar = liar;
            this.millis = millis;
        }

        @Override
        public void start(Hands hands) {
            hands.every(ofMillis(200), () -> Plots.tellMembers(new Waited(lie()), hands));
            var heard = new AtomicReference<@Nullable Waited>();
            consortium.network().tap((machine, message) -> {
                if (message instanceof Waited honest && !machine.equals(liar.name())) heard.set(honest);
            });
            hands.every(ofMillis(1), () -> {
                if (heard.getAndSet(null) instanceof Waited(var honest))
                    Plots.tellMembers(new OfferAct(new Act.Standstill(List.of(honest, lie())).toBytes()), hands);
            });
        }

        @Override
        public void outgoing(Peer to, Message message, Hands hands) {
            if (!(message instanceof Waited)) hands.send(to, message);
        }

        private Word.Signed<Wait> lie() {
            var state = requireNonNull(liar.replica().membership().current()).state();
            var wait = new Wait(liar.name(), consortium.committee().epoch(), state.waitedMillis() + millis);
            return Word.Signed.by(liar.identitySigner(), wait, consortium.domain());
        }
    }
}
