package meridian.testkit.scenario;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static meridian.testkit.scenario.Correspondents.offerOf;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import meridian.client.Answer;
import meridian.client.Await;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.operation.Operation;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimAccount;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.search.Ceremony;
import org.junit.jupiter.api.Test;

/// Under version 4 a ceremony closes no bank's chain, so whoever kept a batch of a voided block can have it ordered
/// again until the bank's next opening. The two branches are two runs from one genesis.
class VoidedBatchesTest {
    private static final UUID ID = new UUID(0, 1);

    private final Consortium restarted =
            Simulation.withSeed(1).rules(4).standbys(1).start();
    private final SimAccount alice = restarted.accountHolding(1000);
    private final SimAccount bob = restarted.accountHolding(0);
    private final SimGateway gateway = alice.bank().gateway();
    private final List<ClientMessage.Submit> voided = new ArrayList<>();

    @Test
    void oneThatIsOrderedWhileItsGatewayIsDownPaysOnceAndIsReportedAsPaid() {
        Operation transfer = payInAVoidedBlock(false);
        orderAgain();
        gateway.start();

        assertTrue(requireNonNull(await(gateway.lookup(ID, 0)).answer()).isApplied());
        Answer resent = await(gateway.submit(transfer, null, ofSeconds(5)));
        assertTrue(resent.isApplied() && resent.replayed(), resent::toString);
        assertEquals(940, balance());
    }

    @Test
    void anIdThatHasBeenCalledUnusedDoesNotPay() {
        var _ = payInAVoidedBlock(false);
        gateway.start();
        assertNull(await(gateway.lookup(ID, 0)).answer());
        orderAgain();

        assertNull(await(gateway.lookup(ID, 0)).answer());
        assertEquals(1000, balance());
    }

    /// An accepted payment has such a deadline, and its payee accepts no rival before that.
    @Test
    void oneWhoseDeadlineHasPassedDoesNotPay() {
        var _ = payInAVoidedBlock(true);
        restarted.runFor(ofSeconds(5));
        orderAgain();
        gateway.start();

        assertEquals(
                "deadline_passed",
                requireNonNull(await(gateway.lookup(ID, 0)).answer()).reason());
        assertEquals(1000, balance());
    }

    /// A leader may keep ledger time behind, which slow clocks do here. The deadlines of voided blocks then lie ahead.
    @Test
    void aPayeeAcceptsNothingUntilLedgerTimeHasPassedEveryVoidedAcceptance() {
        var banks = new Correspondents(4);
        Consortium ledger = banks.consortium;
        ledger.runFor(ofSeconds(2));
        ledger.hosts().forEach(Host::kill);
        ledger.runFor(ofSeconds(60));
        ledger.nodes().forEach(node -> node.setClockError(ofSeconds(-50)));
        assertTrue(new Ceremony(ledger, ledger.newDice()).hold());
        ledger.awaitService();
        banks.systems.judge(banks.payee, banks.offered(5, banks.lastingOffer(5)), "");
        ledger.runFor(ofSeconds(6));
        assertFalse(banks.systems.agreement().isPaid(offerOf(5)));

        ledger.nodes().forEach(node -> node.setClockError(Duration.ZERO));
        ledger.runFor(ofSeconds(2));
        assertTrue(banks.systems.agreement().isPaid(offerOf(5)));
    }

    /// Afterwards the restarted ledger runs, and the payer's gateway is still down.
    private Operation payInAVoidedBlock(boolean hasDeadline) {
        Consortium abandoned = Simulation.withSeed(1).rules(4).standbys(1).start();
        SimAccount payer = abandoned.accountHolding(1000);
        var _ = abandoned.accountHolding(0);
        List.of(abandoned, restarted).forEach(each -> each.runFor(ofSeconds(2)));
        abandoned.network().tap((_, message) -> {
            if (message instanceof ClientMessage.Submit submit && !voided.contains(submit)) voided.add(submit);
        });
        long deadline = hasDeadline
                ? abandoned.chain().commitAt(abandoned.height()).timeMillis() + 3000
                : Operation.NO_DEADLINE;
        var plain = new Operation.Transfer(ID, alice.id(), bob.id(), 60);
        var transfer = new Operation.Transfer(ID, alice.id(), bob.id(), 60, deadline, plain.reference(), false);
        payer.bank().waitFor(Await.COMMIT);
        assertTrue(abandoned
                .awaitCertificate(payer.bank().submit(transfer))
                .answer()
                .isApplied());

        // The checker must know that the bank once asked for it.
        restarted.nodes().forEach(Host::kill);
        var _ = gateway.submit(transfer, null, ofSeconds(1));
        restarted.hosts().forEach(Host::kill);
        assertTrue(new Ceremony(restarted, restarted.newDice()).hold());
        gateway.kill();
        restarted.runFor(ofSeconds(3));
        return transfer;
    }

    private void orderAgain() {
        var sender = new Peer.Gateway(alice.bank().index(), 1);
        voided.forEach(batch -> restarted.checker().sent(gateway.name(), batch));
        restarted
                .members()
                .forEach(node -> voided.forEach(batch -> node.replica().receive(sender, batch)));
        restarted.runFor(ofSeconds(3));
    }

    private long balance() {
        return await(gateway.balance(alice.id(), 0)).state().orElseThrow().balance();
    }

    private <T> T await(CompletableFuture<T> call) {
        restarted.await("an answer", call::isDone);
        return call.join();
    }
}
