package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashSet;
import java.util.Set;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.roster.Roster;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimAccount;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

class FeedPollsTest {
    private static final int PAGES = 10;

    private final Consortium consortium = Simulation.withSeed(104)
            .cores(4)
            .standbys(1)
            .banks(Roster.FEW_BANKS + 1)
            .start();
    private final SimAccount alice = consortium.accountHolding(1000);
    private final SimAccount bob = consortium.accountHolding(0);
    private final SimGateway reader = bob.bank().gateway();
    private final SimNode farthest = consortium.members().getLast();

    @Test
    void amongManyBanksAPageFromDistantMembersTakesOnePoll() {
        Set<Long> polls = new HashSet<>();
        consortium
                .network()
                .delay(
                        envelope -> {
                            if (!envelope.isFrom(reader)
                                    || !(envelope.message() instanceof ClientMessage.Poll(long number))) return false;
                            if (number != 0) polls.add(number);
                            return true;
                        },
                        ofMillis(55));
        consortium
                .network()
                .delay(
                        envelope -> envelope.isFrom(farthest) && envelope.carries(ClientMessage.Polled.class),
                        ofMillis(15));

        readAfterEachPayment();
        assertEquals(PAGES, polls.size());
    }

    @Test
    void itDoesNotWaitForAMemberThatNeverAnswers() {
        consortium.network().drop(envelope -> envelope.isFrom(farthest) && envelope.isTo(reader));
        readAfterEachPayment();
    }

    private void readAfterEachPayment() {
        for (int page = 0; page < PAGES; page++) {
            var payment = alice.pay(bob, 1);
            consortium.awaitCertificate(payment);
            var feed = reader.feed(payment.answer().height());
            consortium.await("the page", feed::isDone);
            assertTrue(feed.join().asOf() >= payment.answer().height());
            consortium.runFor(ofMillis(37));
        }
    }
}
