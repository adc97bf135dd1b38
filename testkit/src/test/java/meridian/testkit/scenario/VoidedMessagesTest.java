package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static meridian.testkit.simulation.OfferTraffic.PAYEE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.UUID;
import meridian.gateway.iso.Verdict;
import meridian.gateway.letter.Reach;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.ClientMessage;
import meridian.testkit.invariant.Agreement.Offer;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.search.Ceremony;
import org.junit.jupiter.api.Test;

/// What a restart ceremony leaves of a gateway's messages. As in [VoidedAnswersTest], the two branches are two runs
/// from
/// one genesis. Both pay 10, and only the abandoned one pays 20.
class VoidedMessagesTest {
    private final Correspondents abandoned = new Correspondents();
    private final Correspondents restarted = new Correspondents();

    private Offer voided() {
        var _ = restarted.paid(10);
        restarted.consortium.runFor(ofSeconds(1));
        restarted.consortium.hosts().forEach(Host::kill);
        assertTrue(new Ceremony(restarted.consortium, restarted.consortium.newDice()).hold());
        restarted.consortium.awaitService();

        var _ = abandoned.paid(10);
        abandoned.consortium.runFor(ofSeconds(30));
        abandoned.systems.resume(abandoned.payee);
        assertEquals(Reach.IN_INBOX, abandoned.recall(PAYEE));
        return abandoned.paid(20);
    }

    private void tellOfTheRestart(SimGateway gateway) {
        var epochs = restarted.payer.core().epochs(ofSeconds(1));
        restarted.consortium.await("its epochs", epochs::isDone);
        var node = new Peer.Node(abandoned.consortium.nodes().getFirst().name());
        gateway.core().receive(node, new ClientMessage.Epochs(epochs.join().handoversFrom(1)));
        abandoned.consortium.await(
                "the new epoch", () -> gateway.core().status().epoch() > 1);
        abandoned.consortium.runFor(ofMillis(50));
    }

    private void moveDisks() {
        restarted.payer.takeDiskOf(abandoned.payer);
        restarted.payee.takeDiskOf(abandoned.payee);
        restarted.restart(restarted.payer);
        restarted.restart(restarted.payee);
    }

    @Test
    void aRunningGatewayTellsOfNoVoidedCreditOnceItHearsOfTheRestart() {
        var _ = voided();
        abandoned.consortium.nodes().forEach(Host::kill);
        tellOfTheRestart(abandoned.payee);

        assertEquals(
                List.of(),
                abandoned.take(abandoned.payee).stream()
                        .filter(each -> each.endsWith(" 20"))
                        .toList());
    }

    @Test
    void aWriteThatWasDecidedBeforeTheRestartIsNotCarriedOverIt() {
        var _ = voided();
        abandoned.consortium.nodes().forEach(Host::kill);
        var answer = abandoned.payee.core().untilRestart().cancel(new UUID(7, 7), Duration.ofMinutes(5));
        abandoned.consortium.runFor(ofMillis(100));
        tellOfTheRestart(abandoned.payee);

        assertEquals("restarted", answer.resultNow().reason());
    }

    @Test
    void aGatewayThatWasDownDropsWhatWasVoidedAndKeepsAllElse() {
        Offer voided = voided();
        moveDisks();

        assertEquals(List.of("ACSC 10", "camt.056", "pacs.009 10"), restarted.take(restarted.payee));
        assertEquals("NOOR", restarted.giveBack(voided, 5).code());
        assertEquals(Verdict.PAID, restarted.giveBack(Correspondents.offerOf(10), 5));
        assertEquals(List.of("ACSC 5", "pacs.004 5"), restarted.take(restarted.payer));
        restarted.consortium.runFor(ofSeconds(30));
        assertEquals(0, restarted.payer.spool().size() + restarted.payee.spool().size());
    }

    @Test
    void aCreditAtAHeightThatWasAcknowledgedOnTheAbandonedBranchIsTold() {
        var _ = voided();
        abandoned.consortium.runFor(ofSeconds(60));
        assertEquals(5, abandoned.take(abandoned.payee).size());
        moveDisks();
        var _ = restarted.paid(30);

        assertEquals(List.of("ACSC 30", "pacs.009 30"), restarted.take(restarted.payee));
    }
}
