package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static meridian.testkit.simulation.OfferTraffic.PAYEE;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import meridian.gateway.inbox.Delivery;
import meridian.gateway.iso.Verdict;
import meridian.gateway.letter.Ticket;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.PostMessage;
import meridian.protocol.message.Question;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import meridian.testkit.invariant.Agreement.Offer;
import meridian.testkit.invariant.OneCredit;
import meridian.testkit.ledger.RandomCredits;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.network.Interference;

/// The steps of the tests of payments by message under version 5 of the rules. No step may credit a payment twice.
final class WindowScene {
    static final int RIVAL = 2;
    static final long AMOUNT = 10;
    static final Offer OFFER = Correspondents.offerOf(AMOUNT);
    static final Offer RIVALS = new Offer(RIVAL, OFFER.id());

    private static final int BYSTANDER = 5;

    final Correspondents banks;
    final Consortium consortium;
    final OneCredit credits;

    WindowScene(int foundedOn) {
        banks = new Correspondents(foundedOn);
        consortium = banks.consortium;
        credits = new OneCredit(consortium.chain(), _ -> true);
        consortium.runFor(ofSeconds(1));
        banks.systems.resume(banks.payee);
        consortium.runFor(ofSeconds(3));
    }

    /// Offers a pacs.008 that stays open for about a minute. The list gets its status.
    List<Verdict> offer(SimGateway at, Offer offer) {
        return send(at, offer, banks.systems.pacs008(offer, PAYEE, AMOUNT), 55);
    }

    /// The same as a pacs.009.
    List<Verdict> offerBetweenBanks(SimGateway at, Offer offer) {
        return send(at, offer, banks.systems.pacs009(offer, PAYEE, AMOUNT), 55);
    }

    List<Verdict> send(SimGateway at, Offer offer, String xml, int secondsAhead) {
        long nowMs = consortium.chain().commitAt(consortium.height()).timeMillis();
        String ahead = xml.replaceFirst(
                "<CreDtTm>[^<]*", "<CreDtTm>" + Instant.ofEpochMilli(nowMs).plusSeconds(secondsAhead));
        var heard = new ArrayList<Verdict>();
        banks.systems.send(at, offer, ahead, ofSeconds(90), status -> heard.add(status.verdict()));
        return heard;
    }

    /// Waits until this gateway hands the offer out.
    Ticket shownAt(SimGateway gateway, Offer offer) {
        for (int i = 0; i < 100; i++) {
            for (Delivery each : banks.peek(gateway).messages()) {
                if (each instanceof Delivery.Offered shown
                        && offer.equals(
                                new Offer(shown.ticket().payer(), shown.ticket().id()))) return shown.ticket();
            }
            consortium.runFor(ofMillis(50));
        }
        throw new AssertionError(offer + " is not shown at " + gateway);
    }

    void acceptAt(SimGateway gateway, Offer offer) {
        banks.systems.judge(gateway, shownAt(gateway, offer), "");
    }

    Verdict statusIn(List<Verdict> heard) {
        consortium.within(ofSeconds(90)).await("a status", () -> !heard.isEmpty());
        return heard.getFirst();
    }

    boolean isPaid(Offer offer) {
        return banks.systems.agreement().isPaid(offer);
    }

    SimGateway spareOf(int bank) {
        SimGateway spare = consortium.bank(bank).addSpare();
        consortium.runFor(ofSeconds(1));
        banks.systems.resume(spare);
        consortium.runFor(ofSeconds(3));
        return spare;
    }

    /// The payee's gateway gets no letter from this bank.
    Interference hide(int bank, SimGateway from) {
        return consortium
                .network()
                .drop(envelope -> envelope.message() instanceof PostMessage.Carry carry
                        && carry.bank() == bank
                        && envelope.isTo(from));
    }

    /// A bank's first message puts its secret on the ledger.
    void warmUp(int bank) {
        var first = new Offer(bank, Correspondents.offerOf(1).id());
        assertEquals(
                Verdict.PAID, statusIn(offerBetweenBanks(consortium.bank(bank).gateway(), first)));
    }

    /// No batch of this bank reaches the members.
    Interference dropBatchesOf(int bank) {
        return consortium
                .network()
                .drop(envelope -> envelope.message() instanceof ClientMessage.Submit(var batch)
                        && batch.header().bank() == bank);
    }

    Interference freezeFeedOf(SimGateway gateway) {
        Interference frozen = consortium
                .network()
                .drop(envelope -> envelope.isFrom(gateway)
                        && envelope.message() instanceof ClientMessage.Query query
                        && query.question() instanceof Question.Feed);
        consortium.runFor(ofMillis(400));
        return frozen;
    }

    void payUnasked(int bank, UUID id, long amount, Reference reference) {
        var transfer = new Operation.Transfer(
                id, new AccountId(bank, 0), new AccountId(PAYEE, 0), amount, Operation.NO_DEADLINE, reference, false);
        var _ = consortium.awaitCertificate(consortium.bank(bank).submit(transfer));
    }

    /// The floor moves only when a credit leaves the window.
    void letTheWindowPass() {
        payUnasked(BYSTANDER, consortium.bank(BYSTANDER).newId(), 1, RandomCredits.SEAL);
        consortium.runFor(Duration.ofSeconds(12));
    }
}
