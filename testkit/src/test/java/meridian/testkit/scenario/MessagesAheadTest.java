package meridian.testkit.scenario;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import meridian.gateway.inbox.Delivery;
import meridian.gateway.inbox.Tray;
import meridian.gateway.iso.Verdict;
import meridian.gateway.letter.Ticket;
import meridian.gateway.store.Fate;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.Question;
import meridian.testkit.invariant.Agreement.Offer;
import meridian.testkit.simulation.BankSystems;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.OfferTraffic;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Payments by message while ledger time is wrong, and the banks' clocks are right.
class MessagesAheadTest {
    private static final int PAYEE = OfferTraffic.PAYEE;
    private static final Duration LONG = ofSeconds(25);

    private final Consortium consortium =
            Simulation.withSeed(1).cores(4).standbys(2).watchers(0).banks(6).start();
    private final BankSystems systems = new BankSystems(consortium, consortium.newDice());
    private final SimGateway payer = consortium.bank(0).gateway();
    private final SimGateway payee = consortium.bank(PAYEE).gateway();
    private final Offer offer = new Offer(0, consortium.bank(0).newId());
    private final ArrayList<Verdict> heard = new ArrayList<>();
    private UnaryOperator<String> stamped = xml -> xml;

    @ParameterizedTest
    @CsvSource({"1, true", "1, false", "8760, true", "8760, false"})
    void aPacs008IsPaid(int hours, boolean standsStill) {
        putAhead(hours, standsStill);
        send(systems.pacs008(offer, PAYEE, 5));
        systems.judge(payee, offered(), "");

        assertEquals(Verdict.PAID, answer());
    }

    @ParameterizedTest
    @CsvSource({"1, true", "8760, false"})
    void aPacs009IsPaid(int hours, boolean standsStill) {
        putAhead(hours, standsStill);
        systems.resume(payee);
        send(systems.pacs009(offer, PAYEE, 5));

        assertEquals(Verdict.PAID, answer());
    }

    @ParameterizedTest
    @CsvSource({"1, true", "8760, false", "-1, false"})
    void aSilentPayeeHasSevenSeconds(int hours, boolean standsStill) {
        putAhead(hours, standsStill);
        Duration start = consortium.now();
        send(systems.pacs008(offer, PAYEE, 5));

        assertEquals(Verdict.rejected("AB05", "payee_silent"), answer());
        assertEquals(7_000, (double) consortium.now().minus(start).toMillis(), 1_500);
    }

    @ParameterizedTest
    @CsvSource({"1, true", "8760, false", "-1, false"})
    void aPacs009IsProlongedWhileItsPayeeReadsItsFeed(int hours, boolean standsStill) {
        putAhead(hours, standsStill);
        var reading = consortium
                .network()
                .drop(envelope -> envelope.isFrom(payee)
                        && envelope.message() instanceof ClientMessage.Query query
                        && query.question() instanceof Question.Feed);
        consortium.after(ofSeconds(20), reading::end);
        systems.resume(payee);
        send(systems.pacs009(offer, PAYEE, 5));

        assertEquals(Verdict.PAID, answer());
    }

    @Test
    void aMessageThatIsLateIsRejectedThoughLedgerTimeIsBehind() {
        putAhead(-1, false);
        systems.resume(payee);
        consortium.runFor(ofSeconds(10));
        send(systems.pacs009(offer, PAYEE, 5));

        assertEquals(Verdict.rejected("TM01", "too_late_to_ask"), answer());
    }

    @Test
    void anOfferThatWasLostWithItsGatewayEndsThoughTimeStandsStill() {
        putAhead(1, true);
        send(systems.pacs008(offer, PAYEE, 5));
        Ticket ticket = offered();
        payer.kill();
        payer.start();
        systems.resume(payer);

        var fates = new ArrayList<Fate>();
        for (int i = 0; i < 20 && fates.isEmpty(); i++) {
            systems.ask(payee, ticket, fates::add);
            consortium.runFor(ofSeconds(1));
        }
        assertEquals(
                Verdict.rejected("TM01", "not_paid_in_time"), fates.getFirst().verdict());
    }

    /// The ledger cannot go back, so to put it behind, the banks go forward.
    private void putAhead(int hours, boolean standsStill) {
        consortium.runFor(ofSeconds(1));
        Instant before = Instant.ofEpochMilli(
                consortium.chain().commitAt(consortium.height()).timeMillis());
        if (hours > 0) consortium.nodes().forEach(node -> node.setClockError(ofHours(hours)));
        else List.of(payer, payee).forEach(each -> each.setClockError(ofHours(-hours)));
        consortium.runFor(ofSeconds(1));
        if (standsStill) consortium.nodes().forEach(node -> node.setClockError(Duration.ZERO));
        consortium.runFor(ofSeconds(2));
        Instant now = before.plusSeconds(3).plus(ofHours(Math.max(0, -hours)));
        stamped = xml -> xml.replaceFirst("<CreDtTm>[^<]*", "<CreDtTm>" + now);
    }

    private void send(String xml) {
        systems.send(payer, offer, stamped.apply(xml), LONG, entry -> heard.add(entry.verdict()));
    }

    private Verdict answer() {
        consortium.await("an answer", () -> !heard.isEmpty());
        return heard.getFirst();
    }

    private Ticket offered() {
        var pages = new ArrayList<Tray.Page>();
        systems.poll(payee, 0, ofSeconds(5), pages::add);
        consortium.await("a page", () -> !pages.isEmpty());
        assertEquals(1, pages.getFirst().messages().size(), () -> "no offer came, and the payer heard " + heard);
        return ((Delivery.Offered) pages.getFirst().messages().getFirst()).ticket();
    }
}
