package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import meridian.client.Answer;
import meridian.client.Await;
import meridian.client.Basis;
import meridian.client.Status;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.ClientMessage.Executed;
import meridian.protocol.message.Message;
import meridian.protocol.operation.Operation;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.ResultCertificate;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimAccount;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.network.Envelope;
import meridian.testkit.simulation.network.Interference;
import org.junit.jupiter.api.Test;

/// What a bank sees between an early certificate and the COMMIT certificate.
class EarlyAnswersTest {
    private final Consortium consortium = Simulation.withSeed(171).standbys(1).start();
    private final SimAccount alice = consortium.accountHolding(100);
    private final SimAccount bob = consortium.accountHolding(0);
    private final SimGateway gateway = alice.bank().gateway();
    private final Operation transfer = transferOf(60);

    EarlyAnswersTest() {
        consortium.runFor(ofMillis(200));
    }

    @Test
    void anEarlyAnswerIsReplayedAndLookedUpWhileNoCommitCertificateExists() {
        withholdCommits(_ -> true);
        Answer first = await(send(transfer, Await.FIRST));
        Answer again = await(send(transfer, Await.FIRST));
        Answer found = requireNonNull(await(gateway.lookup(transfer.id(), 1)).answer());

        assertTrue(first.isApplied() && first.basis().isEarly() && !first.replayed());
        assertEquals(replayOf(first, first.basis()), again);
        assertEquals(again, found);
    }

    @Test
    void theWindowTheIndexAndCallersWhoAskWaitForTheCommitCertificate() {
        Interference stall = withholdCommits(_ -> true);
        long indexed = gateway.core().status().indexedBatches();
        var patient = send(transfer, Await.COMMIT);
        Answer first = await(send(transfer, Await.FIRST));
        consortium.runFor(ofMillis(150));

        assertTrue(!patient.isDone() && first.replayed());
        assertEquals(1, gateway.core().status().batchesInFlight());
        assertEquals(indexed, gateway.core().status().indexedBatches());

        stall.end();
        assertEquals(
                new Answer(Status.APPLIED, "", first.height(), first.index(), false, Basis.COMMIT), await(patient));
        consortium.await("the certificate is settled", () -> storedEarly().isEmpty());
    }

    @Test
    void readsAfterAnEarlyAnswerWaitForItsHeightAndThenShowIt() {
        Interference stall = withholdCommits(_ -> true);
        Answer first = await(send(transfer, Await.FIRST));
        var balance = gateway.balance(alice.id(), 1);
        var payees = bob.bank().gateway().balance(bob.id(), 0);
        var receipt = gateway.receipt(transfer.id());
        var feed = gateway.feed(first.height());
        consortium.runFor(ofMillis(150));
        assertFalse(balance.isDone() || payees.isDone() || receipt.isDone() || feed.isDone());

        stall.end();
        assertEquals(40, await(balance).state().orElseThrow().balance());
        assertEquals(60, await(payees).state().orElseThrow().balance());
        assertEquals(first.height(), requireNonNull(await(receipt).receipt()).height());
        assertEquals(-60, await(feed).entries().getFirst().change());
    }

    @Test
    void banksThatLoseTheirSharedCertificatesReadNoLowerAndGetTheSameAnswer() {
        Interference stall = withholdCommits(_ -> true);
        Answer first = await(send(transfer, Await.FIRST));
        assertTrue(first.basis().isEarly());
        for (SimGateway each : List.of(gateway, bob.bank().gateway())) {
            each.loseEarlyCertificates();
            each.start();
        }
        var balance = gateway.balance(alice.id(), 0);
        var payees = bob.bank().gateway().balance(bob.id(), 0);
        var again = send(transfer, Await.FIRST);
        consortium.runFor(ofMillis(150));
        assertFalse(balance.isDone() || payees.isDone());

        stall.end();
        assertEquals(40, await(balance).state().orElseThrow().balance());
        assertEquals(60, await(payees).state().orElseThrow().balance());
        assertEquals(first.height(), await(again).height());
    }

    @Test
    void aSparePassesOnWhatItsCallerWaitsForAndWhatTheAnswerRestsOn() {
        SimGateway spare = alice.bank().addSpare();
        consortium.runFor(ofSeconds(1));
        Interference stall = withholdCommits(_ -> true);
        Answer first = await(spare.submit(transfer, null, Await.FIRST, ofSeconds(3)));
        var patient = spare.submit(transfer, null, Await.COMMIT, ofSeconds(3));
        var balance = spare.balance(alice.id(), 1);
        consortium.runFor(ofMillis(150));
        assertTrue(first.basis().isEarly());
        assertFalse(patient.isDone() || balance.isDone());

        stall.end();
        assertEquals(replayOf(first, Basis.COMMIT), await(patient));
        assertEquals(40, await(balance).state().orElseThrow().balance());
    }

    @Test
    void aTakeoverBetweenTheTwoCertificatesReplaysTheEarlyAnswer() {
        SimGateway spare = alice.bank().addSpare();
        consortium.runFor(ofSeconds(1));
        Interference stall = withholdCommits(_ -> true);
        Answer first = await(send(transfer, Await.FIRST));
        gateway.cutPower();
        var again = spare.submit(transfer, null, Await.FIRST, ofSeconds(5));
        consortium.runFor(ofMillis(300));
        stall.end();

        assertEquals(replayOf(first, Basis.COMMIT), await(again));
    }

    @Test
    void aSpareThatAnsweredEarlyInAnEarlierLifeDoesNotRefuseThatId() {
        SimGateway spare = alice.bank().addSpare();
        consortium.runFor(ofSeconds(1));
        gateway.kill();
        await(spare.submit(transferOf(1), null, Await.COMMIT, ofSeconds(5)));
        consortium.runFor(ofMillis(500));
        withholdCommits(envelope -> !(envelope.message() instanceof ClientMessage.Reply));
        assertTrue(
                await(spare.submit(transfer, null, Await.FIRST, ofSeconds(3))).isApplied());
        consortium.members().subList(0, 3).forEach(SimNode::kill);
        spare.kill();
        spare.start();
        consortium.runFor(ofSeconds(3));

        Answer again = await(spare.submit(transfer, null, Await.FIRST, ofSeconds(1)));

        assertEquals(Status.UNKNOWN, again.status());
    }

    @Test
    void aCertificateThatIsLateIsSyncedAndShownToTheMembers() {
        var shown = new ArrayList<Long>();
        consortium.network().tap((_, message) -> {
            if (message instanceof ClientMessage.Present(var early))
                shown.add(early.statement().height());
        });
        withholdCommits(_ -> true);
        Answer first = await(send(transfer, Await.FIRST));
        consortium.runFor(ofMillis(1600));
        gateway.cutPower();

        assertEquals(List.of(first.height()), storedEarly());
        assertTrue(shown.contains(first.height()));
    }

    @Test
    void aGatewayThatMissedTheCommitsAsksForTheResultAfterARestart() {
        Interference loss = withholdCommits(envelope -> envelope.isTo(gateway));
        Answer first = await(send(transfer, Await.FIRST));
        assertEquals(List.of(first.height()), storedEarly(), "it answered before it had stored the certificate");
        consortium.runFor(ofMillis(100));
        gateway.kill();
        assertEquals(List.of(first.height()), storedEarly());
        loss.end();
        consortium.runFor(ofSeconds(1));
        gateway.start();

        consortium.await("the certificate is settled", () -> storedEarly().isEmpty());
        assertEquals(replayOf(first, Basis.COMMIT), await(send(transfer, Await.FIRST)));
    }

    @Test
    void aGatewayThatCanStoreNoMoreEarlyCertificatesAnswersFromNoMore() {
        Interference loss = withholdCommits(envelope -> envelope.isTo(gateway));
        var answers = new ArrayList<CompletableFuture<Answer>>();
        do answers.add(send(transferOf(1), Await.FIRST));
        while (consortium.runUntil(ofMillis(200), answers.getLast()::isDone)
                && answers.getLast().join().isApplied());
        assertFalse(answers.getLast().isDone());
        assertEquals(answers.size() - 1, storedEarly().size());

        loss.end();
        answers.forEach(answer -> assertEquals(Status.APPLIED, await(answer).status()));
    }

    @Test
    void aReadDoesNotWaitForAHeightThatTheMembersHaveDropped() {
        Interference dropped = consortium
                .network()
                .alter(envelope -> List.of(
                        envelope.message()
                                        instanceof
                                        ClientMessage.Polled(long number, long epoch, long height, var opening)
                                ? new ClientMessage.Polled(number, epoch, height + 500, opening)
                                : envelope.message()));
        var read = gateway.balance(alice.id(), 0);
        consortium.runFor(ofMillis(100));
        dropped.end();

        assertEquals(100, await(read).state().orElseThrow().balance());
    }

    private Interference withholdCommits(Predicate<Envelope> where) {
        return consortium
                .network()
                .alter(envelope ->
                        where.test(envelope) ? withoutCommits(envelope.message()) : List.of(envelope.message()));
    }

    private List<Message> withoutCommits(Message message) {
        if (message instanceof Executed(var pushes)) {
            return List.of(new Executed(pushes.stream()
                    .filter(push -> !(push.signed().statement() instanceof Commit))
                    .toList()));
        }
        boolean hasCommit = message.statements().stream().anyMatch(signed -> signed.statement() instanceof Commit);
        return hasCommit ? List.of() : List.of(message);
    }

    private List<Long> storedEarly() {
        return gateway.storedCertificates().stream()
                .filter(ResultCertificate.Early.class::isInstance)
                .map(certificate -> certificate.commit().height())
                .toList();
    }

    private Operation transferOf(long amount) {
        return new Operation.Transfer(alice.bank().newId(), alice.id(), bob.id(), amount);
    }

    private CompletableFuture<Answer> send(Operation operation, Await await) {
        return gateway.submit(operation, null, await, ofSeconds(5));
    }

    private <T> T await(CompletableFuture<T> call) {
        consortium.await("an answer", call::isDone);
        return call.join();
    }

    private static Answer replayOf(Answer first, Basis basis) {
        return new Answer(first.status(), first.reason(), first.height(), first.index(), true, basis);
    }
}
