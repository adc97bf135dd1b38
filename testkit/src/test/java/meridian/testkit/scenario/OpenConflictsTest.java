package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import meridian.client.Answer;
import meridian.client.Reasons;
import meridian.client.Status;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimAccount;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

/// An operation that only waits at a gateway decides nothing, since a takeover can void it.
class OpenConflictsTest {
    private final Consortium consortium = Simulation.withSeed(104).standbys(1).start();
    private final SimAccount alice = consortium.accountHolding(1000);
    private final SimAccount bob = consortium.accountHolding(0);
    private final SimBank bank = alice.bank();
    private final SimGateway writer = bank.gateway();
    private final SimGateway spare = bank.addSpare();
    private final UUID id = bank.newId();

    @Test
    void otherFieldsGetTheirOutcomeIfTheOpenOperationIsVoided() {
        var cut = consortium.network().isolate(List.of(writer));
        var first = writer.submit(transfer(id, 100, false), null, ofSeconds(10));
        var corrected = writer.submit(transfer(id, 10, false), null, ofSeconds(10));
        assertTrue(
                await(spare.submit(transfer(id, 10, false), null, ofSeconds(3))).isApplied());
        cut.end();

        assertEquals(Status.APPLIED, await(corrected).status());
        assertEquals(Status.CONFLICT, await(first).status());
    }

    @Test
    void aGroupGetsItsOutcomesIfTheOpenCancelOfAMemberIsVoided() {
        var group = List.of(transfer(id, 1, true), transfer(bank.newId(), 2, false));
        var cut = consortium.network().isolate(List.of(writer));
        var _ = writer.submit(new Operation.Cancel(id), null, ofMillis(100));
        bank.submitAt(spare, group).forEach(consortium::awaitCertificate);
        var resent = writer.core().submit(group, ofSeconds(10));
        consortium.runFor(ofMillis(100));
        cut.end();

        assertEquals(
                List.of(Status.APPLIED, Status.APPLIED),
                await(resent).toList().stream().map(Answer::status).toList());
    }

    @Test
    void aConflictComesOnceTheOpenOperationIsCertified() {
        var held = consortium.network().hold(envelope -> envelope.carries(ClientMessage.Submit.class));
        var _ = writer.submit(transfer(id, 100, false), null, ofSeconds(10));
        consortium.runFor(ofMillis(20));
        var group = List.of(transfer(id, 1, true), transfer(bank.newId(), 2, false));
        var other = writer.core().submit(group, ofSeconds(10));
        consortium.runFor(ofMillis(100));
        assertFalse(other.isDone());
        held.end();

        assertEquals(
                List.of(Reasons.ID_REUSED, Reasons.LINKED_ID_REUSED),
                await(other).toList().stream().map(Answer::reason).toList());
    }

    private Operation transfer(UUID transferId, long amount, boolean linked) {
        return new Operation.Transfer(
                transferId, alice.id(), bob.id(), amount, Operation.NO_DEADLINE, Reference.NONE, linked);
    }

    private <T> T await(CompletableFuture<T> call) {
        consortium.await("an answer", call::isDone);
        return call.join();
    }
}
