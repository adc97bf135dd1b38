package meridian.testkit.scenario;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static meridian.testkit.scenario.Correspondents.offerOf;
import static meridian.testkit.scenario.QueueScene.QUEUED;
import static meridian.testkit.simulation.OfferTraffic.PAYEE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import meridian.client.GatewayState;
import meridian.client.Status;
import meridian.gateway.iso.Verdict;
import meridian.gateway.record.CountedNotes;
import meridian.protocol.operation.Kind;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Outcome;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimAccount;
import meridian.testkit.simulation.SimGateway;
import org.junit.jupiter.api.Test;

/// A payment that may wait ends only by payment, its payee's rejection, a cancel or its own deadline.
class QueueTest {
    private final QueueScene scene = new QueueScene();
    private final Consortium consortium = scene.consortium;
    private final SimGateway first = scene.first;
    private final SimGateway second = scene.second;

    @Test
    void itWaitsForAPayeeThatIsDownAndBothGatewaysListIt() {
        String xml = scene.notUrgent(10);
        assertEquals(QUEUED, scene.send(first, 10, xml));
        consortium.runFor(ofSeconds(40));

        assertEquals(QUEUED, scene.send(second, 10, xml));
        assertEquals(Map.of(10L, "payee_silent"), scene.listed(first));
        assertEquals(Set.of(10L), scene.listed(second).keySet());

        scene.payeeAnswers(_ -> "");
        assertEquals(Outcome.APPLIED, scene.awaitOutcome(10));
        consortium.runFor(ofSeconds(3));
        for (SimGateway each : List.of(first, second)) {
            assertEquals(Verdict.PAID, scene.send(each, 10, xml));
            assertEquals(0, scene.page(each).size().depth());
        }
    }

    @Test
    void itIsNotOfferedBeforeItIsDueAndANewStampDoesNotMakeItInstant() {
        scene.payeeAnswers(_ -> null);
        String xml = scene.dueIn(10, ofSeconds(20));
        assertEquals(QUEUED, scene.send(second, 10, xml));
        consortium.runFor(ofSeconds(15));
        assertEquals(List.of(), scene.shown);
        assertEquals(Map.of(10L, "not_yet_due"), scene.listed(first));

        consortium.runFor(ofSeconds(10));
        String anew = xml.replaceFirst("<CreDtTm>[^<]*", "<CreDtTm>" + Instant.ofEpochMilli(scene.nowMs()));
        assertEquals(QUEUED, scene.send(first, 10, anew));
        consortium.runFor(ofSeconds(20));

        assertTrue(scene.shown.contains(10L));
        assertNull(scene.outcomeOf(10));
    }

    @Test
    void itWaitsForFundsWithNoDeclineAndASmallerOnePasses() {
        SimAccount aside = leaveOnly(50);
        scene.payeeAnswers(_ -> "");
        assertEquals(QUEUED, scene.send(first, 60, scene.pacs009(60)));
        assertEquals(QUEUED, scene.send(first, 70, scene.notUrgent(70)));
        assertEquals(QUEUED, scene.send(first, 20, scene.notUrgent(20)));

        assertEquals(Outcome.APPLIED, scene.awaitOutcome(20));
        consortium.runFor(ofSeconds(30));
        assertEquals(Map.of(60L, "funds_short", 70L, "funds_short"), scene.listed(second));
        assertEquals(List.of(20L), scene.shown);

        consortium.awaitCertificate(aside.pay(consortium.bank(0).account(0), 100));
        assertEquals(Outcome.APPLIED, scene.awaitOutcome(60));
        assertEquals(Outcome.APPLIED, scene.awaitOutcome(70));
    }

    @Test
    void oneFromAnAccountThatDoesNotExistIsRejected() {
        scene.payeeAnswers(_ -> "");
        String xml = scene.notUrgent(10)
                .replace("<Id>11</Id>", "<Id>" + consortium.roster().nameOfBank(0) + "-99999</Id>");
        assertEquals(QUEUED, scene.send(first, 10, xml));
        consortium.runFor(ofSeconds(10));

        assertEquals(Outcome.UNKNOWN_PAYER, scene.outcomeOf(10));
        assertEquals(Map.of(), scene.listed(second));
    }

    @Test
    void oneWhoseAccountIsOpenedAfterTheOfferWaitsForFunds() {
        SimAccount late = consortium.bank(0).account(99_999);
        scene.payeeAnswers(_ -> {
            if (scene.shown.size() == 1)
                consortium
                        .bank(0)
                        .submit(new Operation.AccountChange(
                                Kind.OPEN, consortium.bank(0).newId(), late.id()));
            return "";
        });
        String xml = scene.notUrgent(10)
                .replace("<Id>11</Id>", "<Id>" + consortium.roster().nameOfBank(0) + "-99999</Id>");
        assertEquals(QUEUED, scene.send(first, 10, xml));
        consortium.runFor(ofSeconds(10));

        assertNull(scene.outcomeOf(10));
        consortium.awaitCertificate(consortium.bank(0).account(0).pay(late, 10));
        assertEquals(Outcome.APPLIED, scene.awaitOutcome(10));
    }

    @Test
    void aTransferThatTakesItsMoneyAfterTheOfferLeavesItWaiting() {
        SimAccount aside = leaveOnly(50);
        scene.payeeAnswers(amount -> {
            if (scene.shown.size() == 1) consortium.bank(0).account(0).pay(aside, 1);
            return "";
        });
        assertEquals(QUEUED, scene.send(first, 50, scene.notUrgent(50)));
        consortium.runFor(ofSeconds(10));

        assertEquals(List.of(50L), scene.shown);
        assertNull(scene.outcomeOf(50));
        consortium.awaitCertificate(aside.pay(consortium.bank(0).account(0), 1));
        assertEquals(Outcome.APPLIED, scene.awaitOutcome(50));
    }

    @Test
    void aRejectionACancelAndADeadlineEachEndIt() {
        scene.payeeAnswers(amount -> amount == 10 ? "AC04" : null);
        String rejected = scene.notUrgent(10);
        String cancelled = scene.notUrgent(20);
        String late = scene.notUrgentFor(30, ofSeconds(30));
        assertEquals(QUEUED, scene.send(first, 10, rejected));
        assertEquals(QUEUED, scene.send(first, 20, cancelled));
        assertEquals(QUEUED, scene.send(first, 30, late));
        consortium.runFor(ofSeconds(25));
        assertEquals(Set.of(20L, 30L), scene.listed(first).keySet());

        var cancel = second.core().cancel(offerOf(20).id(), ofSeconds(5));
        consortium.runFor(ofSeconds(20));

        assertEquals(Status.CANCELLED, cancel.resultNow().status());
        assertEquals("AC04", scene.send(second, 10, rejected).code());
        assertEquals("DS02", scene.send(second, 20, cancelled).code());
        assertEquals(Verdict.rejected("TM01", "not_paid_in_time"), scene.send(second, 30, late));
        assertEquals(0, scene.page(second).size().depth());
    }

    @Test
    void theSpareTakesOverByItselfAndTheWipedGatewayGetsTheRestBack() {
        assertEquals(QUEUED, scene.send(first, 10, scene.notUrgent(10)));
        assertEquals(QUEUED, scene.send(first, 20, scene.dueIn(20, ofDays(1))));
        first.wipe();
        scene.payeeAnswers(_ -> "");

        assertEquals(Outcome.APPLIED, scene.awaitOutcome(10));
        assertEquals(GatewayState.WRITING, second.core().status().state());

        first.start();
        scene.systems.standBy(first);
        consortium.runFor(ofSeconds(15));
        second.wipe();
        assertEquals(Map.of(20L, "not_yet_due"), scene.listed(first));
    }

    @Test
    void onOneDiskItIsNotCalledQueuedAndStillGoesAfterARestart() {
        second.kill();
        assertEquals(Verdict.pending("queued_on_one_disk"), scene.send(first, 10, scene.notUrgent(10)));
        first.restart();
        scene.systems.standBy(first);
        scene.payeeAnswers(_ -> "");

        assertEquals(Outcome.APPLIED, scene.awaitOutcome(10));
    }

    @Test
    void aPacs009ThatCanGoIsPaidWithinItsCallAtEitherGateway() {
        scene.systems.standBy(scene.banks.payee);
        assertEquals(Verdict.PAID, scene.send(first, 10, scene.pacs009(10)));
        assertEquals(Verdict.PAID, scene.send(second, 20, scene.pacs009(20)));
    }

    @Test
    void anOfferThatItsPayeeHasForgottenIsMadeAgain() {
        SimAccount aside = leaveOnly(50);
        scene.payeeAnswers(_ -> {
            if (scene.shown.size() == 1) consortium.bank(0).account(0).pay(aside, 1);
            return "";
        });
        assertEquals(QUEUED, scene.send(first, 50, scene.notUrgent(50)));
        consortium.runFor(ofMinutes(11));
        consortium.awaitCertificate(aside.pay(consortium.bank(0).account(0), 1));

        assertEquals(Outcome.APPLIED, scene.awaitOutcome(50));
        assertEquals(List.of(50L, 50L), scene.shown);
    }

    @Test
    void aFullQueueRefusesAndAnInstantPaymentPassesAllThatWait() {
        for (long amount = 1; amount <= 2000; amount++) {
            scene.systems.send(first, offerOf(amount), scene.notUrgent(amount), ofSeconds(20), _ -> {});
            consortium.runFor(ofMillis(2));
        }
        consortium.runFor(ofSeconds(5));
        assertEquals(Verdict.pending("queue_full"), scene.send(first, 5000, scene.notUrgent(5000)));
        assertEquals(2000, scene.page(second).size().depth());

        scene.payeeAnswers(_ -> "");
        consortium.runFor(ofMillis(500));
        assertEquals(Verdict.PAID, scene.send(first, 9000, scene.systems.pacs008(offerOf(9000), PAYEE, 9000)));
        assertTrue(scene.page(first).size().depth() > 1000);

        consortium.await("all", () -> LongStream.rangeClosed(1, 2000).allMatch(each -> scene.outcomeOf(each) != null));
        assertTrue(LongStream.rangeClosed(1, 2000).allMatch(each -> scene.outcomeOf(each) == Outcome.APPLIED));
        assertNull(scene.outcomeOf(5000));
    }

    /// Moves the rest of the paying account's money to the account that it returns.
    private SimAccount leaveOnly(long amount) {
        SimAccount paying = consortium.bank(0).account(0);
        SimAccount aside = consortium.bank(0).account(1);
        consortium.awaitCertificate(paying.pay(aside, paying.certifiedBalance() - amount));
        return aside;
    }

    @Test
    void queuedIsSaidOnlyOnceItsTextInTheRecordIsOnTwoDisksToo() {
        var notes = new CountedNotes();
        scene.systems.recordIn(notes.log());
        scene.banks.restart(scene.first);
        String xml = scene.dueIn(10, ofMinutes(5));

        notes.reachASecondDisk(false);
        assertEquals(Verdict.pending("queued_on_one_disk"), scene.send(scene.first, 10, xml));
        notes.reachASecondDisk(true);
        assertEquals(QUEUED, scene.send(scene.first, 10, xml));
    }

    @Test
    void queuedIsSaidOnlyOnceTheRecordHasItAlsoToAResend() {
        var notes = new CountedNotes();
        scene.systems.recordIn(notes.log());
        scene.banks.restart(scene.first);
        String xml = scene.dueIn(10, ofMinutes(5));
        assertEquals(QUEUED, scene.send(scene.first, 10, xml));
        assertEquals(1, notes.saved());

        notes.loseAll();
        assertEquals(QUEUED, scene.send(scene.first, 10, xml));
        assertEquals(1, notes.saved());
    }
}
