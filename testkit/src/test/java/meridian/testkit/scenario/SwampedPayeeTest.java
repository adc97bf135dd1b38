package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static meridian.testkit.simulation.OfferTraffic.PAYEE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import meridian.gateway.inbox.Delivery;
import meridian.gateway.iso.Verdict;
import meridian.gateway.letter.Ticket;
import meridian.testkit.ExpectedFailure;
import meridian.testkit.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// The payee's system works through its offers in order, at 20 a second.
class SwampedPayeeTest {
    private final Correspondents banks = new Correspondents();
    private final SequencedMap<Ticket.Ref, Ticket> queue = new LinkedHashMap<>();
    private int made;
    private Duration work = ofMillis(50);
    private int atOnce = 1;
    private Duration sleep = Duration.ZERO;

    /// Unless this is zero, it answers each offer so long after it came, however many there are.
    private Duration thought = Duration.ZERO;

    private boolean ignoresEveryOther;
    private boolean answersATenthAtOnce;
    private int ignoredUpTo;

    SwampedPayeeTest() {
        poll(0);
        answerNext();
    }

    @Test
    void whatItCannotAnswerInTimeIsSoonRefusedAndAllIsPaidAgainAfterwards() {
        var _ = offer(50, 18);
        Set<Verdict> overloaded = offer(50, 8);
        var _ = offer(10, 5);
        Set<Verdict> afterwards = offer(10, 3);
        banks.consortium.runFor(ofSeconds(8));

        assertEquals(Set.of(Verdict.PAID, Verdict.pending("too_many_offers")), overloaded);
        assertEquals(Set.of(Verdict.PAID), afterwards);
    }

    /// So does any payee whose gateway is short of CPU. Between two reports it looks like one that thinks about all.
    @Test
    void theSameHoldsOfOneWhoseVerdictsComeInBurstsOverASecondApart() {
        work = ofMillis(1200);
        atOnce = 24;
        var _ = offer(50, 24);
        Set<Verdict> overloaded = offer(50, 12);
        var _ = offer(5, 8);
        Set<Verdict> afterwards = offer(5, 3);
        banks.consortium.runFor(ofSeconds(8));

        assertEquals(Set.of(Verdict.PAID, Verdict.pending("too_many_offers")), overloaded);
        assertEquals(Set.of(Verdict.PAID), afterwards);
    }

    @Test
    void aWaitOfSecondsRefusesNothing() {
        Set<Verdict> statuses = offer(40, 4);
        banks.consortium.runFor(ofSeconds(8));
        assertEquals(Set.of(Verdict.PAID), statuses);
    }

    @Test
    void soIsTheFirstOfTheOverload() {
        Set<Verdict> first = offer(100, 3);
        banks.consortium.runFor(ofSeconds(8));

        assertTrue(first.contains(Verdict.PAID));
        assertFalse(first.stream().anyMatch(Verdict::isRejection), "offers ran out");
    }

    @ParameterizedTest
    @CsvSource({"200, 7, 25", "300, 50, 1"})
    void noneRunsOutInABurstOrACreepingOverload(int eachMs, int perSecond, int seconds) {
        work = ofMillis(eachMs);
        Set<Verdict> statuses = offer(perSecond, seconds);
        banks.consortium.runFor(ofSeconds(8));

        assertEquals(Set.of(Verdict.PAID, Verdict.pending("too_many_offers")), statuses);
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 700, 5000})
    void aBulkIsAllPaidByAPayeeThatThinksAboutEveryOfferAtOnce(int thoughtMs) {
        thought = ofMillis(thoughtMs);
        Set<Verdict> statuses = offer(200, 1);
        banks.consortium.runFor(ofSeconds(8));

        assertEquals(Set.of(Verdict.PAID), statuses);
    }

    @Test
    void soIsItByOneThatPollsOnceASecond() {
        thought = ofMillis(1);
        sleep = ofSeconds(1);
        Set<Verdict> statuses = offer(250, 1);
        banks.consortium.runFor(ofSeconds(8));

        assertEquals(Set.of(Verdict.PAID), statuses);
    }

    @Test
    void offersThatItIgnoresKeepNoOtherOut() {
        thought = ofMillis(10);
        ignoresEveryOther = true;
        Set<Verdict> statuses = offer(25, 6);
        banks.consortium.runFor(ofSeconds(9));

        assertEquals(Set.of(Verdict.PAID, Verdict.rejected("AB05", "payee_silent")), statuses);
    }

    @ParameterizedTest
    @CsvSource({"5000, 5, 12, false", "5000, 5, 12, true", "4000, 50, 1, false"})
    void aQuickVerdictDoesNotMakeAThinkingPayeeLookSwamped(
            int thoughtMs, int perSecond, int seconds, boolean someAreQuick) {
        thought = ofMillis(10);
        var _ = offer(2, 1);
        thought = ofMillis(thoughtMs);
        answersATenthAtOnce = someAreQuick;
        Set<Verdict> statuses = offer(perSecond, seconds);
        banks.consortium.runFor(ofSeconds(8));

        assertEquals(Set.of(Verdict.PAID), statuses);
    }

    @Test
    void norDoesABulkThatItIgnores() {
        thought = ofMillis(10);
        var _ = offer(2, 1);
        thought = ofSeconds(60);
        var _ = offer(50, 1);
        banks.consortium.runFor(ofMillis(500));
        ignoredUpTo = made;
        thought = ofMillis(10);
        Set<Verdict> others = offer(20, 1);
        banks.consortium.runFor(ofSeconds(8));

        assertEquals(Set.of(Verdict.PAID), others);
    }

    /// Each open offer may hold a connection and memory of its bank.
    @Test
    void aPayeeThatIsDownGetsOnlySoManyOffersAndDelaysNoneToAnother() {
        var refused = new AtomicInteger();
        var waits = new ArrayList<Duration>();
        thought = ofMillis(10);
        var _ = offer(2, 1);
        for (int step = 0; step < 30; step++) {
            for (int i = 0; i < 100; i++) {
                var offer = Correspondents.offerOf(++made);
                banks.systems.send(
                        banks.payer, offer, banks.systems.pacs008(offer, 3, 1), Correspondents.LONG, each -> {
                            if (each.verdict().equals(Verdict.pending("too_many_offers"))) refused.incrementAndGet();
                        });
            }
            var offer = Correspondents.offerOf(++made);
            Duration before = banks.consortium.now();
            assertEquals(Verdict.PAID, banks.send(banks.payer, offer, banks.systems.pacs008(offer, PAYEE, 1)));
            waits.add(banks.consortium.now().minus(before));
            banks.consortium.runFor(ofMillis(50));
        }

        assertEquals(1000, refused.get());
        assertTrue(Collections.max(waits).compareTo(ofMillis(100)) < 0, waits.toString());
    }

    /// Until its first verdict, it looks like one that thinks about every offer at once.
    @Test
    @KnownBug("offers ran out")
    void noneRunsOutAtAPayeeThatTakesSecondsForEach() {
        work = ofSeconds(2);
        banks.consortium.runFor(ofMillis(100));
        Set<Verdict> first = offer(25, 1);
        banks.consortium.runFor(ofSeconds(8));

        assertTrue(first.contains(Verdict.PAID));
        ExpectedFailure.promise(() -> assertFalse(first.stream().anyMatch(Verdict::isRejection), "offers ran out"));
    }

    /// The statuses come later.
    private Set<Verdict> offer(int perSecond, int seconds) {
        var statuses = new HashSet<Verdict>();
        for (int i = 0; i < perSecond * seconds; i++) {
            var offer = Correspondents.offerOf(++made);
            String xml = banks.systems.pacs008(offer, PAYEE, 1);
            banks.systems.send(banks.payer, offer, xml, Correspondents.LONG, each -> statuses.add(each.verdict()));
            banks.consortium.runFor(ofMillis(1000 / perSecond));
        }
        return statuses;
    }

    private void poll(long ack) {
        banks.systems.poll(banks.payee, ack, ofSeconds(1), page -> {
            for (Delivery each : page.messages()) {
                if (each instanceof Delivery.Offered shown) take(shown);
                if (each instanceof Delivery.Ended over)
                    queue.remove(over.fate().ref());
            }
            if (sleep.isZero()) poll(page.ack());
            else banks.consortium.after(sleep, () -> poll(page.ack()));
        });
    }

    private void take(Delivery.Offered shown) {
        long number = shown.ticket().id().getLeastSignificantBits() - Long.MIN_VALUE;
        if (number <= ignoredUpTo || (ignoresEveryOther && number % 2 == 0)) return;
        if (thought.isZero()) queue.put(shown.ticket().ref(), shown.ticket());
        else if (answersATenthAtOnce && number % 10 == 0) banks.systems.judge(banks.payee, shown.ticket(), "");
        else banks.consortium.after(thought, () -> banks.systems.judge(banks.payee, shown.ticket(), ""));
    }

    private void answerNext() {
        for (int i = 0; i < atOnce && !queue.isEmpty(); i++)
            banks.systems.judge(banks.payee, queue.pollFirstEntry().getValue(), "");
        banks.consortium.after(work, this::answerNext);
    }
}
