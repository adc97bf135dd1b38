package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import meridian.client.Answer;
import meridian.client.Await;
import meridian.client.Feed;
import meridian.client.LedgerFacts;
import meridian.client.Lookup;
import meridian.client.Reasons;
import meridian.client.Status;
import meridian.client.core.Gateway;
import meridian.protocol.operation.Operation;
import meridian.protocol.proof.BalanceProof;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimGateway;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// A read is confirmed by a quorum unless its caller says by name that it has seen nothing higher.
class OwnFloorTest extends ReadsAtTwoGateways {
    @Test
    void anOlderLeastHeightDoesNotTakeAReadBelowWhatTheOtherGatewayReturned() {
        long old = await(spare.balance(alice.id(), 0)).height();
        consortium.network().isolate(List.of(spare, consortium.voters().getFirst()));
        assertTrue(send(writer, transfer()).isApplied());

        var stale = spare.balance(alice.id(), old);
        consortium.await("the read to end", stale::isDone);
        assertTrue(stale.isCompletedExceptionally());
    }

    @ParameterizedTest
    @CsvSource({"false, FIRST", "false, COMMIT", "true, FIRST", "true, COMMIT"})
    void noKindOfReadIsBelowTheSameGatewaysLastAnswer(boolean isSpare, Await await) {
        SimGateway gateway = isSpare ? spare : writer;
        var reads = everyKindOfRead(gateway);
        for (var read : reads) {
            long told =
                    await(gateway.submit(transfer(), null, await, ofSeconds(5))).height();
            assertTrue(told > 0 && await(read.get()) >= told, "read " + reads.indexOf(read));
        }
    }

    private List<Supplier<CompletableFuture<Long>>> everyKindOfRead(SimGateway gateway) {
        Gateway own = gateway.core().withOwnFloor();
        return List.of(
                () -> own.balance(alice.id(), 1, ofSeconds(5)).thenApply(BalanceProof::height),
                () -> own.feed(1, 0, 1, ofSeconds(5)).thenApply(Feed::asOf),
                () -> own.facts(1, ofSeconds(5)).thenApply(LedgerFacts::height),
                () -> own.lookup(bank.newId(), 1, ofSeconds(5)).thenApply(Lookup::asOf),
                () -> own.rosterProof(1, ofSeconds(5))
                        .thenApply(proof -> proof.anchor().commit().height()),
                () -> own.certifiedHeight(1, ofSeconds(5)));
    }

    @Test
    void aGatewayThatStartsInAnOutageDoesNotGoBelowItsLastLifesAnswers() {
        leaveTheStandbyBehind(() -> await(writer.submit(transfer(), null, Await.COMMIT, ofSeconds(5))));
        writer.restart();
        consortium.runFor(ofSeconds(3));

        var lower = writer.balance(alice.id(), 1, true);
        consortium.await("the read to end", lower::isDone);
        assertTrue(lower.isCompletedExceptionally());
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void norDoesOneThatLostPower(boolean isSpare, boolean hasPaid) {
        SimGateway gateway = isSpare ? spare : writer;
        var given = new AtomicLong();
        leaveTheStandbyBehind(() -> {
            given.set(
                    hasPaid
                            ? await(gateway.submit(transfer(), null, Await.COMMIT, ofSeconds(5)))
                                    .height()
                            : await(gateway.balance(alice.id(), 0)).height());
            gateway.cutPower();
        });
        gateway.start();
        consortium.runFor(ofSeconds(3));

        var next = gateway.balance(alice.id(), 1, true);
        consortium.await("the read to end", next::isDone);

        assertTrue(next.isCompletedExceptionally() || next.join().height() >= given.get(), "the read went back");
    }

    @Test
    void norDoesOneWhoseDiskHungUntilItLostPower() {
        var given = new AtomicLong();
        leaveTheStandbyBehind(() -> {
            writer.holdHeightsUntil(new CompletableFuture<>());
            for (int read = 0; read < 2; read++)
                given.accumulateAndGet(
                        await(writer.balance(alice.id(), 0).handle((proof, _) -> proof == null ? 0 : proof.height())),
                        Math::max);
            writer.cutPower();
        });
        writer.start();
        consortium.runFor(ofSeconds(3));

        var next = writer.balance(alice.id(), 1, true);
        consortium.await("the read to end", next::isDone);

        assertTrue(next.isCompletedExceptionally() || next.join().height() >= given.get(), "the read went back");
    }

    @Test
    void noHeightIsGivenBeforeTheDiskHasIt() {
        consortium.runFor(ofSeconds(2));
        var disk = new CompletableFuture<Void>();
        writer.holdHeightsUntil(disk);
        var paid = writer.submit(transfer(), null, Await.COMMIT, ofSeconds(5));
        var read = writer.balance(alice.id(), 0);
        consortium.runFor(ofMillis(800));
        assertFalse(paid.isDone() || read.isDone());

        disk.complete(null);
        consortium.runFor(ofMillis(10));
        assertTrue(paid.isDone() && paid.join().isApplied() && read.isDone());
    }

    @Test
    void aGatewayWhoseDiskHangsEndsEveryCallAndLeavesTheAnswersToItsSpare() {
        consortium.runFor(ofSeconds(2));
        var disk = new CompletableFuture<Void>();
        writer.holdHeightsUntil(disk);
        Operation paid = transfer();
        var write = writer.submit(paid, null, Await.COMMIT, ofSeconds(2));
        var read = writer.core().facts(0, ofSeconds(2));
        consortium.runFor(ofMillis(2500));
        assertTrue(write.isDone() && write.join().status() == Status.PENDING && read.isCompletedExceptionally());
        assertEquals(Reasons.STALLED, writer.core().status().problem());
        assertTrue(send(spare, paid).isApplied() && send(spare, transfer()).isApplied());

        var waiting = writer.submit(transfer(), null, Await.COMMIT, ofSeconds(5));
        consortium.runFor(ofSeconds(1));
        disk.complete(null);
        assertTrue(await(waiting).isApplied());
        consortium.await("health", () -> writer.core().status().canPay());
    }

    @Test
    void aDiskThatFailsLeavesTheAnswerPending() {
        consortium.runFor(ofSeconds(2));
        writer.holdHeightsUntil(CompletableFuture.failedFuture(new IOException("the disk is gone")));

        var paid = writer.submit(transfer(), null, Await.COMMIT, ofSeconds(5));
        assertEquals(Status.PENDING, await(paid).status());
    }

    @Test
    void norDoesASpareThatStartedOnANewDiskWhileThereWasAQuorum() {
        leaveTheStandbyBehind(() -> {
            await(spare.balance(alice.id(), 0));
            spare.wipe();
            spare.start();
            consortium.runFor(ofSeconds(3));
        });

        var lower = spare.balance(alice.id(), 1, true);
        consortium.await("the read to end", lower::isDone);
        assertTrue(lower.isCompletedExceptionally());
    }

    /// Its folder may be new or an old copy, and nothing in it can say so.
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesOneThatStartsOnANewDiskInTheOutage(boolean isSpare) {
        SimGateway gateway = isSpare ? spare : writer;
        var given = new AtomicLong();
        leaveTheStandbyBehind(() -> {
            given.set(await(gateway.balance(alice.id(), 0)).height());
            gateway.wipe();
        });
        gateway.start();
        consortium.runFor(ofSeconds(3));

        for (var read : everyKindOfRead(gateway)) {
            var height = read.get();
            consortium.await("the read to end", height::isDone);
            assertTrue(height.isCompletedExceptionally() || height.join() >= given.get(), "the read went back");
        }
    }

    @Test
    void aGatewayThatStartsInAnOutageServesReadsAtTheCallersFloorOnceAQuorumHasAnswered() {
        Operation paid = transfer();
        long height = send(writer, paid).height();
        consortium.runFor(ofSeconds(1));
        var away = List.copyOf(consortium.voters().subList(0, 2));
        away.forEach(Host::kill);
        writer.restart();
        consortium.runFor(ofSeconds(3));
        var early = writer.balance(alice.id(), height, true);
        consortium.await("the read to end", early::isDone);
        assertTrue(early.isCompletedExceptionally());

        away.forEach(Host::start);
        consortium.runFor(ofSeconds(10));
        away.forEach(Host::kill);
        consortium.runFor(ofSeconds(3));
        assertEquals(
                999,
                await(writer.balance(alice.id(), height, true))
                        .state()
                        .orElseThrow()
                        .balance());
        assertTrue(await(writer.lookup(paid.id(), height, true)).asOf() >= height);
    }

    @Test
    void aGatewayThatIsCutOffCallsNoIdUnusedThatTheOtherHasPaid() {
        Operation earlier = transfer();
        long height = send(writer, earlier).height();
        consortium.runFor(ofSeconds(1));
        Gateway own = writer.core().withOwnFloor();
        assertNull(await(own.lookup(bank.newId(), height, ofSeconds(2))).answer());
        consortium.network().isolate(List.of(writer, followers().getFirst()));
        Operation paid = transfer();
        assertTrue(send(spare, paid).isApplied());

        var lookup = own.lookup(paid.id(), height, ofSeconds(2));
        var receipt = own.receipt(paid.id(), height, ofSeconds(2));
        consortium.await("the reads to end", () -> lookup.isDone() && receipt.isDone());
        assertTrue(lookup.isCompletedExceptionally() && receipt.isCompletedExceptionally(), "it is called unused");
        requireProven(own.lookup(earlier.id(), height, ofSeconds(2)));
    }

    @Test
    void aStandbyThatHearsNoMemberStillServesReadsAtTheCallersFloor() {
        long height = send(writer, transfer()).height();
        consortium.runFor(ofSeconds(1));
        consortium.members().forEach(Host::kill);
        consortium.runFor(ofSeconds(10));

        requireProven(writer.balance(alice.id(), height, true));
        requireProven(writer.core().withOwnFloor().facts(height, ofSeconds(2)));
        requireProven(writer.core().withOwnFloor().feed(1, 0, height, ofSeconds(2)));
    }

    @Test
    void aStandbyThatLacksTheGatewaysLastCertificateStillServesThem() {
        long height = send(writer, transfer()).height();
        leaveTheStandbyBehind(() -> {});

        height = await(writer.balance(alice.id(), height, true)).height();
        height = await(writer.core().withOwnFloor().feed(1, 0, height, ofSeconds(5)))
                .asOf();
        requireProven(writer.core().withOwnFloor().facts(height, ofSeconds(5)));
        assertTrue(height < writer.core().status().height());
    }

    @Test
    void butNotBelowAHeightThatTheGatewayHasReturned() {
        leaveTheStandbyBehind(() -> await(writer.balance(alice.id(), 0)));

        var lower = writer.balance(alice.id(), 1, true);
        consortium.await("the read to end", lower::isDone);
        assertTrue(lower.isCompletedExceptionally());
    }

    @Test
    void norBelowThatOfAnEarlyAnswer() {
        leaveTheStandbyBehind(() -> assertTrue(send(writer, transfer()).basis().isEarly()));

        var lower = writer.balance(alice.id(), 1, true);
        consortium.await("the read to end", lower::isDone);
        assertTrue(lower.isCompletedExceptionally());
    }

    @Test
    void norBelowAnEntryOfWhichTheInboxMayHaveTold() {
        var told = new AtomicLong();
        leaveTheStandbyBehind(() -> {
            SimBank payer = consortium.bank(1);
            var credit = new Operation.Transfer(payer.newId(), payer.account(0).id(), alice.id(), 1);
            told.set(send(payer.gateway(), credit).height());
            consortium.runFor(ofSeconds(2));
            assertFalse(await(spare.core().post().feed(told.get(), 0, ofSeconds(5)))
                    .proven()
                    .entries(0)
                    .isEmpty());
        });

        var next = spare.balance(alice.id(), 1, true);
        consortium.await("the read to end", next::isDone);
        assertTrue(next.isCompletedExceptionally() || next.join().height() >= told.get(), "the read went back");
    }

    @Test
    void aReadWithNoCallerReturnsNoSuchHeight() {
        long height = send(writer, transfer()).height();
        leaveTheStandbyBehind(() -> {
            await(writer.core().withNoCaller().facts(0, ofSeconds(5)));
            await(writer.core().withNoCaller().feed(1, 0, 0, ofSeconds(5)));
        });

        requireProven(writer.balance(alice.id(), height, true));
    }

    @Test
    void theHeightOfTheEpochsCoversTheirLastHandoverInAnOutage() {
        send(writer, transfer());
        EpochsTest.handOver(consortium, consortium.voters().getFirst());
        consortium.runFor(ofSeconds(5));
        consortium.members().forEach(Host::kill);
        consortium.runFor(ofSeconds(10));

        long asOf = await(writer.core().withOwnFloor().certifiedHeight(1, ofSeconds(5)));
        var epochs = await(writer.core().epochs(ofSeconds(5)));
        assertTrue(asOf >= epochs.handoversFrom(0).getLast().last().height());
    }

    /// It cannot tell its disk from an old copy: see docs/limits.md.
    @Test
    void aStandbyThatStartsInTheOutageAnswersNothingBeforeItHasCaughtUp() {
        long height = send(writer, transfer()).height();
        leaveTheStandbyBehind(() -> {});
        followers().forEach(Host::restart);
        consortium.runFor(ofSeconds(10));

        var early = writer.balance(alice.id(), height, true);
        consortium.await("the read to end", early::isDone);
        assertTrue(early.isCompletedExceptionally());

        consortium.members().forEach(Host::start);
        consortium.runFor(ofSeconds(10));
        requireProven(writer.balance(alice.id(), height, true));
    }

    private void leaveTheStandbyBehind(Runnable beforeTheOutage) {
        consortium.runFor(ofSeconds(2));
        var cut = consortium.network().isolate(followers());
        consortium.runFor(ofSeconds(2));
        beforeTheOutage.run();
        consortium.members().forEach(Host::kill);
        consortium.runFor(ofSeconds(1));
        cut.end();
        consortium.runFor(ofSeconds(10));
    }

    @Test
    void aGatewayThatRestartsInAnOutageStillKnowsItsOutcomes() {
        Operation paid = transfer();
        long height = send(spare, paid).height();
        consortium.runFor(ofSeconds(1));
        consortium.voters().subList(0, 2).forEach(Host::kill);

        writer.restart();
        consortium.runFor(ofSeconds(3));

        requireKnown(paid, height);
    }

    /// A resend has no `as_of` that could go back.
    private void requireKnown(Operation paid, long height) {
        Answer again = send(writer, paid);
        assertTrue(again.isApplied() && again.replayed() && again.height() == height, again::toString);
    }

    @Test
    void andOneThatThenReachesNoNode() {
        Operation paid = transfer();
        long height = send(writer, paid).height();
        // A crash takes the index's last batches.
        for (int later = 0; later < 50; later++) send(writer, transfer());
        consortium.runFor(ofSeconds(1));
        consortium.nodes().forEach(Host::kill);

        writer.restart();
        consortium.runFor(ofSeconds(3));

        requireKnown(paid, height);
    }

    @Test
    void aPageFromWithinAHeightDoesNotSendItsReaderBackToTheStartOfThatHeight() {
        send(writer, transfer());
        consortium.runFor(ofSeconds(1));
        consortium.members().forEach(Host::kill);
        consortium.runFor(ofSeconds(3));
        Gateway own = writer.core().withOwnFloor();
        long next = await(own.feed(1, 0, 1, ofSeconds(2))).throughHeight() + 1;

        var page = own.feed(next, 3, 1, ofSeconds(2));
        consortium.await("the read to end", page::isDone);
        assertTrue(page.isCompletedExceptionally());
    }

    @Test
    void everyCallEndsWhenItsGatewayStops() {
        Gateway gateway = writer.core();
        consortium.network().isolate(List.of(writer));
        List<CompletableFuture<?>> calls = List.of(
                gateway.withOwnFloor().rosterProof(1, ofSeconds(5)),
                gateway.withOwnFloor().rosterProof(1, ofSeconds(5)),
                gateway.refreshRoster(_ -> false, ofSeconds(5)),
                gateway.feed(1, 0, 0, ofSeconds(5)));
        consortium.runFor(ofMillis(10));

        gateway.stop();

        assertTrue(calls.stream().allMatch(CompletableFuture::isDone));
    }
}
