package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.client.Answer;
import meridian.client.Basis;
import meridian.client.GatewayState;
import meridian.client.Status;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.Finding;
import meridian.protocol.message.Message;
import meridian.protocol.message.Question;
import meridian.protocol.operation.Operation;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Payment;
import meridian.testkit.simulation.SimAccount;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

/// Exactly-once across a gateway's crashes, lost disks and takeovers.
class GatewayLivesTest {
    private final Consortium consortium = Simulation.withSeed(102).standbys(1).start();
    private final SimAccount alice = consortium.accountHolding(1000);
    private final SimAccount bob = consortium.accountHolding(0);
    private final SimBank bank = alice.bank();

    @Test
    void aCrashAtAnyMomentOfAPaymentNeverPaysItTwice() {
        int payments = 0;
        for (long nanos = 1000; nanos < 50_000_000; nanos *= 2) {
            Payment payment = alice.pay(bob, 1);
            consortium.runFor(ofNanos(nanos));
            bank.gateway().cutPower();
            bank.gateway().start();
            consortium.awaitCertificate(bank.submit(payment.operation()));
            payments++;
        }
        assertEquals(payments, paidToBob());
    }

    @Test
    void aStartingGatewaySendsNothingUntilItCanSendToEveryMember() {
        var copies = new AtomicInteger();
        consortium.network().watch(envelope -> {
            if (envelope.carries(ClientMessage.Submit.class)) copies.incrementAndGet();
        });
        for (int start = 0; start < 5; start++) {
            copies.set(0);
            bank.gateway().restart();
            consortium.runFor(ofSeconds(1));
            assertEquals(GatewayState.WRITING, bank.gateway().core().status().state());
            assertEquals(consortium.members().size(), copies.get(), "a member that connects late needs another copy");
        }
    }

    @Test
    void anEmptyOrDamagedIndexIsRebuiltFromTheLedger() {
        Payment payment = consortium.awaitCertificate(alice.pay(bob, 10));
        bank.gateway().wipe();
        bank.gateway().start();
        assertReplayOf(payment);

        consortium.runFor(ofSeconds(1));
        bank.gateway().damageIndex();
        assertReplayOf(payment);
        assertEquals(10, paidToBob());
    }

    @Test
    void theQuestionThatMeetsTheDamageDoesNotHearThatAPaidIdIsUnused() {
        Payment payment = consortium.awaitCertificate(alice.pay(bob, 10));
        consortium.runFor(ofSeconds(1));
        bank.gateway().damageIndex();

        var used = bank.gateway().core().usedAmong(List.of(payment.operation().id()), 0, ofSeconds(5));
        consortium.await("the answer", used::isDone);
        assertTrue(used.join().get(0));
    }

    @Test
    void aWriterWhoseRepairTakesLongPaysThroughItsSpareMeanwhile() {
        Payment payment = consortium.awaitCertificate(alice.pay(bob, 10));
        var writer = bank.gateway();
        var _ = bank.addSpare();
        consortium.runFor(ofSeconds(2));
        writer.damageIndex();
        writer.hangIndex();

        var again = writer.submit(payment.operation(), null, ofSeconds(3));
        consortium.await("the answer", again::isDone);
        assertEquals(payment.answer().height(), again.join().height());
    }

    @Test
    void aBatchOfAnEarlierLifeThatArrivesLateIsVoid() {
        var held = consortium
                .network()
                .hold(envelope -> envelope.message() instanceof ClientMessage.Submit(var batch) && batch.count() == 1);
        Payment old = alice.pay(bob, 10);
        consortium.runFor(ofMillis(50));
        bank.gateway().restart();
        consortium.awaitService();
        assertNull(bank.awaitRead(gateway -> gateway.lookup(old.operation().id(), 0))
                .answer());

        held.end();
        consortium.runFor(ofSeconds(1));
        assertEquals(0, paidToBob());
        consortium.awaitCertificate(old);
        assertEquals(10, paidToBob());
    }

    @Test
    void aWriterThatTakesOverAgainIsSafeFromATakeoverThatWasGivenUp() {
        SimGateway writer = bank.gateway();
        SimGateway spare = bank.addSpare();
        var held = consortium
                .network()
                .hold(envelope -> envelope.isFrom(spare) && envelope.carries(ClientMessage.Submit.class));
        bank.switchTo(spare);
        consortium.runFor(ofSeconds(1));
        consortium.network().drop(envelope -> envelope.isTo(spare));
        bank.switchTo(writer);
        consortium.runFor(ofSeconds(1));
        held.end();
        consortium.runFor(ofSeconds(2));

        assertEquals(GatewayState.WRITING, writer.core().status().state());
        consortium.awaitCertificate(alice.pay(bob, 10));
    }

    @Test
    void beforeItsOpeningAGatewayWithNoQuorumSaysUnknownAndNeverRefusedOrNotFound() {
        consortium.voters().subList(0, 2).forEach(SimNode::kill);
        bank.gateway().restart();
        Payment payment = alice.pay(bob, 10);
        var lookup = bank.gateway().lookup(bank.newId(), 0);
        consortium.await("the answers", () -> payment.isAnswered() && lookup.isDone());

        assertEquals(Status.UNKNOWN, payment.status());
        assertTrue(lookup.isCompletedExceptionally());
    }

    @Test
    void aNodeCannotHideBatchesFromAGatewayThatRebuilds() {
        Payment first = consortium.awaitCertificate(alice.pay(bob, 10));
        Payment last = consortium.awaitCertificate(alice.pay(bob, 20));
        bank.gateway().restart();
        consortium.awaitService();
        var lies = consortium.network().alter(envelope -> withGaps(envelope.message()));
        bank.gateway().wipe();
        bank.gateway().start();
        consortium.runFor(ofSeconds(1));
        lies.end();

        assertReplayOf(first);
        assertReplayOf(last);
    }

    @Test
    void aRebuildThatReadsAheadOverUnevenPagesMissesNoId() {
        var random = new Random(1);
        var samples = new ArrayList<Payment>();
        for (int burst = 0; burst < 30; burst++) {
            var transfers = Stream.generate(() -> new Operation.Transfer(bank.newId(), alice.id(), bob.id(), 5000));
            samples.add(consortium.awaitCertificate(
                    bank.submit(transfers.limit(8000).toList()).getLast()));
            consortium.runFor(ofMillis(random.nextInt(5) == 0 ? 1000 : 10));
        }
        var askedAfter = new ArrayList<Question.Chain>();
        consortium.network().watch(envelope -> {
            if (envelope.message() instanceof ClientMessage.Query(var _, var _, Question.Chain asked))
                askedAfter.add(asked);
        });
        bank.gateway().wipe();
        bank.gateway().start();

        samples.forEach(this::assertReplayOf);
        assertTrue(
                askedAfter.stream()
                                .map(Question.Chain::afterSequence)
                                .distinct()
                                .count()
                        < askedAfter.stream().distinct().count(),
                "it never asked for several pages at once");
    }

    @Test
    void noOneMemberSetsThePaceOfAnOpening() {
        for (int burst = 0; burst < 10; burst++) {
            var transfers = Stream.generate(() -> new Operation.Transfer(bank.newId(), alice.id(), bob.id(), 5000));
            consortium.awaitCertificate(
                    bank.submit(transfers.limit(8000).toList()).getLast());
        }
        var servers = new ArrayList<String>();
        consortium.network().watch(envelope -> {
            if (envelope.message() instanceof ClientMessage.Reply reply && reply.finding() instanceof Finding.Chain)
                servers.add(envelope.from());
        });
        bank.gateway().wipe();
        bank.gateway().start();
        consortium.awaitService();

        assertTrue(servers.stream().distinct().count() >= 3, () -> "the pages came from " + servers);
    }

    @Test
    void callersKeepWaitingThroughARebuildAndAreAnsweredAsFirstAttempts() {
        var payments = new ArrayList<Payment>();
        for (int i = 0; i < 20; i++) {
            payments.add(alice.pay(bob, 1));
            if (i == 10) bank.gateway().damageIndex();
            consortium.runFor(ofMillis(1));
        }
        consortium.await("the answers", () -> payments.stream().allMatch(Payment::isAnswered));

        assertTrue(payments.stream()
                .allMatch(payment -> payment.isCertified() && !payment.answer().replayed()));
    }

    @Test
    void aNewLifeAtAnyMomentOfALargeBatchNeverPaysItTwice() {
        int payments = 0;
        for (long nanos = 1000; nanos < 50_000_000; nanos *= 4) {
            var declined = Stream.generate(() -> new Operation.Transfer(bank.newId(), alice.id(), bob.id(), 5000));
            var transfers = Stream.concat(
                    declined.limit(500), Stream.of(new Operation.Transfer(bank.newId(), alice.id(), bob.id(), 1)));
            List<Payment> large = bank.submit(transfers.toList());
            consortium.runFor(ofNanos(nanos));
            bank.switchTo(bank.gateway());
            consortium.awaitCertificate(large.getLast());
            payments++;
        }
        assertEquals(payments, paidToBob());
    }

    @Test
    void aSpareTakesOverAndKnowsEveryId() {
        SimGateway old = bank.gateway();
        SimGateway spare = bank.addSpare();
        Payment before = consortium.awaitCertificate(alice.pay(bob, 10));
        Payment inFlight = alice.pay(bob, 20);
        consortium.runFor(ofMillis(1));
        old.cutPower();
        bank.switchTo(spare);

        consortium.within(ofSeconds(1)).awaitCertificate(inFlight);
        assertReplayOf(before);
        assertEquals(30, paidToBob());
    }

    @Test
    void aSupersededGatewayStopsWritingAndCanTakeOverAgain() {
        SimGateway old = bank.gateway();
        SimGateway spare = bank.addSpare();
        bank.switchTo(spare);
        consortium.await("the takeover", () -> old.core().status().state() == GatewayState.SUPERSEDED);
        Payment viaSpare = consortium.awaitCertificate(alice.pay(bob, 10));

        var stall = consortium.network().hold(envelope -> envelope.carries(ClientMessage.Submit.class));
        var open = old.lookup(alice.pay(bob, 1).operation().id(), 0);
        consortium.await("the lookup", open::isDone);
        assertEquals(Status.PENDING, requireNonNull(open.join().answer()).status());
        stall.end();

        bank.switchTo(old);
        consortium.awaitService();
        assertReplayOf(viaSpare);
    }

    @Test
    void twoGatewaysThatAreGivenTheSameTransfersPayEachOnce() {
        List<SimGateway> both = List.of(bank.gateway(), bank.addSpare());
        var dice = consortium.newDice();
        var payments = new ArrayList<Payment>();
        for (int round = 0; round < 12; round++) {
            bank.switchTo(both.get(round % 2));
            for (int i = 0; i < 5; i++) {
                Payment payment = alice.pay(bob, 1);
                payment.retryAt(both.get((round + 1) % 2));
                payments.add(payment);
                consortium.runFor(ofMillis(dice.nextInt(8)));
            }
        }
        consortium.runFor(ofSeconds(2));
        bank.switchTo(bank.gateway());
        consortium.within(ofSeconds(10)).awaitAnswers(payments);
        assertEquals(payments.size(), paidToBob());
    }

    @Test
    void aGatewayThatStartsFiveEpochsBehindFollowsTheCommitteeFromTheGenesis() {
        Payment old = consortium.awaitCertificate(alice.pay(bob, 10));
        bank.gateway().wipe();
        for (int epoch = 0; epoch < 5; epoch++) replace(consortium.members().getFirst());
        bank.gateway().start();

        assertReplayOf(old);
        assertNotNull(
                bank.awaitRead(gateway -> gateway.receipt(old.operation().id())).receipt());
        assertEquals(
                consortium.committee().epoch(), bank.gateway().core().status().epoch());
    }

    @Test
    void batchesInFlightAtTheEndOfAnEpochNeedNoResend() {
        consortium.voters().getFirst().kill();
        long epoch = consortium.committee().epoch();
        for (int after = 0; after < 20; after += consortium.committee().epoch() > epoch ? 1 : 0) {
            Payment payment = bank.account(0).pay(bob, 1);
            consortium.within(ofMillis(150)).await("the answer", payment::isCertified);
            assertTrue(consortium.now().toSeconds() < 30);
        }
    }

    /// Bob's own gateway has not seen the payments' heights, so it has to be given one.
    private long paidToBob() {
        long height = Math.max(consortium.height(), consortium.checker().banks().highestEarly());
        return bob.bank()
                .awaitRead(gateway -> gateway.balance(bob.id(), height))
                .state()
                .orElseThrow()
                .balance();
    }

    private void replace(SimNode member) {
        member.kill();
        consortium.awaitNextCommittee();
        member.start();
        consortium.awaitCaughtUp(member);
    }

    /// Each way of leaving one batch out of a page of history.
    private static List<Message> withGaps(Message message) {
        if (!(message instanceof ClientMessage.Reply reply && reply.finding() instanceof Finding.Chain page)) {
            return List.of(message);
        }
        return IntStream.range(0, page.links().size())
                .<Message>mapToObj(missing -> {
                    var links = new ArrayList<>(page.links());
                    links.remove(missing);
                    var shorter = new Finding.Chain(links, page.last());
                    return new ClientMessage.Reply(reply.id(), reply.handovers(), reply.anchor(), shorter);
                })
                .toList();
    }

    private void assertReplayOf(Payment original) {
        Answer first = original.answer();
        Answer again =
                consortium.awaitCertificate(bank.submit(original.operation())).answer();
        assertEquals(
                new Answer(first.status(), first.reason(), first.height(), first.index(), true, Basis.COMMIT), again);
    }
}
