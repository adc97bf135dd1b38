package meridian.testkit.scenario;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import meridian.gateway.inbox.Delivery;
import meridian.gateway.inbox.Tray;
import meridian.gateway.iso.Pacs002;
import meridian.gateway.iso.Verdict;
import meridian.gateway.letter.Ticket;
import meridian.gateway.store.Fate;
import meridian.protocol.crypto.Hash;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.PostMessage;
import meridian.protocol.roster.Role;
import meridian.testkit.invariant.Agreement.Offer;
import meridian.testkit.simulation.BankSystems;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.OfferTraffic;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.machine.Dice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A payment by message, through the loss of gateways and an outage. Every status is checked against the other bank's
/// and
/// the ledger as it is heard.
class AskThenPayTest {
    private static final int PAYEE = OfferTraffic.PAYEE;
    private static final Duration LONG = Duration.ofSeconds(25);

    private final Consortium consortium = found(1);
    private final BankSystems systems = new BankSystems(consortium, consortium.newDice());
    private final SimGateway payer = consortium.bank(0).gateway();
    private final SimGateway payee = consortium.bank(PAYEE).gateway();
    private final Offer offer = new Offer(0, consortium.bank(0).newId());
    private final String message = systems.pacs008(offer, PAYEE, 5);

    private static Consortium found(long seed) {
        return Simulation.withSeed(seed)
                .cores(4)
                .standbys(2)
                .watchers(0)
                .banks(6)
                .start();
    }

    private <T> T await(Consumer<Consumer<T>> call) {
        var results = new ArrayList<T>();
        call.accept(results::add);
        consortium.await("an answer", () -> !results.isEmpty());
        return results.getFirst();
    }

    private Verdict sendAndWait(SimGateway at, Offer which, String xml) {
        return this.<Pacs002.Entry>await(then -> systems.send(at, which, xml, LONG, then))
                .verdict();
    }

    private <T extends Delivery> T next(SimGateway at, Class<T> kind) {
        while (true) {
            Tray.Page page = await(then -> systems.poll(at, 0, LONG, then));
            assertFalse(page.messages().isEmpty());
            for (Delivery each : page.messages()) {
                if (kind.isInstance(each)) return kind.cast(each);
            }
        }
    }

    private Ticket offered() {
        systems.send(payer, offer, message, Duration.ofMillis(1), _ -> {});
        return next(payee, Delivery.Offered.class).ticket();
    }

    @Test
    void anAcceptedOfferIsPaidThoughItsCallerHasLeft() {
        systems.judge(payee, offered(), "");

        assertEquals(Verdict.PAID, next(payee, Delivery.Ended.class).fate().verdict());
        assertEquals(Verdict.PAID, sendAndWait(payer, offer, message));
    }

    @Test
    void bothBanksGetThePayeesReasonFromTheLedgerBeforeTheDeadline() {
        Duration start = consortium.now();
        systems.judge(payee, offered(), "AC04");
        Verdict atPayee = next(payee, Delivery.Ended.class).fate().verdict();
        assertTrue(consortium.now().minus(start).toSeconds() < 2);
        payer.wipe();
        payee.wipe();
        payer.start();

        assertEquals(Verdict.rejected("AC04", "rejected_by_payee"), atPayee);
        assertEquals(atPayee, sendAndWait(payer, offer, message));
    }

    @ParameterizedTest
    @ValueSource(ints = {-30, 30})
    void silenceEndsByTheLedgersClockWhateverTheGatewaysSays(int errorSeconds) {
        payer.setClockError(Duration.ofSeconds(errorSeconds));
        Duration start = consortium.now();

        assertEquals(Verdict.rejected("AB05", "payee_silent"), sendAndWait(payer, offer, message));
        assertEquals(7_000, (double) consortium.now().minus(start).toMillis(), 2_000);
    }

    @Test
    void aPayeeThatLosesItsGatewayAfterAcceptingLearnsOfTheCreditFromAnother() {
        Ticket ticket = offered();
        systems.judge(payee, ticket, "");
        consortium.await("the transfer", () -> systems.agreement().isPaid(offer));
        payee.wipe();
        payer.wipe();

        Fate told =
                next(consortium.bank(PAYEE).addSpare(), Delivery.Ended.class).fate();
        assertEquals(List.of(ticket.ref(), Verdict.PAID), List.of(told.ref(), told.verdict()));
    }

    @Test
    void aPaymentThatGatewaysWithTwoSecretsOfferIsPaidByEitherTicket() {
        SimGateway payerSpare = consortium.bank(0).addSpare();
        SimGateway payeeSpare = consortium.bank(PAYEE).addSpare();
        systems.giveOwnSecret(payerSpare, new Hash(1, 2, 3, 4));
        Ticket first = offered();
        payer.kill();
        payee.kill();
        consortium.runFor(Duration.ofMillis(100));
        systems.send(payerSpare, offer, message, LONG, _ -> {});
        Ticket second = next(payeeSpare, Delivery.Offered.class).ticket();
        systems.judge(payeeSpare, second, "");

        Fate paid = next(payeeSpare, Delivery.Ended.class).fate();
        Fate copy = await(then -> systems.ask(payeeSpare, first, then));
        assertEquals(List.of(first.ref(), Verdict.PAID), List.of(paid.ref(), paid.verdict()));
        assertEquals(paid, copy);
        payer.start();
        assertEquals(Verdict.PAID, sendAndWait(payer, offer, message));
    }

    @Test
    void aPaymentHasOneRefWhateverThePayersSecret() {
        SimGateway spare = consortium.bank(0).addSpare();
        systems.giveOwnSecret(spare, new Hash(1, 2, 3, 4));
        Ticket first = offered();
        payer.kill();
        payee.wipe();
        payee.start();
        consortium.runFor(Duration.ofMillis(100));
        systems.send(spare, offer, message, LONG, _ -> {});
        Ticket second = next(payee, Delivery.Offered.class).ticket();

        assertEquals(first.ref(), second.ref());
    }

    @Test
    void anOfferSurvivesTheLossOfBothWritersBeforeItsVerdict() {
        SimGateway payerSpare = consortium.bank(0).addSpare();
        SimGateway payeeSpare = consortium.bank(PAYEE).addSpare();
        Ticket ticket = offered();
        payer.kill();
        payee.kill();
        systems.judge(payeeSpare, ticket, "");

        assertEquals(Verdict.PAID, sendAndWait(payerSpare, offer, message));
    }

    private Ticket overdue() {
        Ticket ticket = offered();
        payer.wipe();
        systems.judge(payee, ticket, "");
        consortium.runFor(Duration.ofSeconds(9));
        systems.ask(payee, ticket, _ -> {});
        consortium.runFor(Duration.ofMillis(100));
        return ticket;
    }

    @Test
    void thePayeeHearsNoRejectionOfWhatACopyWithANewStampPays() {
        Ticket first = overdue();
        payee.wipe();
        payee.start();
        payer.start();
        consortium.awaitService();
        String restamped = systems.pacs008(offer, PAYEE, 5);
        systems.send(payer, offer, restamped, LONG, _ -> {});
        systems.judge(payee, next(payee, Delivery.Offered.class).ticket(), "");

        assertEquals(Verdict.PAID, sendAndWait(payer, offer, restamped));
        assertEquals(Verdict.PAID, outcomeOf(first));
    }

    @Test
    void aVerdictHoldsForACopyThatComesAfterTheDeadline() {
        var _ = overdue();
        payer.start();
        consortium.awaitService();
        Verdict atPayer = sendAndWait(payer, offer, systems.pacs008(offer, PAYEE, 5));

        assertEquals(Verdict.PAID, atPayer);
        assertEquals(atPayer, next(payee, Delivery.Ended.class).fate().verdict());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPayerThatHasForgottenAnOfferCancelsItWhenThePayeeAsks(boolean isPayeeLostToo) {
        Ticket ticket = overdue();
        if (isPayeeLostToo) {
            payee.wipe();
            payee.start();
        }
        payer.start();
        consortium.awaitService();
        systems.poll(payer, 0, Duration.ZERO, _ -> {});
        Verdict atPayee = isPayeeLostToo
                ? outcomeOf(ticket)
                : next(payee, Delivery.Ended.class).fate().verdict();

        assertEquals(Verdict.rejected("TM01", "not_paid_in_time"), atPayee);
        assertEquals(atPayee, sendAndWait(payer, offer, systems.pacs008(offer, PAYEE, 5)));
    }

    @Test
    void nobodyCanHaveAnIdCancelledEarlyOrThatWasNotOfferedToIt() {
        Ticket real = offered();
        payer.wipe();
        payee.wipe();
        payer.start();
        payee.start();
        consortium.awaitService();
        systems.poll(payer, 0, Duration.ZERO, _ -> {});
        var early = new Ticket(0, real.id(), real.ref(), 1, real.seal(), real.voucher());
        var other =
                new Ticket(0, consortium.bank(0).newId(), real.ref(), real.deadlineMs(), real.seal(), real.voucher());
        consortium.runFor(Duration.ofSeconds(12));
        for (Ticket forged : List.of(early, early, other, other)) {
            systems.ask(payee, forged, _ -> {});
            systems.ask(consortium.bank(2).gateway(), real, _ -> {});
            consortium.runFor(Duration.ofSeconds(3));
            assertNull(consortium.checker().banks().placementOf(0, forged.id()));
        }

        assertTrue(outcomeOf(real).isRejection());
    }

    @Test
    void aVerdictByUetrThatMayMeanAnOverdueOfferAcceptsNoOther() {
        var _ = overdue();
        SimGateway other = consortium.bank(2).gateway();
        var twin = new Offer(2, offer.id());
        String copy = systems.pacs008(twin, PAYEE, 5);
        systems.send(other, twin, copy, LONG, _ -> {});
        Ticket second = next(payee, Delivery.Offered.class).ticket();
        String byUetr = "<FIToFIPmtStsRpt>" + accepting("OrgnlUETR", offer.id().toString()) + "</FIToFIPmtStsRpt>";
        List<Pacs002.Entry> said = await(then -> systems.judge(payee, byUetr, then));
        assertEquals(Verdict.pending("ambiguous_payment"), said.getFirst().verdict());
        systems.judge(payee, second, "");

        assertEquals(Verdict.PAID, sendAndWait(other, twin, copy));
        payer.start();
        consortium.awaitService();
        assertTrue(sendAndWait(payer, offer, systems.pacs008(offer, PAYEE, 5)).isRejection());
    }

    private Verdict outcomeOf(Ticket ticket) {
        var fates = new ArrayList<Fate>();
        for (int second = 0; fates.isEmpty() && second < LONG.toSeconds(); second++) {
            systems.ask(payee, ticket, fates::add);
            consortium.runFor(Duration.ofSeconds(1));
        }
        return fates.getFirst().verdict();
    }

    @Test
    void aVerdictIsTakenOnceWhileAnotherInItsMessageWaitsForItsOffer() {
        var strangers = new Offer(2, consortium.bank(2).newId());
        String named = "<TxId>T</TxId><UETR>";
        systems.poll(payee, 0, Duration.ofMillis(1), _ -> {});
        consortium.runFor(Duration.ofSeconds(3));
        systems.send(payer, offer, message.replace("<UETR>", named), LONG, _ -> {});
        var _ = next(payee, Delivery.Offered.class);
        String verdicts = rejecting("OrgnlTxId", "T") + rejecting("OrgnlMsgId", "unknown");
        var statuses = new ArrayList<Pacs002.Entry>();
        systems.judge(payee, "<FIToFIPmtStsRpt>" + verdicts + "</FIToFIPmtStsRpt>", statuses::addAll);
        assertEquals("MS03", next(payee, Delivery.Ended.class).fate().verdict().code());

        SimGateway stranger = consortium.bank(2).gateway();
        String namesake = systems.pacs008(strangers, PAYEE, 6).replace("<UETR>", named);
        systems.send(stranger, strangers, namesake, LONG, _ -> {});
        var _ = next(payee, Delivery.Offered.class);
        assertTrue(statuses.isEmpty(), "the verdicts still wait");

        assertEquals(Verdict.rejected("AB05", "payee_silent"), sendAndWait(stranger, strangers, namesake));
        assertEquals(offer.id(), statuses.getFirst().id());
    }

    /// As when the system posts its verdict to both gateways, and only the other had the offer.
    @Test
    void aVerdictByTxIdAloneEndsNoOfferThatIsHandedOutAfterIt() {
        systems.poll(payee, 0, Duration.ofMillis(1), _ -> {});
        consortium.runFor(Duration.ofSeconds(3));
        String namesake = systems.pacs008(offer, PAYEE, 6).replace("<UETR>", "<TxId>T</TxId><UETR>");

        systems.judge(payee, "<FIToFIPmtStsRpt>" + rejecting("OrgnlTxId", "T") + "</FIToFIPmtStsRpt>", _ -> {});
        systems.send(payer, offer, namesake, LONG, _ -> {});
        var _ = next(payee, Delivery.Offered.class);

        assertEquals(Verdict.rejected("AB05", "payee_silent"), sendAndWait(payer, offer, namesake));
    }

    /// Unlike an acceptance, it is taken without a `ref`.
    private static String rejecting(String identifier, String name) {
        return accepting(identifier, name).replace("ACCP", "RJCT");
    }

    private static String accepting(String identifier, String name) {
        return "<TxInfAndSts><%1$s>%2$s</%1$s><TxSts>ACCP</TxSts></TxInfAndSts>".formatted(identifier, name);
    }

    @Test
    void inAnOutageAcrossTheDeadlineNeitherBankHearsAnythingUntilTheLedgerIsBack() {
        Ticket ticket = offered();
        consortium.members().forEach(SimNode::pause);
        systems.judge(payee, ticket, "");
        assertEquals(
                List.of(),
                this.<Tray.Page>await(then -> systems.poll(payee, 0, Duration.ofSeconds(10), then))
                        .messages());
        assertEquals(
                "PDNG",
                this.<Pacs002.Entry>await(then -> systems.send(payer, offer, message, Duration.ofSeconds(1), then))
                        .verdict()
                        .status());
        consortium.members().forEach(SimNode::resume);

        String atPayee = next(payee, Delivery.Ended.class).fate().verdict().status();
        consortium.awaitService();
        assertEquals(atPayee, sendAndWait(payer, offer, message).status());
    }

    /// Each of the payee's gateways hears of one offer only. The first bank's transfer is held up on its way.
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ofTwoBanksThatOfferOnePaymentToTwoGatewaysOnePays(boolean isWriterLost) {
        SimGateway spare = consortium.bank(PAYEE).addSpare();
        SimGateway other = consortium.bank(2).gateway();
        var twin = new Offer(2, offer.id());
        String copy = systems.pacs008(twin, PAYEE, 5);
        var _ = consortium
                .network()
                .drop(envelope -> envelope.message() instanceof PostMessage.Carry carry
                        && envelope.isTo(carry.bank() == 0 ? spare : payee));
        Ticket first = offered();
        var slow = consortium
                .network()
                .hold(envelope -> envelope.isFrom(payer) && envelope.carries(ClientMessage.Submit.class));
        systems.judge(payee, first, "");
        systems.send(other, twin, copy, LONG, _ -> {});
        Ticket second = next(spare, Delivery.Offered.class).ticket();
        if (isWriterLost) payee.wipe();
        systems.judge(spare, second, "");
        consortium.runFor(Duration.ofMillis(1500));
        slow.end();

        // A reservation keeps the first one's place. Without one, the transfer that is ordered first pays.
        assertEquals(
                consortium.chain().membership().hasFifthRules()
                        ? List.of(Verdict.rejected("AM05", "already_credited"), Verdict.PAID)
                        : List.of(Verdict.PAID, Verdict.rejected("AM05", "rejected_by_payee")),
                List.of(sendAndWait(payer, offer, message), sendAndWait(other, twin, copy)));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void banksAgreeWhileGatewaysAreLostAndARelayLies(long seed) {
        Consortium run = found(seed);
        Dice dice = run.newDice();
        var traffic = new OfferTraffic(run, dice.fork());
        var _ = run.bank(0).addSpare();
        var _ = traffic.makeLie(run.nodes(Role.STANDBY).getFirst());
        for (int loss = 0; loss < 6; loss++) {
            run.runFor(dice.millis(500, 5000));
            SimGateway lost = dice.pick(run.bank(dice.nextInt(3)).gateways());
            lost.wipe();
            run.runFor(dice.millis(10, 1500));
            lost.start();
        }

        assertTrue(traffic.finish() > 10);
        assertTrue(traffic.returned() > 0);
    }
}
