package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import meridian.client.Answer;
import meridian.client.ClientSettings;
import meridian.client.Reasons;
import meridian.client.Status;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.Question;
import meridian.protocol.operation.Operation;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Payment;
import meridian.testkit.simulation.SimAccount;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

/// A gateway with a backlog must not add to the load that caused it.
class GatewayBacklogTest {
    private static final int MEMBERS = 4;
    private static final int BACKLOG = 1000;

    private final Consortium consortium = Simulation.withSeed(7)
            .cores(MEMBERS)
            .tuned(tuning -> tuning.with(ClientSettings.DEFAULT.withMaxBatchOperations(1)))
            .start();
    private final SimAccount alice = consortium.accountHolding(10_000);
    private final SimAccount bob = consortium.accountHolding(0);
    private final SimBank bank = alice.bank();

    @Test
    void aStallResendsOnlyTheHeadOfABacklogYetALostOneIsSoonMadeGood() {
        var copies = new AtomicLong();
        var loss = consortium
                .network()
                .drop(envelope -> envelope.carries(ClientMessage.Submit.class) && copies.incrementAndGet() > 0);
        List<Payment> backlog = bank.submit(transfers(BACKLOG));
        consortium.runFor(ofMillis(1800));
        loss.end();

        assertTrue(copies.get() < 1.3 * MEMBERS * BACKLOG, copies + " copies");
        consortium.within(ofSeconds(3)).awaitAnswers(backlog);
        assertEquals(BACKLOG, bob.certifiedBalance());
    }

    @Test
    void aBacklogThatMovesButIsOverASecondOldRefusesMoreUntilItHasDrained() {
        var slow = consortium.network().delay(envelope -> envelope.carries(ClientMessage.Submit.class), ofMillis(1300));
        var accepted = new ArrayList<Payment>();
        for (int i = 0; i < 12; i++) {
            accepted.addAll(bank.submit(transfers(60)));
            consortium.runFor(ofMillis(100));
        }
        consortium.runFor(ofMillis(400));

        Payment excess = alice.pay(bob, 5);
        consortium.within(ofMillis(10)).await("the refusal", excess::isAnswered);
        assertEquals(Answer.uncertified(Status.REFUSED, Reasons.OVERLOADED), excess.answer());

        slow.end();
        consortium.within(ofSeconds(5)).awaitAnswers(accepted);
        consortium.awaitCertificate(alice.pay(bob, 1));
        assertEquals(accepted.size() + 1, bob.certifiedBalance());
    }

    @Test
    void aGatewayThatMissedAResultAsksLessAndLessOften() {
        var searches = new AtomicLong();
        var lostResults = consortium.network().drop(envelope -> envelope.carries(ClientMessage.Executed.class));
        var silence = consortium
                .network()
                .drop(envelope -> envelope.message() instanceof ClientMessage.Query(var _, var _, Question.Chain _)
                        && searches.incrementAndGet() > 0);
        Payment payment = alice.pay(bob, 5);
        consortium.runFor(ofSeconds(20));
        assertTrue(searches.get() < 45, searches + " searches");

        lostResults.end();
        silence.end();
        consortium.within(ofSeconds(3)).awaitCertificate(payment);
    }

    private List<Operation.Transfer> transfers(int count) {
        return Stream.generate(() -> new Operation.Transfer(bank.newId(), alice.id(), bob.id(), 1))
                .limit(count)
                .toList();
    }
}
