package meridian.testkit.scenario;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import meridian.client.core.Gateway;
import meridian.protocol.act.Change;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.Finding;
import meridian.protocol.operation.Kind;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.OperationsBuilder;
import meridian.protocol.operation.Reference;
import meridian.protocol.roster.Parameter;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.machine.Machine;
import org.junit.jupiter.api.Test;

/// What a gateway says or signs is of the right bank, and has the terms that hold now.
class TrueTermsTest {
    private static final long DAY_MS = 86_400_000;

    private final Consortium consortium =
            Simulation.withSeed(1).cores(4).standbys(1).watchers(0).banks(5).start();
    private final SimBank payer = consortium.bank(0);
    private final SimBank payee = consortium.bank(1);

    @Test
    void theBanksOfAHoldAndNoOtherLearnThatItsLifeWasShortened() {
        long placedFor = Machine.START_MILLIS + DAY_MS;
        var hold = new Operation.Hold(
                payer.newId(), payer.account(0).id(), payee.account(0).id(), 5, placedFor, new Reference("beef"));
        assertTrue(consortium.awaitCertificate(payer.submit(hold)).answer().isApplied());
        assertEquals(placedFor, expiryAt(payee, hold).join());

        Plots.enact(
                consortium,
                consortium.node("core-1"),
                new Change.SetParameter(Parameter.HOLD_LIFE_MILLIS, 60_000),
                consortium.roster().banks());
        consortium.runFor(ofSeconds(1));

        long latestMs = Machine.START_MILLIS + consortium.now().toMillis() + 60_000;
        for (SimBank bank : List.of(payer, payee)) {
            long expiresMs = expiryAt(bank, hold).join();
            assertTrue(expiresMs > Machine.START_MILLIS + 60_000 && expiresMs <= latestMs);
        }
        assertTrue(expiryAt(consortium.bank(2), hold).isCompletedExceptionally());
    }

    @Test
    void aHoldIsStillProvenWhileItsPostingIsStuckInAnOutage() {
        long placedFor = Machine.START_MILLIS + DAY_MS;
        var hold = new Operation.Hold(
                payer.newId(), payer.account(0).id(), payee.account(0).id(), 5, placedFor, Reference.NONE);
        long height = consortium.awaitCertificate(payer.submit(hold)).answer().height();
        consortium.runFor(ofSeconds(1));
        // It would still have the hold, since it executes only final blocks.
        consortium.node("standby-1").kill();
        consortium.runFor(ofSeconds(1));
        var leader = consortium.leader();
        var _ = payee.submit(
                new Operation.HoldDecision(Kind.POST_HOLD, payee.newId(), hold.id(), hold.from(), hold.to(), 5));
        consortium.voters().stream()
                .filter(node -> !node.equals(leader))
                .limit(2)
                .forEach(SimNode::kill);
        consortium.runFor(ofSeconds(4));

        var expiry = payer.gateway().core().withOwnFloor().expiryOf(hold, height, ofSeconds(2));
        consortium.await("the expiry", expiry::isDone);

        assertEquals(placedFor, expiry.join());
    }

    @Test
    void operationsThatWerePackedForAnotherBankAreNotSubmitted() {
        var transfer = new Operation.Transfer(
                payee.newId(), payee.account(0).id(), payer.account(0).id(), 1);
        byte[] packed = new OperationsBuilder(payee.index()).add(transfer).packed();
        Gateway wrong = payer.gateway().core();

        assertThrows(IllegalArgumentException.class, () -> wrong.submit(packed, ofSeconds(1)));
    }

    @Test
    void aGatewayThatHasJustStartedNamesALaterBankByTheTimeThatAReportBegins() {
        int later = consortium.roster().banks().size();
        Plots.enact(
                consortium,
                consortium.node("core-1"),
                new Change.AdmitBank(consortium.newBank()),
                consortium.roster().banks());
        consortium.runFor(ofSeconds(1));
        var _ = consortium
                .network()
                .delay(
                        sent -> sent.message() instanceof ClientMessage.Reply reply
                                && reply.finding() instanceof Finding.RosterChanges,
                        ofSeconds(1));
        payer.gateway().restart();
        Gateway gateway = payer.gateway().core();

        var isNamed =
                gateway.facts(0, ofSeconds(10)).thenApply(_ -> gateway.roster().hasBank(later));
        consortium.await("the facts", isNamed::isDone);
        assertTrue(isNamed.join());
    }

    private CompletableFuture<Long> expiryAt(SimBank bank, Operation.Hold hold) {
        var expiry = bank.gateway().core().expiryOf(hold, 0, ofSeconds(2));
        consortium.await("the expiry", expiry::isDone);
        return expiry;
    }
}
