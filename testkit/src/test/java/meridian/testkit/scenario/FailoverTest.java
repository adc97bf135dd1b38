package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import meridian.client.Answer;
import meridian.client.Await;
import meridian.client.GatewayState;
import meridian.client.Reasons;
import meridian.client.Status;
import meridian.client.Turn;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.Message;
import meridian.protocol.operation.Operation;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.ImpatientCallers;
import meridian.testkit.simulation.Payment;
import meridian.testkit.simulation.SimAccount;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Either of a bank's two gateways takes any call, and one serves when the other fails, with no operator and no fight.
class FailoverTest {
    private final Consortium consortium =
            Simulation.withSeed(106).sites(4).standbys(1).start();
    private final SimAccount alice = consortium.accountHolding(100_000);
    private final SimAccount bob = consortium.accountHolding(0);
    private final SimBank bank = alice.bank();
    private final SimGateway writer = bank.gateway();
    private final SimGateway spare = bank.addSpare();

    enum Failure {
        KILLED,
        WITHOUT_POWER,
        FROZEN,
        CUT_OFF
    }

    FailoverTest() {
        consortium.runFor(ofSeconds(1));
    }

    @Test
    void theSpareAnswersEveryCallAsTheWriterWouldAndDoesNotTakeOver() {
        Operation transfer = transfer(10);
        Answer first = send(spare, transfer);
        assertTrue(first.isApplied() && !first.replayed());
        assertTrue(send(writer, transfer).replayed() && send(spare, transfer).replayed());
        var reused = new Operation.Transfer(transfer.id(), alice.id(), bob.id(), 11);
        assertEquals(Status.CONFLICT, send(spare, reused).status());
        assertEquals(
                Status.CANCELLED,
                send(spare, new Operation.Cancel(bank.newId())).status());
        assertEquals(
                first.height(),
                requireNonNull(await(spare.receipt(transfer.id())).receipt()).height());
        assertEquals(
                99_990,
                await(spare.balance(alice.id(), 0)).state().orElseThrow().balance());
        assertNull(await(spare.lookup(bank.newId(), 0)).answer());

        assertEquals(0, spare.takeovers());
        assertTrue(spare.core().status().canPay());
    }

    @Test
    void theSpareKnowsWhatIsOpenAtTheWriter() {
        consortium.network().drop(envelope -> envelope.carries(ClientMessage.Submit.class));
        Payment open = alice.pay(bob, 1);

        var found = await(spare.lookup(open.operation().id(), 0));
        assertEquals(Status.PENDING, requireNonNull(found.answer()).status());
    }

    @Test
    void aCallOfManyLettersAppliesInOrderAndKeepsItsTurn() {
        var first = new Turn(new UUID(0, 1), null);
        var waiting = spare.submit(transfer(100_000), new Turn(new UUID(0, 2), first.label()), ofSeconds(5));
        List<Payment> many = bank.submitAt(
                spare, Stream.generate(() -> transfer(7)).limit(15_000).toList());
        consortium.await("the answers", many.getLast()::isAnswered);
        await(writer.submit(transfer(1), first, ofSeconds(1)));

        assertEquals(
                100_000 / 7,
                many.stream().takeWhile(each -> each.answer().isApplied()).count());
        assertEquals(Status.DECLINED, await(waiting).status());
    }

    /// The pause stands for the time that the writer takes over the list.
    @ParameterizedTest
    @CsvSource({"300, 0", "3000, 1"})
    void aWriterIsGivenTimeForALongListThatTheSpareHasSent(int pauseMillis, int takeovers) {
        List<Payment> many = bank.submitAt(
                spare, Stream.generate(() -> transfer(1)).limit(30_000).toList());
        Runnable cure = fail(writer, Failure.FROZEN);
        consortium.runFor(ofMillis(pauseMillis));
        cure.run();
        consortium.await("the answers", many.getLast()::isCertified);

        assertEquals(takeovers, spare.takeovers());
    }

    @ParameterizedTest
    @EnumSource
    void theSpareServesWithinAMomentAndKeepsTheBankWhenTheWriterReturns(Failure failure) {
        // Voted OUTCOMEs have left within 15 ms, and would still reach a writer that is then cut off.
        bank.waitFor(Await.COMMIT);
        failOver(failure, ofMillis(15));
    }

    @ParameterizedTest
    @EnumSource
    void soItDoesForACallerWhoTakesEarlyAnswers(Failure failure) {
        failOver(failure, ofMillis(5));
    }

    private void failOver(Failure failure, Duration afterPaying) {
        Payment inFlight = alice.pay(bob, 1);
        consortium.runFor(afterPaying);
        Runnable cure = fail(writer, failure);

        inFlight.retryAt(spare);
        consortium.within(ofMillis(350)).await("the outcome", inFlight::isCertified);
        cure.run();
        for (int i = 0; i < 20; i++)
            assertTrue(send(i % 2 == 0 ? writer : spare, transfer(1)).isApplied());

        assertEquals(21, bob.certifiedBalance());
        assertEquals(List.of(1, 1), List.of(writer.takeovers(), spare.takeovers()));
    }

    @ParameterizedTest
    @EnumSource
    void aSpareThatFailsWithCallersWaitingDeposesNobodyWhenItReturns(Failure failure) {
        var _ = spare.submit(transfer(1), null, ofSeconds(10));
        consortium.runFor(ofMillis(1));
        Runnable cure = fail(spare, failure);
        var _ = spare.submit(transfer(1), null, ofSeconds(10));
        consortium.runFor(ofMillis(1500));
        cure.run();
        consortium.runFor(ofSeconds(4));

        assertTrue(send(spare, transfer(1)).isApplied());
        assertEquals(0, spare.takeovers());
    }

    @Test
    void aWriterThatReachesTooFewMembersIsReplacedThoughItStillReplies() {
        consortium.network().cutOneWay(consortium.members().subList(0, 2), List.of(writer));
        consortium.network().drop(envelope -> envelope.isFrom(writer) && envelope.carries(ClientMessage.Submit.class));

        assertTrue(await(spare.submit(transfer(1), null, ofSeconds(4))).isApplied());
    }

    @Test
    void anOutageMakesBothTurnWritesAwayAndNeitherTakeOver() {
        List<SimNode> down = consortium.voters().subList(0, 2);
        down.forEach(SimNode::pause);
        var early = spare.submit(transfer(1), null, ofSeconds(10));
        consortium.runFor(ofSeconds(3));

        Answer refusal = Answer.uncertified(Status.UNKNOWN, Reasons.NO_QUORUM);
        assertEquals(List.of(refusal, refusal), List.of(send(writer, transfer(1)), send(spare, transfer(1))));
        assertFalse(spare.core().status().canPay());
        down.forEach(SimNode::resume);
        assertTrue(await(early).isApplied());
        assertEquals(0, spare.takeovers());
    }

    @Test
    void aDeposedWriterWithNoQuorumDoesNotCallUnknownWhatItHasYetToIndex() {
        writer.hangIndex();
        Operation paid = transfer(1);
        assertTrue(await(writer.submit(paid, null, Await.COMMIT, ofSeconds(5))).isApplied());
        var _ = spare.core().takeOver(ofSeconds(5));
        consortium.runFor(ofSeconds(2));
        consortium.network().isolate(List.of(writer));
        consortium.runFor(ofSeconds(3));

        Status again = send(writer, paid).status();
        assertTrue(again == Status.APPLIED || again == Status.PENDING, again.toString());
    }

    @Test
    void aSpareThatIsCutOffTurnsAwayAllButWhatItKnowsToBePaid() {
        Operation old = transfer(1);
        send(spare, old);
        consortium.runFor(ofSeconds(2));
        consortium.network().drop(envelope -> envelope.isTo(spare) && envelope.carries(ClientMessage.Reply.class));
        Operation unindexed = transfer(1);
        send(spare, unindexed);
        consortium.network().drop(envelope -> envelope.carries(ClientMessage.Submit.class));
        Operation open = transfer(1);
        await(spare.submit(open, null, ofMillis(100)));
        consortium.network().isolate(List.of(spare));
        consortium.runFor(ofSeconds(3));

        assertEquals(Answer.uncertified(Status.UNKNOWN, Reasons.NO_QUORUM), send(spare, transfer(1)));
        assertEquals(
                List.of(Status.APPLIED, Status.APPLIED, Status.UNKNOWN),
                Stream.of(old, unindexed, open)
                        .map(each -> send(spare, each).status())
                        .toList());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRestartedSpareThatIsCutOffDoesNotRefuseWhatItsLastLifePaid(boolean canFetchTheChain) {
        if (!canFetchTheChain)
            consortium.network().drop(envelope -> envelope.isTo(spare) && envelope.carries(ClientMessage.Reply.class));
        Operation paid = transfer(1);
        assertTrue(send(spare, paid).isApplied());
        spare.cutPower();
        spare.start();
        consortium.runFor(ofSeconds(2));
        consortium.network().isolate(List.of(spare));
        consortium.runFor(ofSeconds(3));

        assertEquals(
                canFetchTheChain ? Status.APPLIED : Status.UNKNOWN,
                send(spare, paid).status());
    }

    @Test
    void aMemberThatSendsOldLettersAgainPaysNothingThatWasRefused() {
        var letters = new ArrayList<Message>();
        var taking = consortium.network().watch(envelope -> {
            if (envelope.isTo(writer) && envelope.carries(ClientMessage.Relay.class)) letters.add(envelope.message());
        });
        var cut = Plots.stopOrdering(consortium);
        consortium.runFor(ofSeconds(3));
        assertEquals(Status.REFUSED, send(spare, transfer(5)).status());
        taking.end();
        cut.end();
        spare.kill();

        for (Duration later : List.of(ofSeconds(2), ofSeconds(12))) {
            consortium.runFor(later);
            letters.forEach(letter -> writer.core().receive(consortium.leader().peer(), letter));
        }
        consortium.runFor(ofSeconds(1));
        assertEquals(0, bob.certifiedBalance());
    }

    @Test
    void aMemberThatPassesProbesFirstAndLosesAllElseIsSoonAvoided() {
        SimNode liar = consortium.members().getFirst();
        consortium
                .network()
                .delay(
                        envelope -> envelope.carries(ClientMessage.Relay.class)
                                && !envelope.isFrom(liar)
                                && !envelope.isTo(liar),
                        ofMillis(2));
        consortium
                .network()
                .drop(envelope -> envelope.isTo(liar)
                        && envelope.isFrom(spare)
                        && envelope.message() instanceof ClientMessage.Relay relay
                        && relay.number() == 0);
        consortium.runFor(ofSeconds(1));

        for (int i = 0; i < 3; i++) assertFalse(send(spare, transfer(1)).replayed());
        var prompt = spare.submit(transfer(1), null, ofSeconds(1));
        consortium.within(ofMillis(125)).await("the answer", prompt::isDone);
        assertEquals(0, spare.takeovers());
    }

    @Test
    void gatewaysThatCannotHearEachOtherTakeTurnsEverMoreSlowlyAndBothServe() {
        consortium
                .network()
                .drop(envelope -> envelope.carries(ClientMessage.Relay.class)
                        && bank.gateways().stream().anyMatch(envelope::isTo));
        var callers = new ImpatientCallers(consortium, consortium.newDice()).start(bank, 20);
        consortium.runFor(ofSeconds(15));
        callers.stop();
        consortium.runFor(ofSeconds(8));

        assertTrue(spare.takeovers() > 2 && spare.takeovers() < 12, spare.takeovers() + " takeovers");
        assertEquals(List.of(), callers.idsThatAre(Status.REFUSED));
        assertTrue(callers.idsThatAre(Status.APPLIED).size()
                > 10 * callers.idsThatAre(Status.PENDING).size());
    }

    @Test
    void gatewaysThatAreBothShortOfCpuLearnToWaitForEachOther() {
        bank.gateways().forEach(gateway -> gateway.slowDown(ofMillis(20)));
        var dice = consortium.newDice();
        var callers = new ImpatientCallers(consortium, dice).start(bank, 10);
        for (int stall = 0; stall < 40; stall++) {
            SimGateway starved = dice.pick(bank.gateways());
            starved.pause();
            consortium.runFor(dice.millis(50, 400));
            starved.resume();
            consortium.runFor(dice.millis(100, 600));
        }
        callers.stop();

        int takeovers = writer.takeovers() - 1 + spare.takeovers();
        assertTrue(takeovers <= 4, takeovers + " takeovers");
    }

    @Test
    void aLedgerThatCrawlsForBothMakesTakeoversRarer() {
        var callers = new ImpatientCallers(consortium, consortium.newDice()).start(bank, 5);
        for (int round = 0; round < 8; round++) {
            var slow = consortium.network().hold(envelope -> envelope.carries(ClientMessage.Submit.class));
            consortium.runFor(ofMillis(3500));
            slow.end();
        }
        callers.stop();

        int takeovers = writer.takeovers() - 1 + spare.takeovers();
        assertTrue(takeovers <= 5, takeovers + " takeovers");
    }

    @Test
    void aGatewayWhoseOpeningCrawledAtItsStartIsAsPatientWithTheOneThatWon() {
        writer.kill();
        var ofSpare = consortium.network().hold(sent -> sent.isFrom(spare) && sent.carries(ClientMessage.Submit.class));
        var ofWriter =
                consortium.network().hold(sent -> sent.isFrom(writer) && sent.carries(ClientMessage.Submit.class));
        writer.start();
        consortium.runFor(ofMillis(500));
        var first = spare.submit(transfer(1), null, ofSeconds(5));
        consortium.runFor(ofMillis(1500));
        ofSpare.end();
        await(first);
        consortium.runFor(ofSeconds(1));
        ofWriter.end();
        assertEquals(GatewayState.SPARE, writer.core().status().state());

        spare.pause();
        var second = writer.submit(transfer(1), null, ofSeconds(5));
        consortium.runFor(ofSeconds(1));
        spare.resume();
        assertEquals(Status.APPLIED, await(second).status());
        assertEquals(GatewayState.SPARE, writer.core().status().state());
    }

    @Test
    void withoutFaultsImpatientCallersArePaidAndMoveNoWriter() {
        var callers = new ImpatientCallers(consortium, consortium.newDice()).start(bank, 100);
        consortium.runFor(ofSeconds(3));
        callers.stop();
        consortium.runFor(ofSeconds(10));

        List<UUID> paid = callers.idsThatAre(Status.APPLIED);
        assertTrue(paid.size() > 200);

        assertEquals(GatewayState.SPARE, spare.core().status().state());
    }

    @Test
    void aCallAtTheSpareThatGetsItsOutcomeJustInTimeIsNewAndAResendNever() {
        for (int millis = 10; millis < 130; millis += 5) {
            Operation transfer = transfer(1);
            Answer first = await(spare.submit(transfer, null, ofMillis(millis)));
            assertFalse(first.replayed(), millis + " ms");
            assertTrue(send(writer, transfer).replayed(), millis + " ms");
        }
    }

    private Runnable fail(SimGateway gateway, Failure failure) {
        switch (failure) {
            case KILLED -> gateway.kill();
            case WITHOUT_POWER -> gateway.cutPower();
            case FROZEN -> gateway.pause();
            case CUT_OFF -> {
                return consortium.network().isolate(List.of(gateway))::end;
            }
        }
        return () -> {
            gateway.resume();
            gateway.start();
        };
    }

    private Operation transfer(long amount) {
        return new Operation.Transfer(bank.newId(), alice.id(), bob.id(), amount);
    }

    private Answer send(SimGateway gateway, Operation operation) {
        return await(gateway.submit(operation, null, ofSeconds(5)));
    }

    private <T> T await(CompletableFuture<T> call) {
        consortium.await("an answer", call::isDone);
        return call.join();
    }
}
