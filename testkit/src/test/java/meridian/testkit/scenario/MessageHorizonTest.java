package meridian.testkit.scenario;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofSeconds;
import static meridian.testkit.ExpectedFailure.promise;
import static meridian.testkit.scenario.Correspondents.LONG;
import static meridian.testkit.scenario.Correspondents.offerOf;
import static meridian.testkit.simulation.OfferTraffic.PAYEE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import meridian.gateway.iso.Pacs002;
import meridian.gateway.iso.Verdict;
import meridian.gateway.letter.Ticket;
import meridian.gateway.store.CreditFloor;
import meridian.gateway.store.Spool;
import meridian.testkit.KnownBug;
import meridian.testkit.invariant.Agreement.Offer;
import meridian.testkit.invariant.Restitution.Part;
import meridian.testkit.simulation.BankSystems;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimGateway;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A payee whose store has forgotten its first credits, under the default horizon.
class MessageHorizonTest {
    private static final Verdict BEYOND = Verdict.pending("beyond_horizon");
    private static final int OTHER_PAYER = 2;

    private Correspondents banks = new Correspondents(5);
    private int days;
    private long fillers = 100;

    @Test
    void anOldCreditIsReturnedByItsPlaceAndIsNeverCalledUnknown() {
        String date = quoteOfToday();
        Pacs002.Entry old = pay(offerOf(10), 10);
        forget();

        assertEquals(BEYOND, giveBack("R", 4, ""));
        assertEquals(BEYOND, giveBack("R", 4, date));
        assertEquals(Verdict.PAID, giveBack("R", 4, date + quoteOfPlace(old)));
        assertEquals(Verdict.rejected("AM09", "above_original"), giveBack("S", 7, quoteOfPlace(old)));
        assertEquals(Verdict.PAID, giveBack("T", 6, quoteOfPlace(old)));
        assertEquals(List.of("ACSC 4", "ACSC 6", "pacs.004 4", "pacs.004 6"), banks.take(banks.payer));
    }

    @Test
    void aReturnThatWasPaidRepeatsItsAnswerAndStillCounts() {
        Pacs002.Entry old = pay(offerOf(10), 10);
        assertEquals(Verdict.PAID, giveBack("R", 4, ""));
        forget();

        assertEquals(Verdict.PAID, giveBack("R", 4, ""));
        assertEquals(Verdict.rejected("AM09", "above_original"), giveBack("S", 7, quoteOfPlace(old)));
    }

    @Test
    void onlyADateWithinTheHorizonProvesThatNothingWasCredited() {
        forget();

        assertEquals(BEYOND, giveBack("R", 4, ""));
        assertEquals(Verdict.rejected("NOOR", "not_credited"), giveBack("R", 4, quoteOfToday()));
    }

    @Test
    void aLaterCentUnderItsIdNeitherDrawsNorRejectsAnOldCreditsReturn() {
        String date = quoteOfToday();
        Pacs002.Entry old = pay(offerOf(10), 10);
        forget();
        var _ = pay(new Offer(OTHER_PAYER, offerOf(10).id()), 1);

        assertEquals(BEYOND, giveBack("R", 1, date));
        assertEquals(BEYOND, giveBack("S", 10, ""));
        assertEquals(Verdict.PAID, giveBack("S", 10, quoteOfPlace(old)));
        assertEquals(List.of("ACSC 10", "pacs.004 10"), banks.take(banks.payer));
    }

    @Test
    void theStatusOfAnOldCreditIsFinalOnlyByItsPlace() {
        String date = quoteOfToday();
        Pacs002.Entry old = pay(offerOf(10), 10);
        forget();

        assertEquals(BEYOND, statusAt(banks.payee, quoteOfId(old) + date));
        assertEquals(Verdict.PAID, statusAt(banks.payee, quoteOfPlace(old)));
    }

    @Test
    void neitherItsOwnResendNorAnotherBanksCopyWithItsDateIsPaid() {
        Offer first = offerOf(10);
        var copy = new Offer(OTHER_PAYER, first.id());
        String text = systems().pacs009(first, PAYEE, 10);
        String date = quoteOfToday().replace("Orgnl", "");
        Pacs002.Entry old = pay(first, 10);
        forget();
        systems().setHorizon(banks.payee, ofDays(1000));
        restart(banks.payee, true);

        assertEquals(old.height(), send(first, text).height());
        assertEquals(old.height(), pay(first, 10).height());
        String copied = systems().pacs009(copy, PAYEE, 10).replace("<DbtrAcct>", date + "<DbtrAcct>");
        assertEquals("DT01", send(copy, copied).verdict().code());
    }

    @Test
    void anOldTicketFindsItsCredit() {
        Ticket ticket = banks.offered(10);
        systems().judge(banks.payee, ticket, "");
        consortium().runFor(ofSeconds(2));
        forget();

        assertEquals(List.of(Verdict.PAID), outcomesOf(ticket));
    }

    @Test
    @KnownBug("but was: <[]>")
    void anOldTicketFindsItsRejection() {
        Ticket ticket = banks.offered(10);
        systems().judge(banks.payee, ticket, "AC04");
        consortium().runFor(ofSeconds(2));
        forget();

        List<String> codes = outcomesOf(ticket).stream().map(Verdict::code).toList();
        promise(() -> assertEquals(List.of("AC04"), codes));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCreditThatWasNeverAcknowledgedIsStillTold(boolean keepsCredits) {
        Ticket ticket = banks.offered(10);
        systems().judge(banks.payee, ticket, "");
        consortium().runFor(ofSeconds(2));
        forget();
        restart(banks.payee, keepsCredits);
        consortium().runFor(ofSeconds(40));

        assertTrue(banks.take(banks.payee).contains("ACSC 10"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aMessageThatNobodyHasTakenIsDeliveredAlthoughItsCreditIsForgotten(boolean keepsCredits) {
        String text = systems().pacs009(offerOf(10), PAYEE, 10);
        systems().resume(banks.payee);
        assertEquals(Verdict.PAID, send(offerOf(10), text).verdict());
        forget();
        banks.restart(banks.payer);
        restart(banks.payee, keepsCredits);
        consortium().runFor(Duration.ofSeconds(330));
        assertTrue(banks.take(banks.payee).contains("pacs.009 10"));

        assertEquals(Verdict.PAID, send(offerOf(10), text).verdict());
        consortium().runFor(ofSeconds(10));
        assertEquals(List.of(), banks.take(banks.payee));
    }

    /// As an earlier release did after seven days.
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aResendDeliversAMessageThatWasGivenUpAlthoughItsCreditIsForgotten(boolean keepsCredits) {
        String text = systems().pacs009(offerOf(10), PAYEE, 10);
        systems().resume(banks.payee);
        assertEquals(Verdict.PAID, send(offerOf(10), text).verdict());
        forget();
        for (SimGateway each : List.of(banks.payer, banks.payee)) {
            each.kill();
            for (Spool.Side side : Spool.Side.values()) each.spool().items(side).forEach(each.spool()::remove);
        }
        banks.restart(banks.payer);
        restart(banks.payee, keepsCredits);
        consortium().runFor(ofSeconds(30));
        assertFalse(banks.take(banks.payee).contains("pacs.009 10"));

        assertEquals(Verdict.PAID, send(offerOf(10), text).verdict());
        consortium().runFor(ofSeconds(10));
        assertEquals(List.of("pacs.009 10"), banks.take(banks.payee));
    }

    @Test
    void aNewGatewayReadsOnlyFromTheHorizonAndALongerOneKeepsAll() {
        SimGateway keeping = consortium().bank(PAYEE).addSpare();
        systems().setHorizon(keeping, ofDays(1000));
        systems().resume(keeping);
        Pacs002.Entry old = pay(offerOf(10), 10);
        forget();
        Pacs002.Entry recent = pay(offerOf(11), 11);
        SimGateway fresh = consortium().bank(PAYEE).addSpare();
        fresh.setClockError(ofDays(days));
        systems().resume(fresh);
        consortium().runFor(ofSeconds(5));

        assertEquals(CreditFloor.NONE, keeping.spool().floor());
        assertTrue(fresh.spool().floor().hides(old.height()));
        assertEquals(Verdict.PAID, statusAt(keeping, quoteOfId(old)));
        assertEquals(Verdict.PAID, statusAt(fresh, quoteOfId(recent)));
        assertEquals(Verdict.PAID, statusAt(fresh, quoteOfPlace(old)));
    }

    @Test
    void aCreditIsKeptForAllOfTheHorizonAndTheStoreStopsGrowing() {
        var credited = new ArrayList<Long>();
        for (int step = 0; step < 24; step++) {
            pass(20);
            credited.add(pay(offerOf(step + 1), step + 1).height());
            CreditFloor floor = banks.payee.spool().floor();
            assertFalse(floor.hides(credited.get(Math.max(0, step - 5))));
            // Each step has two credits, each with its parties.
            assertTrue(banks.payee.spool().rowsOfCredits() <= 4 * 9);
        }
    }

    @Test
    void oneClockThatIsAheadTrimsNothing() {
        var _ = pay(offerOf(10), 10);
        pass(60);
        banks.payee.setClockError(ofDays(1000));
        consortium().runFor(ofSeconds(5));
        assertEquals(CreditFloor.NONE, banks.payee.spool().floor());

        banks.payee.setClockError(ofDays(days));
        consortium().nodes().forEach(node -> node.setClockError(ofDays(1000)));
        consortium()
                .await(
                        "the jump",
                        () -> ledgerMs()
                                > banks.payee.loop("test").wallMillis()
                                        + ofDays(900).toMillis());
        consortium().runFor(ofSeconds(5));
        assertEquals(CreditFloor.NONE, banks.payee.spool().floor());
    }

    @Test
    void nothingIsTrimmedBeforeVersion5() {
        banks = new Correspondents(4);
        var _ = pay(offerOf(10), 10);
        for (int i = 0; i < 4; i++) pass(101);

        assertEquals(CreditFloor.NONE, banks.payee.spool().floor());
        assertEquals(Verdict.PAID, giveBack("R", 4, ""));
    }

    private void forget() {
        long height = pay(offerOf(++fillers), 1).height();
        pass(51);
        pass(101);
        assertTrue(banks.payee.spool().floor().hides(height));
    }

    /// The payee is credited once at their end.
    private void pass(int more) {
        days += more;
        long targetMs = ledgerMs() + ofDays(more).toMillis();
        consortium().hosts().forEach(host -> host.setClockError(ofDays(days)));
        consortium().await("the new day", () -> ledgerMs() >= targetMs);
        consortium().runFor(ofSeconds(10));
        var _ = pay(offerOf(++fillers), 1);
        consortium().runFor(ofSeconds(1));
    }

    /// It asks twice, since the first question only starts the search.
    private List<Verdict> outcomesOf(Ticket ticket) {
        var heard = new ArrayList<Verdict>();
        for (int i = 0; i < 2; i++) {
            systems().ask(banks.payee, ticket, fate -> heard.add(fate.verdict()));
            consortium().runFor(ofSeconds(3));
        }
        return heard;
    }

    private void restart(SimGateway gateway, boolean keepsCredits) {
        gateway.spool().keepsCredits(keepsCredits);
        banks.restart(gateway);
    }

    private Pacs002.Entry pay(Offer offer, long amount) {
        systems().resume(banks.payee);
        Pacs002.Entry entry = send(offer, systems().pacs009(offer, PAYEE, amount));
        assertEquals(Verdict.PAID, entry.verdict());
        return entry;
    }

    private Pacs002.Entry send(Offer offer, String text) {
        return banks.await(
                then -> systems().send(consortium().bank(offer.payer()).gateway(), offer, text, LONG, then));
    }

    private Verdict giveBack(String name, long amount, String quote) {
        return banks.await(then -> {
            var _ = systems().giveBack(banks.payee, new Part(PAYEE, offerOf(10), name, amount), quote, LONG, then);
        });
    }

    private Verdict statusAt(SimGateway gateway, String quote) {
        return banks.await(then -> systems().askStatus(gateway, quote, Duration.ofSeconds(5), then));
    }

    private String quoteOfToday() {
        return "<OrgnlIntrBkSttlmDt>%.10s</OrgnlIntrBkSttlmDt>".formatted(Instant.ofEpochMilli(ledgerMs()));
    }

    private String quoteOfId(Pacs002.Entry paid) {
        return "<OrgnlUETR>%s</OrgnlUETR><InstdAgt><FinInstnId><Othr><Id>bank:%s</Id></Othr></FinInstnId></InstdAgt>"
                .formatted(paid.id(), consortium().roster().nameOfBank(0));
    }

    private static String quoteOfPlace(Pacs002.Entry paid) {
        return "<OrgnlClrSysRef>%d/%d</OrgnlClrSysRef>".formatted(paid.height(), paid.index());
    }

    private long ledgerMs() {
        return consortium().chain().commitAt(consortium().height()).timeMillis();
    }

    private Consortium consortium() {
        return banks.consortium;
    }

    private BankSystems systems() {
        return banks.systems;
    }
}
