package meridian.testkit.catchup;

import static java.time.Duration.ofSeconds;
import static meridian.testkit.catchup.Stories.busy;
import static meridian.testkit.catchup.Stories.held;
import static meridian.testkit.catchup.Stories.plan;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.concurrent.CompletionException;
import meridian.client.UnavailableException;
import meridian.protocol.roster.Role;
import meridian.replica.storage.StorageSettings.Retention;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Payment;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimNode;
import org.junit.jupiter.api.Test;

/// What holds when nobody has some old blocks any more: see docs/limits.md.
class NoArchiveLeftTest {
    @Test
    void theReceiptIsUnavailableAndItsIdIsNeverPaidAgain() {
        Consortium consortium = busy(plan(1).cores(4).standbys(3).watchers(0));
        SimBank bank = consortium.bank(0);
        Payment old = consortium.awaitCertificate(bank.account(0).pay(bank.account(1), 1));
        List<SimNode> archives = consortium.nodes(Role.STANDBY);
        List<SimNode> pruners = consortium.members();
        archives.forEach(node -> retain(consortium, node, Retention.ARCHIVE));
        pruners.forEach(node -> retain(consortium, node, Retention.PRUNE));
        consortium
                .within(ofSeconds(60))
                .await(
                        "pruning",
                        () -> pruners.stream()
                                .allMatch(node -> held(node).getFirst().first()
                                        > old.answer().height()));

        for (SimNode archive : archives) {
            archive.wipe();
            archive.start();
        }

        // A running gateway remembers its recent receipts, and a node the blocks that it has last unpacked.
        pruners.forEach(SimNode::restart);
        bank.gateway().restart();
        consortium.awaitService();

        var receipt = bank.gateway().receipt(old.operation().id());
        consortium.await("an answer", receipt::isDone);
        assertInstanceOf(
                UnavailableException.class,
                assertThrows(CompletionException.class, receipt::join).getCause());
        Payment again = consortium.awaitCertificate(bank.submit(old.operation()));
        assertEquals(old.answer().height(), again.answer().height());
        assertTrue(again.answer().replayed());

        bank.gateway().wipe();
        bank.gateway().start();
        Payment unknowable = bank.submit(old.operation());
        consortium.runFor(ofSeconds(20));
        assertFalse(unknowable.isAnswered() && unknowable.status().isCertified());
        assertFalse(bank.gateway().isServing());
    }

    private static void retain(Consortium consortium, SimNode node, Retention retention) {
        node.configure(Stories.SETTINGS.withStorage(Stories.SETTINGS.storage().withRetention(retention, 0)));
        node.restart();
        consortium.awaitCaughtUp(node);
    }
}
