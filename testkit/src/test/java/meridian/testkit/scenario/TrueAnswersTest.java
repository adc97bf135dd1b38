package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import meridian.client.Answer;
import meridian.client.Attempts;
import meridian.client.ClientSettings;
import meridian.client.Reasons;
import meridian.client.Status;
import meridian.client.Turn;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.Finding;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Operations;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.ImpatientCallers;
import meridian.testkit.simulation.Payment;
import meridian.testkit.simulation.SimAccount;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

/// A caller who follows the manual never gives up a transfer that applies, and is told of each for the first time once.
/// The simulation checks every answer for that.
class TrueAnswersTest {
    private final Consortium consortium = Simulation.withSeed(104)
            .standbys(1)
            .tuned(tuning ->
                    tuning.with(ClientSettings.DEFAULT.withWindowBatches(1).withMaxQueuedOperations(3)))
            .start();
    private final SimAccount alice = consortium.accountHolding(1000);
    private final SimAccount bob = consortium.accountHolding(0);
    private final SimBank bank = alice.bank();
    private final SimGateway writer = bank.gateway();

    @Test
    void aRefusalThatOvertookAnEarlierCopyIsNoReasonToGiveUp() {
        Operation transfer = transfer();
        var attempts = new Attempts();
        attempts.begin();
        attempts.begin();

        Runnable relieve = overload();
        Answer resend = await(writer.submit(transfer, null, ofSeconds(1)));
        assertEquals(Status.REFUSED, resend.status());
        assertEquals(Status.PENDING, attempts.answered(resend).status());

        relieve.run();
        Answer firstCopy = await(writer.submit(transfer, null, ofSeconds(1)));
        assertEquals(Status.APPLIED, attempts.answered(firstCopy).status());
    }

    @Test
    void impatientCallersGiveUpOnlyWhatNeverAppliesWhileTheirGatewayIsOverloadedOnAndOff() {
        var callers = new ImpatientCallers(consortium, consortium.newDice()).start(bank, 40);
        for (int round = 0; round < 6; round++) {
            Runnable relieve = overload();
            consortium.runFor(ofMillis(700));
            relieve.run();
        }
        callers.stop();
        consortium.runFor(ofSeconds(8));

        assertFalse(callers.idsThatAre(Status.REFUSED).isEmpty());
        assertFalse(callers.idsThatAre(Status.APPLIED).isEmpty());
    }

    @Test
    void aGatewayDoesNotRefuseAnIdAndThenSignTheCopyThatWaitedForItsTurn() {
        Operation transfer = transfer();
        var first = new Turn(new UUID(0, 1), null);
        var waiting = writer.submit(transfer, new Turn(new UUID(0, 2), first.label()), ofSeconds(10));
        Runnable relieve = overload();
        assertEquals(
                Status.REFUSED,
                await(writer.submit(transfer, null, ofSeconds(1))).status());

        relieve.run();
        await(writer.submit(transfer(), first, ofSeconds(1)));
        assertEquals(Status.REFUSED, await(waiting).status());
    }

    @Test
    void aSpareDoesNotRefuseAnIdAndThenSignTheCopyThatWaitedBesideAnOpenOne() {
        SimGateway spare = bank.addSpare();
        consortium.runFor(ofSeconds(1));
        var stall = consortium.network().hold(envelope -> envelope.carries(ClientMessage.Submit.class));
        Operation open = transfer();
        var _ = writer.submit(open, null, ofSeconds(1));
        var cut = Plots.stopOrdering(consortium);
        consortium.runFor(ofSeconds(3));

        Operation refused = transfer();
        byte[] both = Operations.pack(bank.index(), List.of(open, refused));
        var first = spare.core().submit(both, ofSeconds(20));
        consortium.runFor(ofMillis(50));
        assertEquals(
                Status.REFUSED, await(spare.submit(refused, null, ofSeconds(1))).status());

        writer.kill();
        stall.end();
        cut.end();
        consortium.within(ofSeconds(30)).await("its answers", first::isDone);
        assertEquals(Status.REFUSED, first.join().status(1));
    }

    @Test
    void aFullWriterThatHasJustBeenCutOffKnowsNoFateForWhatItsSparePaid() {
        SimGateway spare = bank.addSpare();
        consortium.runFor(ofSeconds(1));
        consortium.network().drop(envelope -> envelope.isFrom(writer) && envelope.carries(ClientMessage.Submit.class));
        overload().run();
        consortium.network().isolate(List.of(writer));
        Operation paid = transfer();
        assertTrue(await(spare.submit(paid, null, ofSeconds(3))).isApplied());

        assertEquals(
                Answer.uncertified(Status.UNKNOWN, Reasons.OVERLOADED), await(writer.submit(paid, null, ofSeconds(1))));
    }

    @Test
    void aWokenWriterLooksBeforeItAnswersForIdsThatItsSparePaid() {
        SimGateway spare = bank.addSpare();
        writer.pause();
        bank.switchTo(spare);
        Payment paid = consortium.awaitCertificate(alice.pay(bob, 10));
        consortium.runFor(ofSeconds(3));

        consortium.network().delay(envelope -> envelope.isTo(writer), ofMillis(100));
        consortium.network().drop(envelope -> envelope.carries(ClientMessage.Certified.class));
        writer.resume();
        Answer answer = await(writer.submit(paid.operation(), null, ofSeconds(3)));

        assertEquals(Status.APPLIED, answer.status());
        assertTrue(answer.replayed());
    }

    @Test
    void aWokenWriterThatIsFullLooksAndThenRefusesOnlyWhatIsNew() {
        SimGateway spare = bank.addSpare();
        consortium.network().drop(envelope -> envelope.isFrom(writer) && envelope.carries(ClientMessage.Submit.class));
        overload().run();
        writer.pause();
        consortium.runFor(ofSeconds(1));
        writer.resume();
        assertEquals(
                Status.REFUSED,
                await(writer.submit(transfer(), null, ofSeconds(3))).status());

        writer.pause();
        Operation paid = transfer();
        assertTrue(await(spare.submit(paid, null, ofSeconds(3))).isApplied());
        consortium.runFor(ofSeconds(1));
        consortium.network().delay(envelope -> envelope.isTo(writer), ofMillis(100));
        var resend = writer.submit(paid, null, ofSeconds(3));
        writer.resume();
        assertEquals(Status.APPLIED, await(resend).status());
    }

    @Test
    void aWokenWriterThatIsFullWaitsForALateLookAndThenRefuses() {
        consortium.network().drop(envelope -> envelope.isFrom(writer) && envelope.carries(ClientMessage.Submit.class));
        overload().run();
        writer.pause();
        consortium.runFor(ofSeconds(1));
        consortium.network().delay(envelope -> envelope.carries(ClientMessage.Reply.class), ofMillis(1300));
        writer.resume();

        assertEquals(
                Status.REFUSED,
                await(writer.submit(transfer(), null, ofSeconds(5))).status());
    }

    @Test
    void aWokenWriterThatIsFullAndCannotLookKnowsNoFateForItsFirstCalls() {
        SimGateway spare = bank.addSpare();
        consortium.network().drop(envelope -> envelope.isFrom(writer) && envelope.carries(ClientMessage.Submit.class));
        overload().run();
        writer.pause();
        consortium.network().isolate(List.of(writer));
        Operation paid = transfer();
        assertTrue(await(spare.submit(paid, null, ofSeconds(3))).isApplied());
        consortium.runFor(ofSeconds(1));

        assertEquals(Status.UNKNOWN, sendAsItWakes(writer, paid).status());
    }

    @Test
    void aWokenSpareWithNoWriterThatCannotLookKnowsNoFateForItsFirstCalls() {
        consortium.network().drop(envelope -> envelope.carries(ClientMessage.Relay.class));
        SimGateway spare = bank.addSpare();
        consortium.runFor(ofSeconds(1));
        spare.pause();
        consortium.network().isolate(List.of(spare));
        Payment paid = consortium.awaitCertificate(alice.pay(bob, 10));
        consortium.runFor(ofSeconds(3));

        assertEquals(Status.UNKNOWN, sendAsItWakes(spare, paid.operation()).status());
    }

    @Test
    void aSpareRefusesNothingWhileItKnowsOfBatchesThatItLacks() {
        SimGateway spare = bank.addSpare();
        consortium.runFor(ofSeconds(1));
        consortium
                .network()
                .drop(envelope -> envelope.isTo(spare)
                        && envelope.message() instanceof ClientMessage.Reply reply
                        && reply.finding() instanceof Finding.Chain);
        Payment paid = consortium.awaitCertificate(alice.pay(bob, 10));
        consortium.runFor(ofSeconds(1));
        consortium.network().isolate(List.of(spare));
        consortium.runFor(ofSeconds(3));

        assertEquals(
                Status.UNKNOWN,
                await(spare.submit(paid.operation(), null, ofSeconds(3))).status());
    }

    @Test
    void twoGatewaysThatEachAcceptedAnIdDoNotBothCallItNew() {
        SimGateway spare = bank.addSpare();
        Operation transfer = transfer();
        var lost = consortium
                .network()
                .drop(envelope -> envelope.isFrom(writer) && envelope.carries(ClientMessage.Submit.class));
        var atWriter = writer.submit(transfer, null, ofSeconds(10));
        consortium.runFor(ofMillis(10));
        writer.pause();
        bank.switchTo(spare);
        assertFalse(await(spare.submit(transfer, null, ofSeconds(10))).replayed());

        lost.end();
        writer.resume();
        bank.switchTo(writer);
        assertTrue(await(atWriter).replayed());
    }

    @Test
    void aWokenWriterNeverReadsBelowWhatItsSpareHasReturned() {
        SimGateway spare = bank.addSpare();
        var balances = new ArrayList<ClientMessage.Reply>();
        consortium.network().alter(envelope -> {
            if (!envelope.isTo(writer) || !(envelope.message() instanceof ClientMessage.Reply reply))
                return List.of(envelope.message());
            if (!(reply.finding() instanceof Finding.Balance)) return List.of();
            balances.add(reply);
            var old = balances.getFirst();
            return List.of(new ClientMessage.Reply(reply.id(), old.handovers(), old.anchor(), old.finding()), reply);
        });
        consortium.network().drop(envelope -> envelope.carries(ClientMessage.Certified.class));
        consortium.network().drop(envelope -> envelope.isTo(writer) && envelope.carries(ClientMessage.Executed.class));
        await(writer.balance(alice.id(), 0));
        writer.pause();
        bank.switchTo(spare);
        long paidAt = consortium.awaitCertificate(alice.pay(bob, 10)).answer().height();

        writer.resume();
        assertTrue(await(writer.balance(alice.id(), 0)).height() >= paidAt);
    }

    @Test
    void withoutAQuorumAReadIsUnavailableUnlessItBringsItsOwnFloor() {
        long paidAt = consortium.awaitCertificate(alice.pay(bob, 10)).answer().height();
        consortium.runFor(ofSeconds(1));
        consortium.voters().subList(0, 2).forEach(SimNode::kill);

        var unconfirmed = writer.balance(alice.id(), 0);
        consortium.await("the read to end", unconfirmed::isDone);
        assertTrue(unconfirmed.isCompletedExceptionally());
        assertEquals(
                990,
                await(writer.balance(alice.id(), paidAt, true))
                        .state()
                        .orElseThrow()
                        .balance());
    }

    /// Fills the gateway's window and queue, and returns what empties them.
    private Runnable overload() {
        // A gateway that is cut off fills up without it.
        var stall = consortium
                .network()
                .hold(envelope -> envelope.carries(ClientMessage.Submit.class))
                .mayMiss();
        for (int i = 0; i < 4; i++) {
            alice.pay(bob, 1);
            consortium.runFor(ofMillis(10));
        }
        return () -> {
            stall.end();
            consortium.runFor(ofMillis(500));
        };
    }

    private Answer sendAsItWakes(SimGateway gateway, Operation operation) {
        var call = gateway.submit(operation, null, ofSeconds(3));
        gateway.resume();
        return await(call);
    }

    private Operation transfer() {
        return new Operation.Transfer(bank.newId(), alice.id(), bob.id(), 1);
    }

    private <T> T await(CompletableFuture<T> call) {
        consortium.await("an answer", call::isDone);
        return call.join();
    }
}
