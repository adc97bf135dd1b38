package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import meridian.client.ClientSettings;
import meridian.protocol.operation.Operation;
import meridian.replica.follower.FollowerSettings;
import meridian.testkit.ExpectedFailure;
import meridian.testkit.KnownBug;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Payment;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.machine.Costs;
import org.junit.jupiter.api.Test;

/// Where the load is beyond what some machine can take, refusals are true, and all is well soon afterwards.
class KnownCapacityTest {
    /// A real state is seconds old once it has been fetched, so blocks must close the gap. A simulated one is not.
    private static final long NO_SNAPSHOTS = 1L << 40;

    /// A hundredth of the usual.
    private static final int QUEUE = 1000;

    /// A member sends 100 MiB/s to those who catch up. Here that is a thousand times less, and the load stands for
    /// a thousand times more.
    @Test
    void aRestartedMemberCatchesUpOnceALoadThatOutrunsItHasEased() {
        restartAMemberUnder(4000);
    }

    @Test
    void itDoesAtTheRateOfABurst() {
        restartAMemberUnder(60);
    }

    @Test
    @KnownBug("it has fallen further behind")
    void itGainsWhileThatLoadLasts() {
        Consortium consortium = withSlowCatchingUp();
        SimNode member = consortium.members().getLast();
        payForEver(consortium, () -> 4000);
        member.kill();
        consortium.runFor(ofSeconds(3));
        member.start();
        consortium.runFor(ofSeconds(1));
        long gap = consortium.height() - member.height();

        consortium.runFor(ofSeconds(2));

        long later = consortium.height() - member.height();
        assertTrue(member.isUp());
        ExpectedFailure.promise(() -> assertTrue(later <= Math.max(gap, 2), "it has fallen further behind"));
    }

    /// For their first five seconds, cold members take ten times as long.
    @Test
    void whatColdMembersCauseToBeRefusedIsNotPaidAndPaysOnceWhenTheyAreWarm() {
        assertTrue(refusalsWhileMembersStartWith(0.1) > 0, "nothing was refused");
    }

    @Test
    @KnownBug("transfers refused")
    void coldMembersCauseNoRefusalsOfWhatFitsTheQueue() {
        long refusals = refusalsWhileMembersStartWith(0.1);
        ExpectedFailure.promise(() -> assertEquals(0, refusals, "transfers refused"));
    }

    @Test
    void warmOnesDoNot() {
        assertEquals(0, refusalsWhileMembersStartWith(1), "transfers refused");
    }

    /// The ledger takes about 100 a second, and the gateway has accepted its whole queue before it could know.
    @Test
    void aLightLoadIsServedFiveSecondsAfterAnOverloadThatFilledAQueueAtOnce() {
        assertTrue(isServedAfterABurstOf(QUEUE), "a light load is not served");
    }

    @Test
    void itIsAfterASmallerOne() {
        assertTrue(isServedAfterABurstOf(QUEUE / 5));
    }

    @Test
    void whatIsShedOfAQueueIsItsEndAndPaysOnceWhenItIsSentAgain() {
        Consortium consortium = withASmallQueue();
        SimBank bank = consortium.bank(0);
        limitMembers(consortium, 1, Costs.REAL.scaled(16_000, 1));
        long before = bank.account(1).certifiedBalance();
        List<Operation.Transfer> transfers = transfers(bank, QUEUE);
        List<Payment> first = bank.submit(transfers);
        List<Payment> resent = bank.submit(transfers);
        consortium
                .within(ofSeconds(6))
                .await("every answer", () -> resent.getLast().isAnswered());

        consortium.runFor(ofSeconds(10));
        int paid = (int)
                first.stream().takeWhile(kept -> !kept.status().isTurnedAway()).count();
        assertTrue(paid < QUEUE);
        assertEquals(before + paid, bank.account(1).certifiedBalance());
        for (List<Payment> call : List.of(first, resent))
            call.subList(paid, QUEUE)
                    .forEach(shed -> assertTrue(shed.answer().status().isTurnedAway()));

        limitMembers(consortium, 1, Costs.REAL);
        consortium.within(ofSeconds(5)).awaitAnswers(bank.submit(transfers));
        assertEquals(before + QUEUE, bank.account(1).certifiedBalance());
    }

    private static boolean isServedAfterABurstOf(int count) {
        Consortium consortium = withASmallQueue();
        limitMembers(consortium, 1, Costs.REAL.scaled(16_000, 1));
        var _ = pay(consortium.bank(0), count);
        consortium.runFor(ofSeconds(5));
        return consortium.runUntil(ofSeconds(1), pay(consortium.bank(0), 1).getFirst()::isCertified);
    }

    private static long refusalsWhileMembersStartWith(double cores) {
        Consortium consortium = withASmallQueue();
        Costs costs = Costs.REAL.scaled(2000, 1);
        limitMembers(consortium, cores, costs);
        SimBank bank = consortium.bank(0);
        long before = bank.account(1).certifiedBalance();
        List<Operation.Transfer> transfers = transfers(bank, QUEUE);
        var payments = new ArrayList<Payment>();
        for (int sent = 0; sent < QUEUE; sent += 20) {
            payments.addAll(bank.submit(transfers.subList(sent, sent + 20)));
            consortium.runFor(ofMillis(100));
        }
        limitMembers(consortium, 1, costs);
        consortium.await("every first answer", () -> payments.stream().allMatch(Payment::isAnswered));

        long refusals = payments.stream()
                .filter(payment -> payment.status().isTurnedAway())
                .count();
        consortium.within(ofSeconds(5)).awaitCertificate(pay(bank, 1).getFirst());
        assertEquals(before + 1 + QUEUE - refusals, bank.account(1).certifiedBalance(), "a refused transfer was paid");
        consortium.within(ofSeconds(5)).awaitAnswers(bank.submit(transfers));
        assertEquals(before + 1 + QUEUE, bank.account(1).certifiedBalance());
        return refusals;
    }

    private static Consortium withASmallQueue() {
        return Simulation.withSeed(1)
                .cores(4)
                .banks(2)
                .tuned(tuning -> tuning.with(
                        ClientSettings.DEFAULT.withMaxBatchOperations(40).withMaxQueuedOperations(QUEUE)))
                .start();
    }

    private static void limitMembers(Consortium consortium, double cores, Costs costs) {
        consortium.members().forEach(member -> member.limitCores(cores, costs));
    }

    private static Consortium withSlowCatchingUp() {
        return Simulation.withSeed(1)
                .cores(4)
                .banks(2)
                .tuned(tuning -> tuning.with(withBulkPace(tuning.follower(), 100 << 10)))
                .start();
    }

    private static void restartAMemberUnder(int perSecond) {
        Consortium consortium = withSlowCatchingUp();
        SimNode member = consortium.members().getLast();
        Duration easesAt = consortium.now().plusSeconds(10);
        payForEver(consortium, () -> consortium.now().compareTo(easesAt) < 0 ? perSecond : 60);
        member.kill();
        consortium.runFor(ofSeconds(5));
        member.start();

        boolean isLevel = consortium.runUntil(
                ofSeconds(perSecond > 60 ? 120 : 15), () -> member.height() >= consortium.height() - 2);
        assertTrue(member.isUp());
        assertTrue(isLevel, "it is still behind");
    }

    private static FollowerSettings withBulkPace(FollowerSettings usual, long bytesPerSecond) {
        return new FollowerSettings(
                usual.storage(),
                NO_SNAPSHOTS,
                usual.chunkLevel(),
                usual.replyBytes(),
                usual.relayPause(),
                usual.patience(),
                bytesPerSecond,
                usual.backfillBytesPerSecond());
    }

    private static void payForEver(Consortium consortium, IntSupplier perSecond) {
        var _ = pay(consortium.bank(0), perSecond.getAsInt() / 10);
        consortium.after(ofMillis(100), () -> payForEver(consortium, perSecond));
    }

    private static List<Payment> pay(SimBank bank, int count) {
        return bank.submit(transfers(bank, count));
    }

    private static List<Operation.Transfer> transfers(SimBank bank, int count) {
        return Stream.generate(() -> new Operation.Transfer(
                        bank.newId(), bank.account(0).id(), bank.account(1).id(), 1))
                .limit(count)
                .toList();
    }
}
