package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static meridian.testkit.scenario.Correspondents.LONG;
import static meridian.testkit.scenario.Correspondents.offerOf;
import static meridian.testkit.simulation.OfferTraffic.PAYEE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import meridian.gateway.iso.Pacs002;
import meridian.gateway.iso.Verdict;
import meridian.gateway.letter.Ticket;
import meridian.protocol.flow.Budget;
import meridian.protocol.message.ClientMessage;
import meridian.testkit.simulation.SimGateway;
import org.junit.jupiter.api.Test;

/// A resend joins the payment that is under way, and hears its end.
class JoinedResendsTest {
    private final Correspondents banks = new Correspondents();
    private final List<Pacs002.Entry> answers = new ArrayList<>();
    private final String xml = banks.systems.pacs008(offerOf(1), PAYEE, 1);

    @Test
    void itAsksNoNodeAndGetsTheSignedVerdict() {
        Ticket ticket = banks.offered(1, xml);
        resend();
        banks.systems.judge(banks.payee, ticket, "");
        var slow = banks.consortium
                .network()
                .hold(each -> each.from().equals(banks.payer.name()) && each.carries(ClientMessage.Submit.class));
        banks.consortium.runFor(ofMillis(500));
        // A gateway that keeps the promise asks nothing.
        var _ = banks.consortium
                .network()
                .hold(each -> each.from().equals(banks.payer.name()) && each.carries(ClientMessage.Query.class))
                .mayMiss();
        resend();
        slow.end();

        banks.consortium.await("both answers", () -> answers.size() == 2);
        for (Pacs002.Entry each : answers) {
            assertEquals(Verdict.PAID, each.verdict());
            assertFalse(each.payeeVerdict().isEmpty());
        }
    }

    /// The first call's time ends 5 s after the deadline, with its transfer still unordered.
    @Test
    void itOutlivesTheTimeOfTheCallThatItHasJoined() {
        banks.systems.judge(banks.payee, banks.offered(1, xml), "AC04");
        var slow = banks.consortium
                .network()
                .hold(each -> each.from().equals(banks.payer.name()) && each.carries(ClientMessage.Submit.class));
        banks.consortium.runFor(ofSeconds(10));
        resend();
        banks.consortium.runFor(ofSeconds(4));
        assertEquals(List.of(), answers);
        slow.end();

        banks.consortium.await("its answer", () -> !answers.isEmpty());
        assertEquals("AC04", answers.getFirst().verdict().code());
    }

    /// No payment is under way yet, since the bank's first offer waits for the deposit of its secret.
    @Test
    void resendsThatOutliveTheirCallsCountUntilTheyHaveJoined() {
        banks.consortium.runFor(ofSeconds(2));
        Budget memory = banks.payer.core().budgets().queues();
        var slow = banks.consortium.network().hold(each -> each.carries(ClientMessage.Submit.class));
        int resends = 10;
        for (int i = 0; i < resends; i++) banks.systems.send(banks.payer, offerOf(1), xml, ofMillis(1), answers::add);
        banks.consortium.await("every answer", () -> answers.size() == resends);
        assertTrue(memory.heldBytes() > (long) resends * xml.length(), "they are not counted");

        slow.end();
        banks.systems.judge(banks.payee, banks.offered(1, xml), "");
        banks.consortium.runFor(ofSeconds(2));
        assertEquals(0, memory.heldBytes());
    }

    @Test
    void ofTwoInABulkWithOneUetrOnlyTheFirstIsOffered() {
        SimGateway other = banks.consortium.bank(3).gateway();
        assertEquals(List.of(), banks.take(other));
        String second = banks.systems.pacs008(offerOf(1), 3, 1).replaceAll("(?s).*</GrpHdr>", "");
        String bulk = banks.systems
                .pacs008(offerOf(1), PAYEE, 1)
                .replace("<NbOfTxs>1", "<NbOfTxs>2")
                .replace("</FIToFICstmrCdtTrf>", second);
        Ticket ticket = banks.offered(1, bulk);
        assertEquals(List.of(), banks.take(other));
        banks.systems.judge(banks.payee, ticket, "");

        assertEquals(Verdict.PAID, banks.send(banks.payer, offerOf(1), bulk));
        assertEquals(List.of(), banks.take(other));
    }

    private void resend() {
        banks.systems.send(banks.payer, offerOf(1), xml, LONG, answers::add);
    }
}
