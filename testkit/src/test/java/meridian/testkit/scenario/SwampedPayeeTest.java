package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static meridian.testkit.simulation.OfferTraffic.PAYEE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import meridian.gateway.exchange.Delivery;
import meridian.gateway.exchange.Ticket;
import meridian.gateway.iso.Verdict;
import meridian.testkit.ExpectedFailure;
import meridian.testkit.KnownBug;
import org.junit.jupiter.api.Test;

/// The payee's system works through its offers in order, at 20 a second.
class SwampedPayeeTest {
    private final Correspondents banks = new Correspondents();
    private final SequencedMap<Ticket.Ref, Ticket> queue = new LinkedHashMap<>();
    private int made;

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

    @Test
    void aWaitOfSecondsRefusesNothing() {
        Set<Verdict> statuses = offer(40, 4);
        banks.consortium.runFor(ofSeconds(8));
        assertEquals(Set.of(Verdict.PAID), statuses);
    }

    @Test
    @KnownBug("offers ran out")
    void soIsTheFirstOfTheOverload() {
        Set<Verdict> first = offer(100, 3);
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
                if (each instanceof Delivery.Offered shown)
                    queue.put(shown.ticket().ref(), shown.ticket());
                if (each instanceof Delivery.Ended over)
                    queue.remove(over.fate().ref());
            }
            poll(page.ack());
        });
    }

    private void answerNext() {
        if (!queue.isEmpty())
            banks.systems.judge(banks.payee, queue.pollFirstEntry().getValue(), "");
        banks.consortium.after(ofMillis(50), this::answerNext);
    }
}
