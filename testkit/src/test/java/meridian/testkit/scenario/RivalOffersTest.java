package meridian.testkit.scenario;

import static java.time.Duration.ofSeconds;
import static meridian.testkit.simulation.OfferTraffic.PAYEE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import meridian.gateway.inbox.Delivery;
import meridian.gateway.iso.Verdict;
import meridian.gateway.letter.Ticket;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.Message;
import meridian.testkit.ExpectedFailure;
import meridian.testkit.KnownBug;
import meridian.testkit.invariant.Agreement.Offer;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimGateway;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Two banks offer one payment. The first must hold the second back only while it may itself be paid.
class RivalOffersTest {
    private static final int RIVAL = 2;
    private static final Pattern STAMP = Pattern.compile("(?<=<CreDtTm>)[^<]+");

    private Correspondents banks = new Correspondents();
    private Consortium consortium = banks.consortium;
    private final Offer second = Correspondents.offerOf(5);
    private final Offer first = new Offer(RIVAL, second.id());

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneThatWasDeclinedHoldsNothingBackAtAGatewayThatNeverHadIt(boolean isBetweenBanks) {
        long tooMuch = 1L << 50;
        banks.systems.resume(banks.payee);
        List<Verdict> heard = offerFirst(
                isBetweenBanks
                        ? banks.systems.pacs009(first, PAYEE, tooMuch)
                        : banks.systems.pacs008(first, PAYEE, tooMuch));
        if (!isBetweenBanks) banks.systems.judge(banks.payee, shownAt(banks.payee), "");
        consortium.runFor(ofSeconds(2));
        assertEquals("AM04", heard.getFirst().code());

        SimGateway spare = consortium.bank(PAYEE).addSpare();
        banks.systems.resume(spare);
        consortium.runFor(ofSeconds(4));
        banks.systems.judge(spare, banks.offered(5), "");

        assertSecondIsPaid();
    }

    @Test
    @KnownBug("the declined offer still holds it back")
    void norIfEveryGatewayHasMissedItsEnd() {
        boolean isPaid = isPaidAfterAnEndThatAllHaveMissed(4);
        ExpectedFailure.promise(() -> assertTrue(isPaid, "the declined offer still holds it back"));
    }

    @Test
    void underVersionFiveItDoesNot() {
        assertTrue(isPaidAfterAnEndThatAllHaveMissed(5));
    }

    private boolean isPaidAfterAnEndThatAllHaveMissed(int rules) {
        banks = new Correspondents(rules);
        consortium = banks.consortium;
        banks.systems.resume(banks.payee);
        List<Verdict> heard = offerFirst(banks.systems.pacs008(first, PAYEE, 1L << 50));
        var transfers = new ArrayList<Message>();
        consortium.network().tap((_, message) -> {
            if (message instanceof ClientMessage.Submit(var batch)
                    && batch.header().bank() == RIVAL) transfers.add(message);
        });
        banks.systems.judge(banks.payee, shownAt(banks.payee), "");
        consortium.await("the first one's transfer", () -> !transfers.isEmpty());
        banks.payee.kill();
        consortium.runFor(ofSeconds(10));
        assertEquals("AM04", heard.getFirst().code());

        banks.payee.start();
        banks.systems.resume(banks.payee);
        consortium.runFor(ofSeconds(5));
        banks.systems.judge(banks.payee, banks.offered(5), "");
        consortium.runFor(ofSeconds(10));

        return banks.systems.agreement().isPaid(second);
    }

    /// Two gateways can get the offers in opposite orders, and each show the one that the other holds back.
    @Test
    void oneThatHasNoVerdictDoesNotHoldAnAcceptedOneBack() {
        Ticket ticket = banks.offered(5);
        banks.payer.pause();
        banks.payee.kill();
        banks.payee.start();
        banks.systems.resume(banks.payee);
        var _ = offerFirst(banks.systems.pacs008(first, PAYEE, 5));
        assertEquals(RIVAL, shownAt(banks.payee).payer());
        banks.payer.resume();
        consortium.runFor(ofSeconds(1));

        banks.systems.judge(banks.payee, ticket, "");

        assertSecondIsPaid();
    }

    /// With a later deadline than the second's.
    private List<Verdict> offerFirst(String xml) {
        var heard = new ArrayList<Verdict>();
        String ahead = STAMP.matcher(xml)
                .replaceFirst(
                        stamp -> Instant.parse(stamp.group()).plusSeconds(50).toString());
        banks.systems.send(
                consortium.bank(RIVAL).gateway(), first, ahead, Correspondents.LONG, each -> heard.add(each.verdict()));
        consortium.runFor(ofSeconds(2));
        return heard;
    }

    private Ticket shownAt(SimGateway gateway) {
        return ((Delivery.Offered) banks.peek(gateway).messages().getFirst()).ticket();
    }

    private void assertSecondIsPaid() {
        consortium
                .within(ofSeconds(2))
                .await("the payment", () -> banks.systems.agreement().isPaid(second));
    }
}
