package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import meridian.client.Answer;
import meridian.client.ClientSettings;
import meridian.client.Reasons;
import meridian.protocol.act.Change;
import meridian.protocol.flow.Budget;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.Lane;
import meridian.protocol.message.Question;
import meridian.protocol.operation.Operation;
import meridian.protocol.roster.Parameter;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Payment;
import meridian.testkit.simulation.SimAccount;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.search.Overload;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    void aWipedGatewayAsksForItsChainOnlyOnceItsProcessHasRoomForAPage() {
        consortium.awaitCertificate(alice.pay(bob, 1));
        bank.gateway().wipe();
        bank.gateway().start();
        Budget pages = bank.gateway().core().budgets().pages();
        Budget.Claim neighbours = pages.newShare().newClaim();
        neighbours.resize(pages.totalBytes());

        consortium.runFor(ofSeconds(3));
        assertEquals(0, bank.gateway().core().status().indexedBatches());

        neighbours.release();
        consortium.awaitCertificate(alice.pay(bob, 1));
        consortium.await("the room is given back", () -> pages.heldBytes() == 0);
    }

    @Test
    void aBacklogThatOnlyWaitsInAQueueIsNotSentAgain() {
        var copies = new AtomicLong();
        consortium.network().tap((_, message) -> {
            if (message instanceof ClientMessage.Submit) copies.incrementAndGet();
        });
        consortium.network().delay(envelope -> envelope.message().lane() == Lane.DATA, ofMillis(900));

        consortium.within(ofSeconds(3)).awaitAnswers(bank.submit(transfers(50)));

        assertTrue(copies.get() <= 53, copies + " copies");
    }

    @Test
    void aBankThatHasUsedUpItsShareOfTheLogWaitsForMoreAndHoldsUpNoOther() {
        int shareBytes = 86_400;
        Consortium limited = Simulation.withSeed(7)
                .tuned(tuning -> tuning.with(tuning.parameters().with(Parameter.BANK_BYTES_PER_DAY, 8L * shareBytes)))
                .start();
        SimBank greedy = limited.bank(0);
        var payments = new ArrayList<Payment>();
        for (int i = 0; i < 40; i++) {
            payments.addAll(greedy.submit(transfersWithin(greedy, 100)));
            limited.runFor(ofMillis(50));
        }

        int transferBytes = 40;
        long stored = payments.stream().filter(Payment::isCertified).count();
        assertTrue(stored > 1000 && stored * transferBytes < 1.1 * shareBytes, stored + " transfers");
        limited.within(ofSeconds(1))
                .awaitAnswers(List.of(limited.bank(1).account(0).pay(greedy.account(0), 1)));
    }

    /// A share that is cut leaves the bank far ahead, as the upgrade from 2.0.0 can.
    @Test
    void aBankThatIsFarAheadOfItsShareIsToldSoAlsoByAGatewayThatOpens() {
        for (int i = 0; i < 10; i++) consortium.within(Plots.PROMISED).awaitAnswers(bank.submit(transfers(60)));
        Plots.enact(
                consortium,
                consortium.leader(),
                new Change.SetParameter(Parameter.BANK_BYTES_PER_DAY, 86_400),
                consortium.roster().banks());

        for (int life = 1; life <= 2; life++) {
            var _ = bank.submit(transfers(1));
            consortium.runFor(ofSeconds(7));
            assertEquals("share_used_up", bank.gateway().core().status().problem());
            List<Payment> held = bank.submit(transfers(1));
            consortium.await("its answer", held.getFirst()::isAnswered);
            assertEquals(Reasons.OVERLOADED, held.getFirst().answer().reason());
            bank.gateway().restart();
        }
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
        assertEquals(Answer.refusedAsUnused(Reasons.OVERLOADED), excess.answer());

        slow.end();
        consortium.within(ofSeconds(5)).awaitAnswers(accepted);
        consortium.awaitCertificate(alice.pay(bob, 1));
        assertEquals(accepted.size() + 1, bob.certifiedBalance());
    }

    /// With the second queue, the least window is also smaller than what the bank needs in flight.
    @ParameterizedTest
    @ValueSource(ints = {100_000, 15_000})
    void aBankThatIsCertifiedInJustUnderASecondGetsItsRateBackAfterAnOverload(int queue) {
        Consortium far = Simulation.withSeed(7)
                .tuned(tuning -> tuning.with(
                        ClientSettings.DEFAULT.withMaxBatchOperations(500).withMaxQueuedOperations(queue)))
                .start();
        far.network().delay(envelope -> envelope.carries(ClientMessage.Submit.class), ofMillis(850));
        var overload = far.network().delay(envelope -> envelope.carries(ClientMessage.Submit.class), ofMillis(450));
        assertTrue(refusedOf3000ASecond(far, 4) > 0);
        overload.end();
        var _ = refusedOf3000ASecond(far, 10);

        assertEquals(0, refusedOf3000ASecond(far, 3));
    }

    private static long refusedOf3000ASecond(Consortium consortium, int seconds) {
        var payments = new ArrayList<Payment>();
        for (int i = 0; i < 20 * seconds; i++) {
            payments.addAll(consortium.bank(0).submit(transfersWithin(consortium.bank(0), 150)));
            consortium.runFor(ofMillis(50));
        }
        return payments.stream()
                .filter(payment -> payment.isAnswered() && !payment.isCertified())
                .count();
    }

    @Test
    void aBurstIsSignedOnlyAsFastAsCertificatesComeBack() {
        Consortium small = Simulation.withSeed(7)
                .tuned(tuning -> tuning.with(
                        ClientSettings.DEFAULT.withMaxBatchOperations(10).withMaxQueuedOperations(1000)))
                .start();
        SimBank sender = small.bank(0);
        var stall = small.network().hold(envelope -> envelope.carries(ClientMessage.Submit.class));
        List<Payment> burst = sender.submit(transfersWithin(sender, 900));
        small.runFor(ofMillis(500));
        assertEquals(11, sender.gateway().core().status().batchesInFlight());

        stall.end();
        small.within(ofMillis(500)).awaitAnswers(burst);
        assertTrue(burst.stream().allMatch(Payment::isCertified));
    }

    @Test
    void aSteepOverloadFromThirtyBanksEndsWhenItsCauseDoes() {
        new Overload(37).play();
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

    @Test
    void aSearchThatFailedIsNotBegunAgainAtOnce() {
        var askedMillis = new TreeMap<Long, List<Long>>();
        consortium.network().drop(envelope -> {
            if (!(envelope.message() instanceof ClientMessage.Query(var id, var _, Question.Chain _)))
                return envelope.carries(ClientMessage.Executed.class);
            askedMillis
                    .computeIfAbsent(id, _ -> new ArrayList<>())
                    .add(consortium.now().toMillis());
            return true;
        });
        alice.pay(bob, 5);
        consortium.runFor(ofSeconds(20));

        List<List<Long>> newestFirst = List.copyOf(askedMillis.reversed().values());
        long pauseMillis = newestFirst.get(0).getFirst() - newestFirst.get(1).getLast();
        assertTrue(pauseMillis >= 1000, pauseMillis + " ms");
    }

    private static List<Operation.Transfer> transfersWithin(SimBank bank, int count) {
        return Stream.generate(() -> new Operation.Transfer(
                        bank.newId(), bank.account(0).id(), bank.account(1).id(), 1))
                .limit(count)
                .toList();
    }

    private List<Operation.Transfer> transfers(int count) {
        return Stream.generate(() -> new Operation.Transfer(bank.newId(), alice.id(), bob.id(), 1))
                .limit(count)
                .toList();
    }
}
