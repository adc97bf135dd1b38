package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static meridian.testkit.simulation.OfferTraffic.PAYEE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import meridian.gateway.iso.Pacs002;
import meridian.gateway.iso.Verdict;
import meridian.gateway.letter.Ticket;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.Message;
import meridian.testkit.invariant.Agreement;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.SimNode;
import org.junit.jupiter.api.Test;

/// An offer that is accepted in time is paid, at once if the ledger serves.
class AcceptedOffersTest {
    private Correspondents banks = new Correspondents();
    private Consortium consortium = banks.consortium;

    @Test
    void anAcceptedOfferOutlivesAShortOutage() {
        assertPaidAfterAnOutageOf(ofMillis(500));
    }

    @Test
    void andAnyOtherThatEndsBeforeItsDeadline() {
        assertPaidAfterAnOutageOf(ofMillis(3500));
    }

    @Test
    void aGatewayWhoseDiskHangsTakesNoVerdictSoThatTheOtherGetsIt() {
        SimGateway payee = warmPayee();
        payee.holdHeightsUntil(new CompletableFuture<>());
        consortium.runFor(ofSeconds(1));
        var _ = payee.core().facts(0, ofSeconds(1));
        consortium.runFor(ofSeconds(3));

        var answers = new ArrayList<Pacs002.Entry>();
        String verdict = """
                <FIToFIPmtStsRpt><TxInfAndSts><OrgnlTxId>T</OrgnlTxId><TxSts>RJCT</TxSts></TxInfAndSts></FIToFIPmtStsRpt>
                """;
        banks.systems.judge(payee, verdict, answers::addAll);
        consortium.runFor(ofSeconds(3));
        assertEquals(List.of(), answers);
    }

    /// Its twin sends it.
    @Test
    void oneThatItTakesAsItsDiskBeginsToHangIsPaid() {
        assertTrue(isPaidAsTheDiskBeginsToHang(4));
    }

    @Test
    void underVersionFiveItIs() {
        assertTrue(isPaidAsTheDiskBeginsToHang(5));
    }

    private boolean isPaidAsTheDiskBeginsToHang(int rules) {
        banks = new Correspondents(rules);
        consortium = banks.consortium;
        SimGateway payee = warmPayee();
        var _ = banks.peek(consortium.bank(PAYEE).addSpare());
        consortium.runFor(ofSeconds(4));
        Ticket ticket = banks.offered(5);

        payee.holdHeightsUntil(new CompletableFuture<>());
        banks.systems.judge(payee, ticket, "");
        consortium.runFor(ofSeconds(10));

        return banks.systems.agreement().isPaid(Correspondents.offerOf(5));
    }

    @Test
    void anAcceptanceTakesEffectAtOnce() {
        assertPaidAtOnceAt(warmPayee());
    }

    @Test
    void alsoAtANewWriter() {
        var _ = warmPayee();
        SimGateway spare = consortium.bank(PAYEE).addSpare();
        var _ = banks.peek(spare);
        consortium.runFor(ofSeconds(4));
        consortium.bank(PAYEE).switchTo(spare);
        consortium.await("the takeover", () -> spare.takeovers() > 0);

        assertPaidAtOnceAt(spare);
    }

    @Test
    void theCheckerFindsARejectionOfWhatEvenARogueHasPaid() {
        var paid = banks.paid(5);
        var ofRogues = new Agreement(consortium.checker(), _ -> false);
        ofRogues.rejected(paid, PAYEE, 6, 1, 0);
        assertThrows(AssertionError.class, () -> ofRogues.rejected(paid, PAYEE, 5, 1, 0));
    }

    private SimGateway warmPayee() {
        var _ = banks.paid(1);
        return banks.payee;
    }

    private void assertPaidAtOnceAt(SimGateway writer) {
        banks.systems.judge(writer, banks.offered(5), "");
        Duration judged = consortium.now();
        consortium.await("the payment", () -> banks.systems.agreement().isPaid(Correspondents.offerOf(5)));

        long millis = consortium.now().minus(judged).toMillis();
        assertTrue(millis < 1000, "the acceptance is held back for " + millis + " ms");
    }

    private void assertPaidAfterAnOutageOf(Duration outage) {
        SimGateway payee = warmPayee();
        Ticket ticket = banks.offered(5);
        banks.systems.judge(payee, ticket, "");
        var transfers = new ArrayList<Message>();
        consortium.network().tap((machine, message) -> {
            if (machine.equals(banks.payer.name()) && message instanceof ClientMessage.Submit) transfers.add(message);
        });
        consortium.await("the payer's transfer", () -> !transfers.isEmpty());
        consortium.members().forEach(SimNode::kill);
        consortium.runFor(outage);
        consortium.members().forEach(SimNode::start);
        Plots.assertServes(consortium);
        assertTrue(consortium.chain().commitAt(consortium.height()).timeMillis() < ticket.deadlineMs());

        var offer = Correspondents.offerOf(5);
        Verdict status = banks.send(banks.payer, offer, banks.systems.pacs008(offer, PAYEE, 5));
        assertEquals(Verdict.PAID, status);
    }
}
