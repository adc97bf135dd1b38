package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.management.ManagementFactory;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import meridian.client.Answer;
import meridian.client.Answers;
import meridian.client.Await;
import meridian.client.Status;
import meridian.client.Turn;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimAccount;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A call that waits holds up no other, ends by its timeout, and leaves nothing behind.
class WaitingCallsTest {
    private final Consortium consortium = Simulation.withSeed(105).standbys(1).start();
    private final SimAccount alice = consortium.accountHolding(1000);
    private final SimAccount bob = consortium.accountHolding(0);
    private final SimBank bank = alice.bank();
    private final SimGateway writer = bank.gateway();
    private final SimGateway spare = bank.addSpare();

    @Test
    void aResendThatHasBeenAnsweredIsNotKeptByTheBatchThatItWaitedFor() {
        Operation open = transfer();
        var _ = consortium.network().hold(envelope -> envelope.carries(ClientMessage.Submit.class));
        var _ = writer.submit(open, null, ofMillis(50));
        consortium.runFor(ofMillis(100));

        WeakReference<Answers> resend = pendingAnswersTo(open);
        consortium.runFor(ofMillis(100));
        for (int i = 0; i < 5 && resend.get() != null; i++) System.gc();
        assertNull(resend.get());
    }

    @Test
    @SuppressWarnings("NullAway") // A caller's mistake.
    void aWriteThatNamesNoCertificateFailsInItsCallerAndNotInTheSpare() {
        assertThrows(NullPointerException.class, () -> spare.core().submit(transfer(), null, ofMinutes(1)));
    }

    @Test
    void aTimeoutDoesNotWaitBehindAllThatTheNodesHaveSent() {
        var _ = consortium.network().hold(envelope -> envelope.carries(ClientMessage.Submit.class));
        var call = writer.submit(transfer(), null, ofMillis(100));
        consortium.runFor(ofMillis(20));

        writer.starve(ofMillis(1));
        for (int i = 0; i < 4000; i++) writer.core().receive(new Peer.Node("core-1"), new ClientMessage.Unavailable(0));

        assertTrue(consortium.runUntil(ofMillis(500), call::isDone));
    }

    /// A chain of futures, one for each attempt, would come to over 100 MB.
    @Test
    void aCallTakesNoMoreMemoryTheLongerItWaitsForAnOpening() {
        pay();
        var _ = consortium.network().isolate(List.of(spare));
        var opened = spare.core().takeOver(ofMinutes(10));
        consortium.runFor(ofMillis(100));
        var waiting = Stream.generate(() -> spare.core().known(bank.newId(), ofMinutes(10)))
                .limit(4000)
                .toList();
        long before = liveBytes();
        consortium.runFor(ofSeconds(10));

        assertTrue(liveBytes() - before < 40 << 20);
        assertFalse(opened.isDone() || waiting.getFirst().isDone());
    }

    private static long liveBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    @Test
    void receiptsThatDoNotExistHoldUpNoOther() {
        Answer paid = pay();
        for (int i = 0; i < 8; i++) {
            var _ = spare.core().receiptAt(paid.height(), 1000 + i, ofMinutes(10));
        }

        assertEquals(
                paid.height(),
                await(spare.core().receiptAt(paid.height(), paid.index(), ofSeconds(1)))
                        .height());
    }

    @Test
    void aReceiptEndsByItsTimeoutHoweverManyAreAheadOfIt() {
        Answer paid = pay();
        for (int i = 0; i < 200; i++) {
            var _ = spare.core().receiptAt(paid.height(), 1000 + i, ofMinutes(10));
        }
        var last = spare.core().receiptAt(paid.height(), 999, ofSeconds(1));

        consortium.runFor(ofMillis(1100));
        assertTrue(last.isCompletedExceptionally());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aWriteWithNoOperationKeepsItsPlaceInAChainOfLabels(boolean atSpare) {
        SimGateway gateway = atSpare ? spare : writer;
        pay();
        var first = new Turn(bank.newId(), null);
        var empty = new Turn(bank.newId(), first.label());
        var last = gateway.submit(transfer(), new Turn(bank.newId(), empty.label()), ofSeconds(4));
        var nothing = gateway.core().submit(new byte[0], empty, ofSeconds(4));
        consortium.runFor(ofMillis(300));
        assertFalse(last.isDone());
        var _ = gateway.submit(transfer(), first, ofSeconds(4));

        assertEquals(Status.APPLIED, await(last).status());
        assertTrue(nothing.isDone());
    }

    private Answer pay() {
        return await(spare.submit(transfer(), null, Await.COMMIT, ofSeconds(10)));
    }

    private WeakReference<Answers> pendingAnswersTo(Operation open) {
        Answers answers = await(writer.core().submit(List.of(open), ofMillis(50)));
        assertEquals(Status.PENDING, answers.status(0));
        return new WeakReference<>(answers);
    }

    private Operation transfer() {
        return new Operation.Transfer(
                bank.newId(), alice.id(), bob.id(), 1, Operation.NO_DEADLINE, Reference.NONE, false);
    }

    private <T> T await(CompletableFuture<T> call) {
        consortium.await("an answer", call::isDone);
        return call.join();
    }
}
