package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import meridian.client.Answer;
import meridian.client.Basis;
import meridian.client.ClientSettings;
import meridian.client.GatewayState;
import meridian.client.Reasons;
import meridian.client.Status;
import meridian.client.Turn;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.Message;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Operation.Transfer;
import meridian.protocol.operation.Outcome;
import meridian.protocol.operation.Reference;
import meridian.protocol.proof.BatchProof;
import meridian.protocol.proof.Outcomes;
import meridian.protocol.wire.Bytes;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Payment;
import meridian.testkit.simulation.SimAccount;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

/// What a caller is told about a write, and that it is true.
class GatewayWritesTest {
    private final Consortium consortium = Simulation.withSeed(101)
            .tuned(tuning -> tuning.with(ClientSettings.DEFAULT
                    .withMaxBatchOperations(4)
                    .withWindowBatches(2)
                    .withMaxQueuedOperations(20)))
            .start();
    private final SimAccount alice = consortium.accountHolding(100);
    private final SimAccount bob = consortium.accountHolding(0);
    private final SimBank bank = alice.bank();

    @Test
    void aRetryGetsTheFirstOutcomeAndHeightMarkedAsReplayed() {
        Payment payment = consortium.awaitCertificate(alice.pay(bob, 60));
        Answer first = payment.answer();
        consortium.runFor(ofSeconds(1));

        assertFalse(first.replayed());
        assertEquals(
                new Answer(Status.APPLIED, "", first.height(), first.index(), true, Basis.COMMIT),
                send(payment.operation()));
        assertEquals(40, alice.certifiedBalance());
    }

    @Test
    void aWriteThatArrivesEarlyWaitsForTheOneBeforeIt() {
        var second = sendInTurn(1, 2, 60);
        consortium.runFor(ofMillis(300));
        assertEquals(0, bob.certifiedBalance());
        var first = sendInTurn(0, 1, 70);
        consortium.await("both", () -> first.isDone() && second.isDone());

        assertEquals(Status.APPLIED, first.join().status());
        assertEquals(Status.DECLINED, second.join().status());
    }

    @Test
    void aWriteNeverOvertakesOneThatWasRefused() {
        List<Payment> crowd = bank.submit(
                Stream.generate(() -> transfer(bank.newId(), 1000)).limit(40).toList());
        var refused = sendInTurn(0, 1, 70);
        consortium.within(ofSeconds(5)).awaitAnswers(crowd);
        assertEquals(Status.REFUSED, refused.join().status());

        var second = sendInTurn(1, 2, 60);
        consortium.await("its timeout", second::isDone);
        assertEquals(Status.PENDING, second.join().status());
        assertEquals(0, bob.certifiedBalance());
    }

    @Test
    void aWriteNeverOvertakesOneThatANewLifeHasVoided() {
        var loss = consortium.network().drop(envelope -> envelope.carries(ClientMessage.Submit.class));
        var voided = sendInTurn(0, 1, 70);
        consortium.runFor(ofMillis(800));
        var second = sendInTurn(1, 2, 60);
        consortium.await("the first one's timeout", voided::isDone);
        bank.switchTo(bank.gateway());
        consortium.runFor(ofMillis(10));
        loss.end();
        consortium.await("the second one's timeout", second::isDone);

        assertEquals(GatewayState.WRITING, bank.gateway().core().status().state());
        assertEquals(Status.PENDING, second.join().status());
        assertEquals(0, bob.certifiedBalance());
    }

    /// @param after zero for none
    private CompletableFuture<Answer> sendInTurn(int after, int label, long amount) {
        var turn = new Turn(new UUID(0, label), after == 0 ? null : new UUID(0, after));
        return bank.gateway().submit(transfer(bank.newId(), amount), turn, ofSeconds(1));
    }

    @Test
    void aDeclineStandsEvenOnceTheMoneyIsThere() {
        Transfer tooMuch = transfer(bank.newId(), 150);
        assertEquals("insufficient_funds", send(tooMuch).reason());
        consortium.awaitCertificate(bank.account(0).pay(alice, 500));

        assertEquals(Status.DECLINED, send(tooMuch).status());
        assertEquals(0, bob.certifiedBalance());
    }

    @Test
    void anIdWithOtherFieldsConflictsBeforeAndAfterItIsIndexed() {
        UUID id = bank.newId();
        List<Answer> answers = send(List.of(transfer(id, 10), transfer(id, 11), transfer(id, 10)));
        consortium.runFor(ofSeconds(1));

        assertEquals(List.of(Status.APPLIED, Status.CONFLICT, Status.APPLIED), statuses(answers));
        assertTrue(answers.get(2).replayed());
        assertEquals(Status.CONFLICT, send(transfer(id, 12)).status());
        assertEquals(10, bob.certifiedBalance());
    }

    @Test
    void aCancelReturnsTheEarlierOutcomeOrUsesUpTheId() {
        UUID paid = bank.newId();
        UUID unpaid = bank.newId();
        var all = List.of(
                transfer(paid, 10), new Operation.Cancel(paid), new Operation.Cancel(unpaid), transfer(unpaid, 20));
        var expected = List.of(Status.APPLIED, Status.APPLIED, Status.CANCELLED, Status.CANCELLED);

        assertEquals(expected, statuses(send(all)));
        bank.gateway().wipe();
        bank.gateway().start();
        assertEquals(expected, statuses(send(all)));
        assertEquals(10, bob.certifiedBalance());
    }

    @Test
    void aSubmissionLargerThanTheWindowAppliesInOrder() {
        List<Answer> answers = send(transfers(19, 10));

        assertEquals(
                10,
                answers.stream()
                        .takeWhile(answer -> answer.status() == Status.APPLIED)
                        .count());
        assertEquals(
                9,
                answers.stream()
                        .filter(answer -> answer.status() == Status.DECLINED)
                        .count());
    }

    @Test
    void aLinkedGroupStaysInOneBatchHoweverSmallBatchesAre() {
        var group = new ArrayList<Transfer>();
        for (int i = 0; i < 6; i++) group.add(linked(bank.newId(), 10));
        group.add(transfer(bank.newId(), 50));

        assertTrue(statuses(send(group)).stream().allMatch(Status.DECLINED::equals));
        assertEquals(100, alice.certifiedBalance());
    }

    @Test
    void noPartOfALinkedGroupIsSignedIfOneOfItsIdsIsUsed() {
        Transfer used = transfer(bank.newId(), 10);
        send(used);
        Transfer fresh = linked(bank.newId(), 20);

        assertEquals(
                Reasons.LINKED_ID_REUSED, send(List.of(fresh, used)).getFirst().reason());
        assertEquals(10, bob.certifiedBalance());
    }

    @Test
    void aLinkedGroupThatRepeatsANewIdIsInvalidAndUsesNoIdUp() {
        UUID id = bank.newId();

        assertEquals(
                List.of(Status.INVALID, Status.INVALID), statuses(send(List.of(linked(id, 20), transfer(id, 10)))));
        assertEquals(Status.APPLIED, send(transfer(id, 10)).status());
    }

    @Test
    void withoutAQuorumSignedWritesStayPendingAndNewOnesAreRefusedForGood() {
        List<SimNode> down = consortium.voters().subList(0, 2);
        down.forEach(SimNode::kill);
        Transfer signed = transfer(bank.newId(), 10);
        Transfer late = transfer(bank.newId(), 20);

        assertEquals(Status.PENDING, send(signed).status());
        assertEquals(Answer.uncertified(Status.REFUSED, Reasons.NO_QUORUM), send(late));
        assertEquals(Status.PENDING, send(signed).status());

        down.getFirst().start();
        consortium.within(ofSeconds(10)).awaitService();
        assertEquals(Status.APPLIED, send(signed).status());
        assertNull(bank.awaitRead(gateway -> gateway.lookup(late.id(), 0)).answer());
        assertEquals(10, bob.certifiedBalance());
    }

    @Test
    void beyondTheQueueWritesAreRefusedAtOnceAndThoseAcceptedAllApply() {
        var stall = consortium.network().hold(envelope -> envelope.carries(ClientMessage.Submit.class));
        List<Payment> accepted = bank.submit(transfers(30, 1));
        consortium.runFor(ofMillis(10));
        Payment excess = alice.pay(bob, 5);
        consortium.within(ofMillis(10)).await("the refusal", excess::isAnswered);
        assertEquals(Answer.refusedAsUnused(Reasons.OVERLOADED), excess.answer());

        stall.end();
        consortium.within(ofSeconds(5)).awaitAnswers(accepted);
        assertEquals(30, bob.certifiedBalance());
    }

    @Test
    void aShortQueueThatHasNotMovedForASecondRefusesToo() {
        consortium.network().drop(envelope -> envelope.carries(ClientMessage.Submit.class));
        bank.submit(transfers(9, 1));
        consortium.runFor(ofMillis(1100));

        assertEquals(Answer.refusedAsUnused(Reasons.OVERLOADED), send(transfer(bank.newId(), 1)));
    }

    @Test
    void aLostBatchIsSentAgain() {
        var loss = consortium.network().drop(envelope -> envelope.carries(ClientMessage.Submit.class));
        Payment payment = alice.pay(bob, 10);
        consortium.runFor(ofMillis(100));
        loss.end();

        consortium.within(ofMillis(500)).await("the first answer", payment::isAnswered);
        assertEquals(Status.APPLIED, payment.status());
    }

    @Test
    void anOutcomeIsPulledWhenEveryPushIsLost() {
        consortium.network().drop(envelope -> envelope.carries(ClientMessage.Executed.class));
        Payment payment = alice.pay(bob, 10);

        consortium.within(ofSeconds(1)).await("the first answer", payment::isAnswered);
        assertEquals(Status.APPLIED, payment.status());
        assertFalse(payment.answer().replayed());
    }

    @Test
    void aMemberThatNeverSpeaksToTheGatewayDelaysNothing() {
        for (SimNode member : consortium.members()) {
            var silence = consortium.network().cutOneWay(List.of(member), List.of(bank.gateway()));
            Payment payment = alice.pay(bob, 1);
            consortium.within(ofMillis(100)).await("the answer", payment::isCertified);
            silence.end();
            consortium.runFor(ofSeconds(1));
        }
    }

    @Test
    void falseOutcomesBesideAGenuineCommitAreNotBelieved() {
        SimNode liar = consortium.leader();
        consortium
                .network()
                .alter(envelope ->
                        List.of(envelope.isFrom(liar) ? claimApplied(envelope.message()) : envelope.message()));
        consortium.network().delay(envelope -> envelope.isTo(bank.gateway()) && !envelope.isFrom(liar), ofMillis(20));

        assertEquals(Status.DECLINED, send(transfer(bank.newId(), 500)).status());
    }

    private static Message claimApplied(Message message) {
        if (!(message instanceof ClientMessage.Executed(var pushes))) return message;
        var applied = new Outcomes(new Bytes(new byte[] {Outcome.APPLIED.code()}));
        return new ClientMessage.Executed(pushes.stream()
                .map(push -> new ClientMessage.Executed.Push(
                        push.signed(),
                        push.batches().stream()
                                .map(batch -> new BatchProof(batch.proof(), applied))
                                .toList()))
                .toList());
    }

    private Transfer transfer(UUID id, long amount) {
        return new Transfer(id, alice.id(), bob.id(), amount);
    }

    private Transfer linked(UUID id, long amount) {
        return new Transfer(id, alice.id(), bob.id(), amount, Operation.NO_DEADLINE, Reference.NONE, true);
    }

    private List<Transfer> transfers(int count, long amount) {
        return Stream.generate(() -> transfer(bank.newId(), amount))
                .limit(count)
                .toList();
    }

    private Answer send(Operation operation) {
        return send(List.of(operation)).getFirst();
    }

    private List<Answer> send(List<? extends Operation> operations) {
        List<Payment> payments = bank.submit(operations);
        consortium.await("the answers", () -> payments.stream().allMatch(Payment::isAnswered));
        return payments.stream().map(Payment::answer).toList();
    }

    private static List<Status> statuses(List<Answer> answers) {
        return answers.stream().map(Answer::status).toList();
    }
}
