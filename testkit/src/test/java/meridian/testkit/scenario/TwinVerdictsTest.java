package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static meridian.testkit.simulation.OfferTraffic.PAYEE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import meridian.gateway.inbox.Delivery;
import meridian.gateway.iso.Verdict;
import meridian.gateway.letter.Ticket;
import meridian.testkit.ExpectedFailure;
import meridian.testkit.KnownBug;
import meridian.testkit.invariant.Agreement.Offer;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimGateway;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A verdict that was answered as taken is the one that counts, at both of a bank's gateways.
class TwinVerdictsTest {
    private static final String ACCEPTANCE = "<TxSts>ACCP</TxSts>";
    private static final String REJECTION = "<TxSts>RJCT</TxSts><StsRsnInf><Rsn><Cd>AC04</Cd></Rsn></StsRsnInf>";
    private static final Verdict ACCEPTED = Verdict.pending("accepted");
    private static final Verdict REJECTED = Verdict.pending("rejected");

    private final Correspondents banks = new Correspondents();
    private final Consortium consortium = banks.consortium;
    private final SimGateway one = banks.payee;
    private final SimGateway other = consortium.bank(PAYEE).addSpare();
    private final Offer offer = Correspondents.offerOf(5);

    @BeforeEach
    void letTheTwinsMeet() {
        consortium.runFor(ofSeconds(3));
        List.of(one, other).forEach(banks.systems::resume);
        consortium.runFor(ofSeconds(3));
        banks.systems.agreement().accepted(offer);
    }

    private Ticket offeredAtBoth() {
        Ticket ticket = banks.offered(5, banks.lastingOffer(5));
        consortium.runFor(ofSeconds(1));
        assertTrue(banks.peek(other).messages().stream().anyMatch(Delivery.Offered.class::isInstance));
        return ticket;
    }

    private List<Verdict> say(SimGateway at, Ticket ticket, String status) {
        var heard = new ArrayList<Verdict>();
        String pacs002 = "<FIToFIPmtStsRpt><TxInfAndSts>%s<AcctSvcrRef>%s</AcctSvcrRef></TxInfAndSts></FIToFIPmtStsRpt>"
                .formatted(status, ticket.ref());
        banks.systems.judge(at, pacs002, rows -> heard.add(rows.getFirst().verdict()));
        return heard;
    }

    private Verdict answerTo(List<Verdict> call) {
        consortium.await("its answer", () -> !call.isEmpty());
        return call.getFirst();
    }

    private boolean isPaidInTheEnd() {
        consortium.runFor(ofSeconds(8));
        return banks.systems.agreement().isPaid(offer);
    }

    /// The payer hears neither until both have been given, and the second gateway's first.
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theOtherGatewayTakesNoSecondVerdict(boolean acceptsFirst) {
        Ticket ticket = offeredAtBoth();
        banks.payer.pause();
        assertEquals(
                acceptsFirst ? ACCEPTED : REJECTED, answerTo(say(one, ticket, acceptsFirst ? ACCEPTANCE : REJECTION)));
        one.kill();

        Verdict second = answerTo(say(other, ticket, acceptsFirst ? REJECTION : ACCEPTANCE));
        banks.payer.resume();

        assertEquals(acceptsFirst ? Verdict.pending("already_accepted") : REJECTED, second);
        assertEquals(acceptsFirst, isPaidInTheEnd());
    }

    @Test
    void aGatewayThatIsCutOffDoesNotCallItsVerdictTaken() {
        Ticket ticket = offeredAtBoth();
        var cut = consortium.network().isolate(List.of(one));
        assertEquals(Verdict.pending("unconfirmed"), answerTo(say(one, ticket, REJECTION)));
        assertEquals(Verdict.pending("unconfirmed"), answerTo(say(one, ticket, REJECTION)), "nor its repeat");

        assertEquals(ACCEPTED, answerTo(say(other, ticket, ACCEPTANCE)));
        cut.end();
        assertTrue(isPaidInTheEnd());
    }

    @Test
    void ofTwoVerdictsThatCrossOnlyTheOneThatCountsIsCalledTaken() {
        Ticket ticket = offeredAtBoth();
        List<Verdict> yes = say(one, ticket, ACCEPTANCE);
        List<Verdict> no = say(other, ticket, REJECTION);

        boolean isPaid = isPaidInTheEnd();

        assertEquals(isPaid ? ACCEPTED : Verdict.rejected("AC04", "rejected_by_payee"), answerTo(yes));
        assertEquals(isPaid ? new Verdict("ACSC", "", "paid_though_rejected") : REJECTED, answerTo(no));
    }

    @Test
    @KnownBug("the rejection was taken")
    void aVerdictThatWasTakenOutlivesARestartOfBothGateways() {
        Ticket ticket = offeredAtBoth();
        var lost = consortium.network().drop(sent -> sent.isTo(banks.payer));
        assertEquals(REJECTED, answerTo(say(one, ticket, REJECTION)));
        consortium.runFor(ofMillis(200));
        List.of(one, other).forEach(SimGateway::kill);
        lost.end();
        banks.restart(one);
        consortium.runFor(ofSeconds(5));

        var _ = answerTo(say(one, ticket, ACCEPTANCE));

        boolean isPaid = isPaidInTheEnd();
        ExpectedFailure.promise(() -> assertFalse(isPaid, "the rejection was taken"));
    }

    /// Nor is there an outcome to wait for.
    @Test
    void aTwinThatIsDownHoldsUpOneCallAndNoOther() {
        Ticket first = offeredAtBoth();
        Ticket second = banks.offered(6, banks.lastingOffer(6));
        other.kill();
        banks.payer.pause();
        assertEquals(ACCEPTED, answerTo(say(one, first, ACCEPTANCE)));

        List<Verdict> next = say(one, second, REJECTION);
        consortium.runFor(ofMillis(20));
        assertEquals(List.of(REJECTED), next);
    }
}
