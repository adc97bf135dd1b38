package meridian.testkit.scenario;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import meridian.client.Answer;
import meridian.client.GatewayState;
import meridian.client.Reasons;
import meridian.client.Status;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.EvidenceMessage;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.testkit.adversary.Lies;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Payment;
import meridian.testkit.simulation.SimAccount;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.machine.FakeSignatures;
import meridian.testkit.simulation.network.Envelope;
import org.junit.jupiter.api.Test;

/// What a gateway does when more members lie than the ledger tolerates.
class GatewayHaltTest {
    private final Consortium consortium = Simulation.withSeed(104).start();
    private final SimAccount alice = consortium.accountHolding(100);
    private final SimAccount bob = consortium.accountHolding(0);
    private final SimGateway gateway = alice.bank().gateway();
    private final List<Integer> accusedSeats = new ArrayList<>();

    @Test
    void twoCertificatesForOneHeightHaltItForGoodAndItPassesOnTheProofs() {
        consortium.members().forEach(SimNode::distrust);
        // The nodes stay ignorant, so that only the gateway's own disk can keep it halted.
        consortium.network().drop(this::noteAccusations);
        var fork = consortium
                .network()
                .alter(envelope ->
                        envelope.isTo(gateway) && envelope.message() instanceof ClientMessage.Certified(var certificate)
                                ? List.of(envelope.message(), new ClientMessage.Certified(rivalOf(certificate)))
                                : List.of(envelope.message()));
        consortium.await("the halt", () -> gateway.core().status().state() == GatewayState.HALTED);
        fork.end();
        assertHalted();

        gateway.cutPower();
        accusedSeats.clear();
        gateway.start();
        assertHalted();
    }

    private void assertHalted() {
        consortium.runFor(ofSeconds(3));
        Payment payment = alice.pay(bob, 10);
        var read = gateway.balance(alice.id(), 0);
        consortium.await("the answers", () -> payment.isAnswered() && read.isDone());

        assertEquals(Answer.uncertified(Status.PENDING, Reasons.STOPPED), payment.answer());
        assertTrue(read.isCompletedExceptionally());
        assertEquals(0, bob.certifiedBalance());
        assertTrue(accusedSeats.stream().distinct().count()
                > consortium.committee().faults());
    }

    private boolean noteAccusations(Envelope envelope) {
        if (envelope.message() instanceof EvidenceMessage.Report report) {
            report.proofs().forEach(proof -> accusedSeats.add(proof.seat()));
        }
        return envelope.isFrom(gateway) && envelope.carries(EvidenceMessage.class);
    }

    private Certificate<Commit> rivalOf(Certificate<Commit> genuine) {
        Commit rival = Lies.withAnotherState(genuine.statement());
        var signatures = genuine.signatures().stream().map(signed -> {
            var key = FakeSignatures.signerOf(
                    consortium.committee().member(signed.seat()).votingKey());
            return new Certificate.SeatSignature(
                    signed.seat(), consortium.domain().sign(key, rival));
        });
        return new Certificate<>(rival, signatures.toList());
    }
}
