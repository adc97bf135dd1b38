package meridian.testkit.scenario;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;
import meridian.gateway.inbox.Delivery;
import meridian.gateway.inbox.Tray;
import meridian.gateway.iso.Kind;
import meridian.gateway.iso.Pacs002;
import meridian.gateway.iso.Verdict;
import meridian.gateway.letter.Reach;
import meridian.protocol.act.Change;
import meridian.protocol.chain.Batch;
import meridian.protocol.crypto.Hash;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.PostMessage;
import meridian.protocol.message.Question;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.testkit.invariant.Agreement.Offer;
import meridian.testkit.invariant.Restitution.Part;
import meridian.testkit.simulation.BankSystems;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.OfferTraffic;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.network.Envelope;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Returns and recalls through the loss of gateways. Every status is checked against the ledger as it is heard.
class ReturnsTest {
    private static final int PAYEE = OfferTraffic.PAYEE;
    private static final Duration LONG = Duration.ofSeconds(25);
    private static final Verdict TOO_MUCH = Verdict.rejected("AM09", "above_original");

    private Consortium consortium;
    private BankSystems systems;
    private SimGateway payer;
    private SimGateway payee;
    private SimGateway spare;

    ReturnsTest() {
        found(Simulation.withSeed(1));
    }

    private void found(Simulation ledger) {
        consortium = ledger.cores(4).standbys(2).watchers(0).banks(6).start();
        systems = new BankSystems(consortium, consortium.newDice());
        payer = consortium.bank(0).gateway();
        payee = consortium.bank(PAYEE).gateway();
        spare = consortium.bank(PAYEE).addSpare();
    }

    private <T> T await(Consumer<Consumer<T>> call) {
        var results = new ArrayList<T>();
        call.accept(results::add);
        consortium.await("an answer", () -> !results.isEmpty());
        return results.getFirst();
    }

    /// The payee has other money too, so that no lack of funds stops a return.
    private Offer paidTen() {
        var _ = paid(50);
        return paid(10);
    }

    private Offer paid(long amount) {
        var offer = new Offer(0, consortium.bank(0).newId());
        for (SimGateway each : List.of(payee, spare)) systems.poll(each, 0, Duration.ZERO, _ -> {});
        String message = systems.pacs009(offer, PAYEE, amount);
        assertEquals(
                Verdict.PAID,
                this.<Pacs002.Entry>await(then -> systems.send(payer, offer, message, LONG, then))
                        .verdict());
        return offer;
    }

    private void send(SimGateway at, Part part, Consumer<Verdict> then) {
        var _ = systems.giveBack(at, part, LONG, then);
    }

    private Verdict giveBack(SimGateway at, Part part) {
        return await(then -> send(at, part, then));
    }

    private List<Kind> toldAt(SimGateway gateway) {
        Tray.Page page = await(then -> systems.poll(gateway, 0, Duration.ZERO, then));
        systems.poll(gateway, page.ack(), Duration.ZERO, _ -> {});
        return page.messages().stream()
                .flatMap(each -> each instanceof Delivery.Told told ? Stream.of(told.kind()) : Stream.of())
                .toList();
    }

    private void wipe(SimGateway gateway) {
        gateway.wipe();
        gateway.start();
        consortium.runFor(Duration.ofSeconds(1));
        systems.poll(gateway, 0, Duration.ZERO, _ -> {});
        consortium.runFor(Duration.ofSeconds(5));
    }

    @Test
    void ofPartsThatRaceAtTwoGatewaysAsManyArePaidAsFit() {
        Offer original = paidTen();
        var verdicts = new ArrayList<Verdict>();
        for (int i = 0; i < 3; i++) {
            send(payee, new Part(PAYEE, original, "R" + i, 4), verdicts::add);
            send(spare, new Part(PAYEE, original, "R" + (2 - i), 4), verdicts::add);
        }
        consortium.await("six answers", () -> verdicts.size() == 6);

        assertEquals(
                List.of(4, 2),
                List.of(Collections.frequency(verdicts, Verdict.PAID), Collections.frequency(verdicts, TOO_MUCH)));
    }

    @Test
    void aResendThatDoesNotWaitHearsTheFinalStatusAtEitherGateway() {
        Offer original = paidTen();
        for (SimGateway at : List.of(payee, spare)) {
            var verdicts = new ArrayList<Verdict>();
            for (Part part : List.of(new Part(PAYEE, original, "R1", 6), new Part(PAYEE, original, "R2", 6))) {
                for (int round = 0; round < 2; round++) {
                    var _ = systems.giveBack(at, part, Duration.ZERO, verdicts::add);
                    consortium.runFor(Duration.ofSeconds(3));
                }
            }
            Verdict underWay = Verdict.pending("under_way");
            assertEquals(List.of(underWay, Verdict.PAID, underWay, TOO_MUCH), verdicts);
        }
    }

    @Test
    void aGatewayThatIsBehindDoesNotCallAPaymentUnknown() {
        var _ = paid(50);
        consortium.runFor(Duration.ofSeconds(1));
        var deafness = consortium
                .network()
                .alter(envelope -> envelope.to().equals(spare.name()) ? List.of() : List.of(envelope.message()));
        Offer original = paid(10);
        consortium.runFor(Duration.ofMillis(300));
        deafness.end();

        assertEquals(Verdict.PAID, giveBack(spare, new Part(PAYEE, original, "R", 10)));
    }

    @Test
    void aSuspendedBanksReturnWaitsWithThatCause() {
        var part = new Part(PAYEE, paidTen(), "R", 10);
        String name = consortium.roster().nameOfBank(PAYEE);
        var others = consortium.roster().banks().stream()
                .filter(bank -> !bank.name().equals(name))
                .toList();
        for (boolean isSuspended : List.of(true, false)) {
            Plots.enact(consortium, consortium.node("standby-1"), new Change.SuspendBank(name, isSuspended), others);
            consortium.runFor(Duration.ofSeconds(3));
            assertEquals(isSuspended ? Verdict.pending("bank_suspended") : Verdict.PAID, giveBack(payee, part));
        }
    }

    private Part lostAfter(int batches) {
        Offer original = paidTen();
        var signed = new HashSet<Hash>();
        consortium.network().tap((_, message) -> {
            if (message instanceof ClientMessage.Submit(Batch batch)
                    && batch.header().bank() == PAYEE) signed.add(batch.hash());
        });
        var lost = new Part(PAYEE, original, "lost", 6);
        send(payee, lost, _ -> {});
        consortium.await("its batches", () -> signed.size() == batches);
        consortium.runFor(Duration.ofMillis(1));
        payee.wipe();
        return lost;
    }

    @Test
    void aReturnThatIsResentSoonAfterAnOutageKeepsItsClaim() {
        Part lost = lostAfter(1);
        spare.kill();
        consortium.runFor(Duration.ofSeconds(15));
        payee.start();
        consortium.runFor(Duration.ofSeconds(5));
        var next = new ArrayList<Verdict>();
        send(payee, new Part(PAYEE, lost.original(), "next", 6), next::add);
        consortium.runFor(Duration.ofSeconds(4));

        assertEquals(Verdict.PAID, giveBack(payee, lost));
        consortium.await("the other's answer", () -> !next.isEmpty());
        assertEquals(List.of(TOO_MUCH), next);
    }

    @Test
    void aLostClaimIsEndedWhileLedgerTimeStandsStill() {
        TimeAheadTest.putAhead(consortium);
        Part lost = lostAfter(1);

        assertEquals(Verdict.PAID, giveBack(spare, new Part(PAYEE, lost.original(), "next", 6)));
    }

    /// The first part is lost before its claim, after it, or after its transfer.
    @ParameterizedTest
    @CsvSource({"0, AM09, ''", "1, DS02, ''", "2, '', AM09"})
    void theSpareKeepsTheLimitWhereverTheWriterIsLost(int batches, String first, String second) {
        Part lost = lostAfter(batches);
        Offer original = lost.original();

        assertEquals(
                second, giveBack(spare, new Part(PAYEE, original, "next", 6)).code());
        assertEquals(first, giveBack(spare, lost).code());
        payee.start();
        consortium.await("its roster", () -> payee.core().hasProvenRoster());
        assertEquals(TOO_MUCH, giveBack(payee, new Part(PAYEE, original, "more", 5)));
        assertEquals(Verdict.PAID, giveBack(payee, new Part(PAYEE, original, "rest", 4)));
    }

    @Test
    void aReturnArrivesAfterTheLossOfEitherGatewayAndAResendAfterThatOfBoth() {
        Offer original = paidTen();
        assertEquals(Verdict.PAID, giveBack(payee, new Part(PAYEE, original, "a", 1)));
        wipe(payer);
        assertEquals(List.of(Kind.RETURN), toldAt(payer));

        assertEquals(Verdict.PAID, giveBack(payee, new Part(PAYEE, original, "b", 1)));
        wipe(payee);
        assertEquals(List.of(Kind.RETURN), toldAt(payer));

        wipe(payer);
        assertEquals(Verdict.PAID, giveBack(spare, new Part(PAYEE, original, "b", 1)));
        assertEquals(List.of(Kind.RETURN), toldAt(payer));
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true"})
    void messagesOutliveBothProcessesAndEitherDisk(boolean wipesPayer, boolean wipesPayee) {
        assertEquals(Verdict.PAID, giveBack(payee, new Part(PAYEE, paid(10), "a", 1)));
        assertEquals(Reach.IN_INBOX, this.<Reach>await(then -> systems.recall(payer, PAYEE, then)));
        if (wipesPayer) payer.wipe();
        if (wipesPayee) payee.wipe();
        restartBoth();
        assertEquals(List.of(Kind.RETURN), toldAt(payer));
        assertEquals(
                List.of(Kind.BANK_TRANSFER, Kind.RECALL),
                toldAt(payee).stream().sorted().toList());

        consortium.runFor(Duration.ofSeconds(2));
        restartBoth();
        assertEquals(List.of(List.of(), List.of()), List.of(toldAt(payer), toldAt(payee)));
    }

    @Test
    void aReturnIsNotFinalUntilItsMessageIsOnADisk() {
        var part = new Part(PAYEE, paid(10), "a", 1);
        for (SimGateway each : List.of(payer, payee)) each.spool().setFailing(true);
        assertEquals(Verdict.pending("message_not_saved"), giveBack(payee, part));
        payee.spool().setFailing(false);
        assertEquals(Verdict.PAID, giveBack(payee, part));
        restartBoth();

        assertEquals(List.of(Kind.RETURN, Kind.RETURN), toldAt(payer), "each attempt had a MsgId of its own");
    }

    @Test
    void aRecallIsInTheInboxOnlyOnceItIsOnThatDisk() {
        systems.poll(payee, 0, Duration.ZERO, _ -> {});
        payee.spool().setFailing(true);
        consortium.runFor(Duration.ofSeconds(5));
        assertEquals(Reach.NOT_REACHED, this.<Reach>await(then -> systems.recall(payer, PAYEE, then)));
        payee.spool().setFailing(false);
        assertEquals(Reach.IN_INBOX, this.<Reach>await(then -> systems.recall(payer, PAYEE, then)));
        payer.wipe();
        restartBoth();

        assertEquals(List.of(Kind.RECALL), toldAt(payee));
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void theOnlyCopyOfAMessageOutlivesAFailureToReadIt(boolean isTheSenders) {
        assertEquals(Verdict.PAID, giveBack(payee, new Part(PAYEE, paid(10), "a", 1)));
        SimGateway keeper = isTheSenders ? payee : payer;
        (isTheSenders ? payer : payee).wipe();
        keeper.spool().setFailing(true);
        restartBoth();
        keeper.spool().setFailing(false);
        consortium.runFor(Duration.ofSeconds(6));

        assertEquals(List.of(Kind.RETURN), toldAt(payer));
    }

    /// [WindowPaymentsTest] has what holds of this under version 5.
    @Test
    void aCreditThatThePayeesFeedStillLacksStopsAnotherBanksOfferOfThatPayment() {
        found(Simulation.withSeed(1).rules(4));
        systems.poll(payee, 0, Duration.ZERO, _ -> {});
        consortium.runFor(Duration.ofSeconds(5));
        var reading = consortium.network().drop(this::isForThePayeesFeed);
        consortium.after(Duration.ofSeconds(4), reading::end);
        consortium.runFor(Duration.ofSeconds(2));
        var offer = new Offer(0, consortium.bank(0).newId());
        var unasked = new Operation.Transfer(offer.id(), new AccountId(2, 0), new AccountId(PAYEE, 0), 1);
        var _ = consortium.awaitCertificate(consortium.bank(2).submit(unasked));

        Pacs002.Entry status = await(then -> systems.send(payer, offer, systems.pacs009(offer, PAYEE, 1), LONG, then));

        assertEquals("AM05", status.verdict().code());
    }

    private boolean isForThePayeesFeed(Envelope envelope) {
        return envelope.isFrom(payee)
                && envelope.message() instanceof ClientMessage.Query query
                && query.question() instanceof Question.Feed;
    }

    @ParameterizedTest
    @CsvSource({"10, 0, ''", "20, 0, ''", "20, 12, AB05"})
    void aBankWhoseFeedTakesLongToReadIsPaidItsFirstTransfer(int seconds, int ownLimit, String code) {
        var reading = consortium.network().drop(this::isForThePayeesFeed);
        consortium.after(Duration.ofSeconds(seconds), reading::end);
        systems.poll(payee, 0, Duration.ZERO, _ -> {});
        var offer = new Offer(0, consortium.bank(0).newId());
        var limit = Instant.ofEpochMilli(
                        consortium.chain().commitAt(consortium.height()).timeMillis())
                .plusSeconds(ownLimit);
        String times = ownLimit == 0
                ? ""
                : "<IntrBkSttlmDt>" + limit.toString().replace("T", "</IntrBkSttlmDt><SttlmTmReq><RjctTm>")
                        + "</RjctTm></SttlmTmReq>";
        String sent = systems.pacs009(offer, PAYEE, 1).replace("<DbtrAcct>", times + "<DbtrAcct>");
        Pacs002.Entry first = await(then -> systems.send(payer, offer, sent, LONG, then));

        assertEquals(code.isEmpty() ? Verdict.PAID : Verdict.rejected(code, "payee_silent"), first.verdict());
    }

    @Test
    void aVerdictOutlivesTheLineThatItWasSentOn() {
        var _ = paid(1);
        var offer = new Offer(0, consortium.bank(0).newId());
        var statuses = new ArrayList<Pacs002.Entry>();
        var _ = toldAt(payee);
        systems.send(payer, offer, systems.pacs008(offer, PAYEE, 1), LONG, statuses::add);
        consortium.runFor(Duration.ofMillis(500));
        Tray.Page page = await(then -> systems.poll(payee, 0, Duration.ZERO, then));
        var outage = consortium.network().drop(envelope -> envelope.carries(PostMessage.Carry.class));
        systems.judge(payee, ((Delivery.Offered) page.messages().getFirst()).ticket(), "");
        consortium.after(Duration.ofMillis(3500), outage::end);
        consortium.await("its status", () -> !statuses.isEmpty());

        assertEquals(Verdict.PAID, statuses.getFirst().verdict());
    }

    private void restartBoth() {
        List<SimGateway> both = List.of(payer, payee);
        both.forEach(SimGateway::kill);
        both.forEach(SimGateway::start);
        consortium.runFor(Duration.ofSeconds(1));
        for (SimGateway each : both) systems.askStatus(each, new Offer(0, new UUID(1, 1)), LONG, _ -> {});
        consortium.runFor(Duration.ofSeconds(5));
    }

    @Test
    void aRecallIsRepeatedUntilTheOtherSystemHasTakenIt() {
        assertEquals(Reach.NOT_REACHED, this.<Reach>await(then -> systems.recall(payer, PAYEE, then)));
        wipe(payee);
        assertEquals(Reach.IN_INBOX, this.<Reach>await(then -> systems.recall(payer, PAYEE, then)));
        wipe(payee);
        assertEquals(List.of(Kind.RECALL), toldAt(payee));

        consortium.runFor(Duration.ofSeconds(1));
        wipe(payee);
        assertEquals(Reach.TAKEN, this.<Reach>await(then -> systems.recall(payer, PAYEE, then)));
        assertEquals(List.of(), toldAt(payee));
    }
}
