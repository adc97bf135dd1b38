package meridian.testkit.scenario;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import meridian.client.Answer;
import meridian.client.Await;
import meridian.client.Feed;
import meridian.client.RestartedException;
import meridian.protocol.act.Change;
import meridian.protocol.committee.Peer;
import meridian.protocol.evidence.LedgerFork;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.operation.Operation;
import meridian.protocol.proof.Handover;
import meridian.protocol.vote.Outcome;
import meridian.protocol.wire.Writer;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.Payment;
import meridian.testkit.simulation.SimAccount;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.search.Ceremony;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A restart ceremony voids what a gateway has answered. The checker cannot take a block back, so the two branches are
/// two runs from one genesis, and the gateway of the first meets the restart of the second.
class VoidedAnswersTest {
    private static final int STORED_FORK = 2;

    private final Branch abandoned = new Branch();
    private final Branch restarted = new Branch();

    @Test
    void aRunningGatewayForgetsAVoidedTransferAndItsHeightAsSoonAsItHearsOfTheRestart() {
        Payment voided = abandoned.payLate();
        restarted.holdCeremony();
        var epochs = restarted.await(restarted.gateway.core().epochs(ofSeconds(1)));
        var news = new ClientMessage.Epochs(epochs.handoversFrom(1));
        abandoned.consortium.nodes().forEach(Host::kill);
        abandoned.consortium.runFor(ofSeconds(1));

        var core = abandoned.gateway.core();
        core.receive(new Peer.Node(abandoned.consortium.nodes().getFirst().name()), news);
        abandoned.consortium.await("the new epoch", () -> core.status().epoch() > 1);

        assertEquals(epochs.current().firstHeight() - 1, core.status().height());
        Answer resent = abandoned.await(core.submit(voided.operation(), ofSeconds(5)));
        assertTrue(resent.status().isOpen(), resent::toString);
    }

    @Test
    void aGatewayThatStartsWithAVoidedIndexPaysTheTransferAgainLongBeforeTheLedgerReachesItsHeight() {
        Payment voided = abandoned.payLate();
        abandoned.consortium.runFor(ofSeconds(1));
        // A crash loses the last additions, so the voided one must not be among them.
        for (int i = 0; i < 200; i++) abandoned.consortium.awaitCertificate(abandoned.alice.pay(abandoned.bob, 1));
        restarted.holdCeremony();
        restarted.gateway.takeDiskOf(abandoned.gateway);
        restarted.gateway.start();

        assertNull(restarted
                .await(restarted.gateway.lookup(voided.operation().id(), 0))
                .answer());
        Answer again = restarted.await(restarted.gateway.submit(voided.operation(), null, ofSeconds(3)));
        assertTrue(again.isApplied(), again::toString);
        assertFalse(again.replayed());
        assertTrue(again.height() < voided.answer().height());
    }

    @Test
    void aRunningGatewayThatFollowedAHandoverOfTheAbandonedBranchForgetsItToo() {
        Payment voided = abandoned.payLate();
        Consortium old = abandoned.consortium;
        var resting = new Change.RestNode(old.voters().getFirst().name(), true);
        Plots.enact(old, old.leader(), resting, old.roster().banks());
        var core = abandoned.gateway.core();
        old.await("the swap", () -> core.status().epoch() > 1);
        restarted.holdCeremony();
        old.runFor(ofSeconds(1));
        old.nodes().forEach(Host::kill);

        // It has to ask, and a node of the other run answers.
        SimNode node = restarted.consortium.members().getFirst();
        var asker = new Peer.Gateway(restarted.alice.bank().index(), 1);
        old.network().tap((_, message) -> {
            if (message instanceof ClientMessage.AnyRestart) node.replica().receive(asker, message);
        });
        restarted.consortium.network().tap((_, message) -> {
            if (message instanceof ClientMessage.Epochs) core.receive(node.peer(), message);
        });
        old.runFor(ofSeconds(4));
        Answer resent = abandoned.await(core.submit(voided.operation(), ofSeconds(5)));
        assertFalse(resent.isApplied(), "a voided transfer is still applied");
    }

    /// The restarted ledger gives that epoch's number to another committee.
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aGatewayThatStartsWithAnEarlyCertificateOfAVoidedCommitteeNeitherHaltsNorWaitsForIt(int voidedSwaps) {
        for (int i = 0; i < voidedSwaps; i++) abandoned.swap();
        abandoned.consortium.runFor(ofSeconds(60));
        abandoned.alice.bank().waitFor(Await.FIRST);
        abandoned.consortium.awaitCertificate(abandoned.alice.pay(abandoned.bob, 1));
        abandoned.gateway.kill();
        assertTrue(abandoned.gateway.storedCertificates().stream()
                .anyMatch(each -> each.certificate().statement() instanceof Outcome));
        restarted.consortium.hosts().forEach(Host::kill);
        restarted.consortium.runFor(abandoned.consortium.now());
        restarted.consortium.hosts().forEach(Host::start);
        restarted.consortium.awaitService();
        restarted.holdCeremony();
        restarted.gateway.takeDiskOf(abandoned.gateway);
        restarted.gateway.start();

        for (int i = 0; i <= voidedSwaps; i++) {
            restarted.consortium.runFor(ofSeconds(3));
            var transfer = new Operation.Transfer(new UUID(1, i), restarted.alice.id(), restarted.bob.id(), 1);
            Answer answer = restarted.await(restarted.gateway.submit(transfer, null, ofSeconds(3)));
            assertTrue(answer.isApplied(), answer::toString);
            assertTrue(restarted.await(restarted.gateway.feed(1)).asOf() >= answer.height());
            if (i < voidedSwaps) restarted.swap();
        }
    }

    /// Release 5.0.0 took such a certificate on trust, and stored it with the new epoch's end as a fork.
    @Test
    void aGatewayThatStoredAFalseForkOfAVoidedCommitteePaysAgain() {
        abandoned.swap();
        abandoned.consortium.runFor(ofSeconds(30));
        abandoned.alice.bank().waitFor(Await.FIRST);
        abandoned.consortium.awaitCertificate(abandoned.alice.pay(abandoned.bob, 1));
        var voided = abandoned.gateway.storedCertificates().stream()
                .filter(each -> each.certificate().statement() instanceof Outcome)
                .findFirst()
                .orElseThrow()
                .certificate();
        restarted.holdCeremony();
        restarted.swap();
        var epochs = restarted.await(restarted.gateway.core().epochs(ofSeconds(1)));
        var end = assertInstanceOf(Handover.Certified.class, epochs.endOf(2)).certificate();
        assertTrue(LedgerFork.separates(voided.statement(), end.statement()));
        restarted.gateway.kill();
        restarted.gateway.plantEvidence(
                new Writer().u8(STORED_FORK).put(new LedgerFork(voided, end)).toBytes());

        restarted.gateway.start();
        restarted.consortium.runFor(ofSeconds(5));

        var transfer = new Operation.Transfer(new UUID(1, 1), restarted.alice.id(), restarted.bob.id(), 1);
        Answer answer = restarted.await(restarted.gateway.submit(transfer, null, ofSeconds(3)));
        assertTrue(answer.isApplied(), answer::toString);
    }

    @Test
    void aReaderOfTheFeedIsSentBackToTheRestartEvenOnceTheLedgerHasPassedItsPosition() {
        abandoned.payLate();
        long position = abandoned.consortium.height() + 1;
        restarted.holdCeremony();
        restarted.alice.bank().waitFor(Await.COMMIT);
        long paidAt = restarted
                .consortium
                .awaitCertificate(restarted.alice.pay(restarted.bob, 1))
                .answer()
                .height();
        assertTrue(paidAt < position);
        restarted.consortium.runFor(ofSeconds(60));
        assertTrue(restarted.consortium.height() > position);

        var core = restarted.gateway.core();
        var refusal = assertInstanceOf(
                RestartedException.class,
                assertThrows(CompletionException.class, () -> restarted.await(core.feed(position, 0, 0, ofSeconds(5))))
                        .getCause());
        Feed page = restarted.await(core.feed(refusal.fromHeight(), 0, refusal.restarts(), 0, ofSeconds(5)));
        assertEquals(paidAt, page.entries().getFirst().height());
        Feed next = restarted.await(core.feed(page.throughHeight() + 1, 0, page.restarts(), 0, ofSeconds(5)));
        assertEquals(1, next.restarts());
    }

    private static final class Branch {
        final Consortium consortium = Simulation.withSeed(1).standbys(1).start();
        final SimAccount alice = consortium.accountHolding(1000);
        final SimAccount bob = consortium.accountHolding(0);
        final SimGateway gateway = alice.bank().gateway();

        Payment payLate() {
            consortium.runFor(ofSeconds(30));
            alice.bank().waitFor(Await.COMMIT);
            // Both runs draw the same ids, so this one is not drawn.
            var transfer = new Operation.Transfer(new UUID(0, 1), alice.id(), bob.id(), 60);
            return consortium.awaitCertificate(alice.bank().submit(transfer));
        }

        void swap() {
            SimNode leaving = consortium.voters().getLast();
            leaving.kill();
            consortium.awaitNextCommittee();
            leaving.start();
            consortium.awaitCaughtUp(leaving);
            consortium.awaitService();
        }

        void holdCeremony() {
            consortium.runFor(ofSeconds(1));
            consortium.hosts().forEach(Host::kill);
            assertTrue(new Ceremony(consortium, consortium.newDice()).hold());
            consortium.awaitService();
        }

        <T> T await(CompletableFuture<T> call) {
            consortium.await("an answer", call::isDone);
            return call.join();
        }
    }
}
