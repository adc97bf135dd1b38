package meridian.testkit.scenario;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static meridian.testkit.scenario.Correspondents.offerOf;
import static meridian.testkit.scenario.QueueScene.QUEUED;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.UUID;
import meridian.gateway.iso.Verdict;
import meridian.gateway.queue.PaymentQueue;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Outcome;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.search.Ceremony;
import org.junit.jupiter.api.Test;

/// As in [VoidedMessagesTest], the two branches are two runs from one genesis. Only the abandoned one pays 10 and
/// rejects 20.
class QueueCeremonyTest {
    private static final Verdict OVER = Verdict.pending("above_daily_sum");

    private final QueueScene abandoned = new QueueScene();
    private final QueueScene restarted = new QueueScene();

    @Test
    void paymentsWhoseEndsWereVoidedWaitForTheReleaseAndNewOnesDoNot() {
        holdCeremony();

        abandoned.consortium.runFor(ofSeconds(5));
        abandoned.payeeAnswers(amount -> amount == 20 ? "AC04" : "");
        for (long amount : List.of(10L, 20L)) {
            String xml = abandoned.notUrgent(amount);
            assertEquals(QUEUED, abandoned.send(abandoned.first, amount, xml));
            restarted.systems.agreement().made(offerOf(amount));
        }
        // The index that is moved still answers to this run's checker, which must know as many heights.
        abandoned.consortium.runFor(ofMinutes(2));
        assertEquals(0, abandoned.page(abandoned.first).size().depth());

        SimGateway writer = restarted.first;
        restartWithTheAbandonedDisk();
        restarted.payeeAnswers(_ -> "");
        assertEquals(QUEUED, restarted.send(writer, 30, restarted.notUrgent(30)));
        assertEquals(Outcome.APPLIED, restarted.awaitOutcome(30));
        restarted.consortium.runFor(ofSeconds(20));

        assertEquals(List.of(30L), restarted.shown);
        for (SimGateway each : List.of(writer, restarted.second)) {
            assertEquals(Map.of(10L, "held", 20L, "held"), restarted.listed(each));
            assertTrue(restarted.page(each).size().isHeld());
        }

        var _ = writer.core().cancel(offerOf(20).id(), ofSeconds(5));
        release();

        assertEquals(Outcome.APPLIED, restarted.awaitOutcome(10));
        assertEquals(Outcome.CANCELLED, restarted.awaitOutcome(20));
        restarted.consortium.runFor(ofSeconds(3));
        assertFalse(restarted.page(writer).size().isHeld());
    }

    @Test
    void aPaymentWhoseCountWasVoidedCountsAgainBeforeItGoes() {
        holdCeremony();
        abandoned.systems.limitTheDayTo(50);
        restarted.systems.limitTheDayTo(50);
        for (long amount : List.of(5L, 30L)) {
            assertEquals(QUEUED, abandoned.send(abandoned.first, amount, abandoned.notUrgent(amount)));
            restarted.systems.agreement().made(offerOf(amount));
        }
        abandoned.consortium.runFor(ofMinutes(2));
        restartWithTheAbandonedDisk();
        restarted.payeeAnswers(_ -> "");
        assertEquals(QUEUED, restarted.send(restarted.first, 40, restarted.notUrgent(40)));
        assertEquals(Outcome.APPLIED, restarted.awaitOutcome(40));

        release();
        restarted.consortium.runFor(ofSeconds(20));

        assertEquals(Outcome.APPLIED, restarted.outcomeOf(5));
        assertEquals(Map.of(30L, "above_daily_sum"), restarted.listed(restarted.first));
        assertEquals(OVER, restarted.send(restarted.first, 6, restarted.notUrgent(6)));
    }

    @Test
    void aPaymentWhoseCountWasKeptDoesNotCountAgain() {
        restarted.systems.limitTheDayTo(50);
        assertEquals(QUEUED, restarted.send(restarted.first, 30, restarted.notUrgent(30)));
        restarted.consortium.runFor(ofSeconds(3));
        holdCeremony();
        if (!restarted.second.isUp()) restarted.second.start();
        List.of(restarted.first, restarted.second).forEach(restarted.systems::standBy);
        restarted.payeeAnswers(_ -> "");

        release();

        assertEquals(Outcome.APPLIED, restarted.awaitOutcome(30));
        assertEquals(QUEUED, restarted.send(restarted.first, 20, restarted.notUrgent(20)));
        assertEquals(OVER, restarted.send(restarted.first, 1, restarted.notUrgent(1)));
    }

    private void holdCeremony() {
        restarted.consortium.hosts().forEach(Host::kill);
        assertTrue(new Ceremony(restarted.consortium, restarted.consortium.newDice()).hold());
        restarted.consortium.awaitService();
    }

    private void restartWithTheAbandonedDisk() {
        restarted.second.kill();
        restarted.first.takeDiskOf(abandoned.first);
        restarted.banks.restart(restarted.first);
        restarted.banks.restart(restarted.second);
    }

    private void release() {
        UUID release = PaymentQueue.releaseUnder(restarted.first.core().lineage());
        assertNotNull(release);
        restarted.consortium.bank(0).submit(new Operation.Cancel(release));
    }
}
