package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static meridian.testkit.scenario.WindowScene.AMOUNT;
import static meridian.testkit.scenario.WindowScene.OFFER;
import static meridian.testkit.scenario.WindowScene.RIVAL;
import static meridian.testkit.scenario.WindowScene.RIVALS;
import static meridian.testkit.simulation.OfferTraffic.PAYEE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import meridian.gateway.iso.Verdict;
import meridian.gateway.letter.Ticket;
import meridian.protocol.act.Change;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.Message;
import meridian.protocol.message.PostMessage;
import meridian.protocol.operation.Reference;
import meridian.protocol.roster.Quotas;
import meridian.testkit.invariant.Agreement.Offer;
import meridian.testkit.ledger.RandomCredits;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimGateway;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Payments by message on a ledger that was founded on version 5 of the rules.
class WindowPaymentsTest {
    private static final Verdict ALREADY_CREDITED = Verdict.rejected("AM05", "already_credited");

    private final WindowScene scene = new WindowScene(5);
    private final Consortium consortium = scene.consortium;
    private final SimGateway payer = scene.banks.payer;
    private final SimGateway payee = scene.banks.payee;

    @Test
    void aPaymentIsOneOperation() {
        assertPaid(Correspondents.offerOf(1), payee);
        consortium.runFor(ofSeconds(1));
        long before = consortium.chain().operations();

        assertPaid(OFFER, payee);

        consortium.runFor(ofSeconds(10));
        assertEquals(before + 1, consortium.chain().operations());
    }

    @Test
    void aSpareAcceptsThoughItsBankCanWriteNothing() {
        SimGateway spare = scene.spareOf(PAYEE);
        var _ = scene.dropBatchesOf(PAYEE).mayMiss();
        payee.kill();

        assertPaid(OFFER, spare);
    }

    @Test
    void ofTwoRivalsThatTwoGatewaysAcceptTheLedgerCreditsOne() {
        SimGateway spare = scene.spareOf(PAYEE);
        var _ = scene.hide(0, spare);
        var _ = scene.hide(RIVAL, payee);
        List<Verdict> first = scene.offer(payer, OFFER);
        List<Verdict> second = scene.offer(consortium.bank(RIVAL).gateway(), RIVALS);
        Ticket one = scene.shownAt(payee, OFFER);
        Ticket other = scene.shownAt(spare, RIVALS);
        var slow = scene.dropBatchesOf(RIVAL);
        scene.banks.systems.judge(payee, one, "");
        scene.banks.systems.judge(spare, other, "");

        assertEquals(Verdict.PAID, scene.statusIn(first));
        slow.end();
        assertEquals(ALREADY_CREDITED, scene.statusIn(second));
        consortium.runFor(ofSeconds(1));
        var atPayee = new ArrayList<Verdict>();
        scene.banks.systems.ask(spare, other, fate -> atPayee.add(fate.verdict()));
        assertEquals(ALREADY_CREDITED, scene.statusIn(atPayee));
        assertEquals(0, payee.spool().secondCredits());
    }

    @ParameterizedTest
    @CsvSource({"10, true", "5, true", "4, false"})
    void aSealedCopyThatThePayeesFeedLacksStopsAnOffer(long copied, boolean stops) {
        var frozen = scene.freezeFeedOf(payee);
        scene.payUnasked(RIVAL, OFFER.id(), copied, RandomCredits.SEAL);

        assertEquals(stops ? ALREADY_CREDITED : Verdict.PAID, accepted(OFFER, payee));
        frozen.end();
        consortium.runFor(ofSeconds(6));
        assertEquals(0, payee.spool().secondCredits());
    }

    @Test
    void aPlainCopyOfTheLastMomentIsPaidAgainAndRaisesTheAlert() {
        var frozen = scene.freezeFeedOf(payee);
        scene.payUnasked(RIVAL, OFFER.id(), AMOUNT, Reference.NONE);

        assertEquals(Verdict.PAID, accepted(OFFER, payee));
        frozen.end();
        consortium.runFor(ofSeconds(6));
        assertEquals(1, payee.spool().secondCredits());
    }

    @Test
    void anEarlierOneStopsItHoweverFarTheFeedLags() {
        var frozen = scene.freezeFeedOf(payee);
        scene.payUnasked(RIVAL, OFFER.id(), AMOUNT, Reference.NONE);
        consortium.runFor(ofSeconds(3));
        List<Verdict> heard = scene.offerBetweenBanks(payer, OFFER);
        consortium.runFor(ofSeconds(3));
        frozen.end();

        assertEquals(Verdict.rejected("AM05", "rejected_by_payee"), scene.statusIn(heard));
    }

    /// The deadline is 3 s away, so the window would still cover a feed that lags by 5 s.
    @Test
    void anEarlierOneStopsItAlsoWhenTheDeadlineIsNear() {
        assertPaid(Correspondents.offerOf(1), payee);
        var frozen = scene.freezeFeedOf(payee);
        scene.payUnasked(RIVAL, OFFER.id(), AMOUNT, Reference.NONE);
        consortium.runFor(ofSeconds(3));
        List<Verdict> heard = scene.send(payer, OFFER, scene.banks.systems.pacs009(OFFER, PAYEE, AMOUNT), -4);
        consortium.runFor(ofSeconds(1));
        frozen.end();

        assertEquals(Verdict.rejected("AM05", "rejected_by_payee"), scene.statusIn(heard));
    }

    /// The feed stops just before the offer, and is 4 s behind at the verdict.
    @ParameterizedTest(name = "with a deadline after {0} s")
    @CsvSource({"7, true", "9, false"})
    void aLaggingFeedWillDoOnlyIfTheDeadlineComesBeforeTheWindowPasses(int deadlineSeconds, boolean willDo) {
        assertPaid(Correspondents.offerOf(1), payee);
        var frozen = scene.freezeFeedOf(payee);
        String xml = scene.banks.systems.pacs008(OFFER, PAYEE, AMOUNT);
        List<Verdict> heard = scene.send(payer, OFFER, xml, deadlineSeconds - 7);
        Ticket ticket = scene.shownAt(payee, OFFER);
        consortium.runFor(ofMillis(3500));
        scene.banks.systems.judge(payee, ticket, "");
        consortium.runFor(ofSeconds(2));

        assertEquals(willDo ? List.of(Verdict.PAID) : List.of(), heard);
        frozen.end();
        assertEquals(Verdict.PAID, scene.statusIn(heard));
    }

    @Test
    void aStaleAcceptanceIsSilenceAndIsGivenAgain() {
        List<Verdict> heard = scene.offer(payer, OFFER);
        Ticket ticket = scene.shownAt(payee, OFFER);
        var frozen = scene.freezeFeedOf(payee);
        scene.letTheWindowPass();
        var letters = new ArrayList<Message>();
        consortium.network().tap((machine, message) -> {
            if (machine.equals(payee.name()) && message instanceof PostMessage.Carry) letters.add(message);
        });
        scene.banks.systems.judge(payee, ticket, "");
        consortium.runFor(ofSeconds(2));
        assertEquals(List.of(), heard);
        assertTrue(letters.size() < 40, "the payer asks with no pause: " + letters.size());
        frozen.end();

        assertEquals(Verdict.PAID, scene.statusIn(heard));
    }

    @Test
    void aGatewayWhoseFeedLagsLeavesAPacs009ToItsTwin() {
        var _ = scene.banks.paid(1);
        var _ = scene.spareOf(PAYEE);
        var _ = scene.freezeFeedOf(payee);
        scene.letTheWindowPass();

        for (long amount = 2; amount < 5; amount++) {
            var _ = scene.banks.paid(amount);
        }
    }

    /// The transfer that the old writer signed is lost, and its acceptance has left the window.
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewWriterAsksAgainBeforeItSigns(boolean isBetweenBanks) {
        SimGateway spare = scene.spareOf(0);
        assertEquals(Verdict.PAID, scene.statusIn(scene.offerBetweenBanks(spare, Correspondents.offerOf(1))));
        var lost = scene.dropBatchesOf(0);
        List<Verdict> heard = isBetweenBanks ? scene.offerBetweenBanks(spare, OFFER) : scene.offer(spare, OFFER);
        if (!isBetweenBanks) scene.acceptAt(payee, OFFER);
        consortium.runFor(ofSeconds(1));
        scene.letTheWindowPass();
        assertFalse(scene.isPaid(OFFER));
        payer.kill();
        consortium.runFor(ofMillis(100));
        lost.end();

        assertEquals(Verdict.PAID, scene.statusIn(heard));
    }

    /// It wakes with the acceptance, and with no news of the ledger.
    @Test
    void soDoesOneThatWasPaused() {
        List<Verdict> heard = scene.offer(payer, OFFER);
        Ticket ticket = scene.shownAt(payee, OFFER);
        List.of("shard-0", "shard-1", "shard-2").forEach(shard -> payer.holdUp(shard, ofMillis(200)));
        scene.banks.systems.judge(payee, ticket, "");
        consortium.runFor(ofMillis(100));
        payer.pause();
        var news = consortium
                .network()
                .drop(envelope -> envelope.isTo(payer) && envelope.message() instanceof ClientMessage);
        consortium.runFor(ofMillis(500));
        scene.letTheWindowPass();
        payer.resume();
        consortium.runFor(ofMillis(200));
        news.end();

        assertEquals(Verdict.PAID, scene.statusIn(heard));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPayerWaitsAtItsQuota(boolean isTakenOver) {
        SimGateway spare = scene.spareOf(0);
        setQuota(3);
        scene.payUnasked(0, consortium.bank(0).newId(), 1, RandomCredits.SEAL);
        if (isTakenOver) {
            consortium.bank(0).switchTo(spare);
            consortium.await("the takeover", () -> spare.takeovers() > 0);
        }
        List<Offer> offers =
                LongStream.range(1, 8).mapToObj(Correspondents::offerOf).toList();
        List<List<Verdict>> heard = offers.stream()
                .map(each -> scene.offerBetweenBanks(spare, each))
                .toList();

        consortium.runFor(ofSeconds(6));
        assertEquals(2, offers.stream().filter(scene::isPaid).count());
        for (List<Verdict> each : heard) assertEquals(Verdict.PAID, scene.statusIn(each));
    }

    @Test
    void oneThatFindsNoRoomByItsDeadlineWasNotPaidInTime() {
        setQuota(1);
        var _ = scene.banks.paid(1);

        Verdict status = scene.banks.send(payer, OFFER, scene.banks.systems.pacs009(OFFER, PAYEE, AMOUNT));

        assertEquals(Verdict.rejected("TM01", "not_paid_in_time"), status);
    }

    /// No payer can take back what it has signed.
    @Test
    void aTransferThatIsOrderedAfterTheWindowHasPassedIsTooLate() {
        assertPaid(Correspondents.offerOf(1), payee);
        var slow = scene.dropBatchesOf(0);
        List<Verdict> heard = scene.offer(payer, OFFER);
        scene.acceptAt(payee, OFFER);
        consortium.runFor(ofSeconds(1));
        scene.letTheWindowPass();
        slow.end();

        assertEquals(Verdict.rejected("TM01", "acceptance_too_old"), scene.statusIn(heard));
    }

    private void assertPaid(Offer offer, SimGateway by) {
        assertEquals(Verdict.PAID, accepted(offer, by));
        assertTrue(scene.isPaid(offer));
    }

    private Verdict accepted(Offer offer, SimGateway by) {
        List<Verdict> heard = scene.offer(payer, offer);
        scene.acceptAt(by, offer);
        return scene.statusIn(heard);
    }

    private void setQuota(long credits) {
        Quotas present = consortium.roster().quotasOf(0);
        var quotas = new Quotas(present.accounts(), present.holds(), present.bytesPerDay(), credits);
        var change = new Change.SetQuotas(consortium.roster().nameOfBank(0), quotas);
        Plots.enact(consortium, consortium.leader(), change, consortium.roster().governors());
        consortium.await("the quota", () -> consortium.roster().creditsOf(0) == credits);
        consortium.runFor(ofSeconds(2));
    }
}
