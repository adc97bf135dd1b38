package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.ArrayList;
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
import meridian.protocol.message.ClientMessage;
import meridian.protocol.operation.Operation;
import meridian.protocol.proof.BalanceProof;
import meridian.protocol.proof.FeedEntry;
import meridian.protocol.vote.Commit;
import meridian.testkit.ExpectedFailure;
import meridian.testkit.KnownBug;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimAccount;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// A read is confirmed by a quorum unless its caller says by name that it has seen nothing higher.
class OwnFloorTest {
    private final Consortium consortium = Simulation.withSeed(104).standbys(1).start();
    private final SimAccount alice = consortium.accountHolding(1000);
    private final SimAccount bob = consortium.accountHolding(0);
    private final SimBank bank = alice.bank();
    private final SimGateway writer = bank.gateway();
    private final SimGateway spare = bank.addSpare();
    private Runnable endTheLoss = () -> {};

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
        Gateway own = gateway.core().withOwnFloor();
        List<Supplier<CompletableFuture<Long>>> reads = List.of(
                () -> own.balance(alice.id(), 1, ofSeconds(5)).thenApply(BalanceProof::height),
                () -> own.feed(1, 0, 1, ofSeconds(5)).thenApply(Feed::asOf),
                () -> own.facts(1, ofSeconds(5)).thenApply(LedgerFacts::height),
                () -> own.lookup(bank.newId(), 1, ofSeconds(5)).thenApply(Lookup::asOf),
                () -> own.rosterProof(1, ofSeconds(5))
                        .thenApply(proof -> proof.anchor().commit().height()),
                () -> own.certifiedHeight(1, ofSeconds(5)));
        for (var read : reads) {
            long told =
                    await(gateway.submit(transfer(), null, await, ofSeconds(5))).height();
            assertTrue(told > 0 && await(read.get()) >= told, "read " + reads.indexOf(read));
        }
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

    @Test
    void aGatewayThatStartsInAnOutageServesReadsAtTheCallersFloor() {
        Operation paid = transfer();
        long height = send(writer, paid).height();
        consortium.runFor(ofSeconds(1));
        consortium.voters().subList(0, 2).forEach(Host::kill);
        writer.restart();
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

    private List<? extends Host> followers() {
        return consortium.nodes().stream()
                .filter(node -> !consortium.members().contains(node))
                .toList();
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
    void aReadAtALowerFloorHasAnEarlyAnswerWhoseCommitsWereLost() {
        answerEarlyAndLoseTheCommits();

        assertEquals(
                999,
                await(writer.balance(alice.id(), 1, true)).state().orElseThrow().balance());
    }

    @Test
    void theCallerOfAnEarlyAnswerCanReadAtItsHeightWithoutAQuorum() {
        long height = answerEarlyAndLoseTheCommits();
        var balance = writer.balance(alice.id(), height, true);

        requireProven(balance);
        assertEquals(height, balance.join().height());
        assertEquals(999, balance.join().state().orElseThrow().balance());
    }

    @Test
    void membersThatAreFurtherOnProveABalanceAtAnEarlyAnswersHeight() {
        loseTheCommits();
        long height = send(writer, transfer()).height();
        SimBank other = consortium.bank(1);
        var later = other.gateway().submit(new Operation.Cancel(other.newId()), null, ofSeconds(5));
        assertTrue(await(later).height() > height);
        loseTheQuorum();

        assertEquals(height, await(writer.balance(alice.id(), height, true)).height());
    }

    @Test
    void theCallerOfAnEarlyAnswerCanReadTheFeedAtItsHeightWithoutAQuorum() {
        requireProven(writer.core().withOwnFloor().feed(1, 0, answerEarlyAndLoseTheCommits(), ofSeconds(5)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void andItsPagesAreThoseThatTheQuorumLaterCertifies(boolean isSpare) {
        send(writer, transfer());
        consortium.runFor(ofSeconds(1));
        long height = answerEarlyAndLoseTheCommits();
        List<FeedEntry> inTheOutage = feedThrough(height, isSpare ? spare : writer);
        assertEquals(height, inTheOutage.getLast().height());

        endTheLoss.run();
        consortium.voters().subList(0, 2).forEach(Host::start);
        consortium.runFor(ofSeconds(15));
        assertTrue(writer.core().status().height() > height);
        assertEquals(feedThrough(height, writer), inTheOutage);
    }

    private List<FeedEntry> feedThrough(long height, SimGateway gateway) {
        var entries = new ArrayList<FeedEntry>();
        for (long next = 1; next <= height; ) {
            Feed page = await(gateway.core().withOwnFloor().feed(next, 0, height, ofSeconds(5)));
            assertTrue(page.asOf() >= height && page.throughHeight() >= next);
            entries.addAll(page.entries());
            next = page.throughHeight() + 1;
        }
        return entries;
    }

    @Test
    @KnownBug("nothing was proven")
    void norDoesItsReceiptNeedAQuorum() {
        Operation paid = transfer();
        long height = answerEarlyAndLoseTheCommits(writer, paid);
        var receipt = writer.core().withOwnFloor().receipt(paid.id(), height, ofSeconds(5));
        ExpectedFailure.promise(() -> requireProven(receipt));
    }

    @Test
    void aSpareProvesABalanceAtAnEarlyAnswersHeightWithoutAQuorum() {
        requireProven(spare.balance(alice.id(), answerEarlyAndLoseTheCommits(), true));
    }

    @Test
    void aSpareLooksUpTheEarlyAnswerThatItGaveThoughItsWriterHasDied() {
        Operation paid = transfer();
        long height = answerEarlyAndLoseTheCommits(spare, paid);
        writer.kill();
        consortium.runFor(ofSeconds(3));

        requireProven(spare.lookup(paid.id(), height, true));
    }

    @Test
    void soDoesAWriterThatIsToldToTakeOverInTheOutage() {
        Operation paid = transfer();
        long height = answerEarlyAndLoseTheCommits(writer, paid);
        var _ = writer.core().takeOver(ofSeconds(1));
        consortium.runFor(ofSeconds(3));

        requireProven(writer.lookup(paid.id(), height, true));
        assertTrue(send(writer, paid).isApplied());
    }

    @Test
    void soDoesOneThatRestartsInAnOutage() {
        Operation paid = transfer();
        long height = send(spare, paid).height();
        consortium.runFor(ofSeconds(1));
        consortium.voters().subList(0, 2).forEach(Host::kill);

        writer.restart();
        consortium.runFor(ofSeconds(3));

        requireProven(writer.lookup(paid.id(), height, true));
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

        requireProven(writer.lookup(paid.id(), height, true));
    }

    @Test
    void aLateCancelDoesNotMakeASpareForgetItsEarlyAnswer() {
        Operation paid = transfer();
        long height = answerEarlyAndLoseTheCommits(spare, paid);
        assertTrue(send(spare, new Operation.Cancel(paid.id())).isApplied());
        writer.kill();
        consortium.runFor(ofSeconds(3));

        requireProven(spare.lookup(paid.id(), height, true));
        assertTrue(send(spare, paid).isApplied());
    }

    @Test
    void aSpareRepeatsAnEarlyOutcomeThatItHasOnlyLookedUp() {
        Operation paid = transfer();
        long height = answerEarlyAndLoseTheCommits(writer, paid);
        var first = await(spare.lookup(paid.id(), height, true));
        writer.kill();
        consortium.runFor(ofSeconds(3));

        var again = spare.lookup(paid.id(), height, true);
        requireProven(again);
        assertEquals(first.answer(), again.join().answer());
        assertEquals(first.kind(), again.join().kind());
    }

    @Test
    void membersWhoseLastBlockHasNoCommitCertificateProveTheOneBefore() {
        followers().forEach(Host::kill);
        answerEarlyAndLoseTheCommits();

        var balance = spare.balance(alice.id(), 1, true);
        requireProven(balance);
        assertEquals(1000, balance.join().state().orElseThrow().balance());
        requireProven(spare.core().withOwnFloor().feed(1, 0, 1, ofSeconds(2)));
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

    private long answerEarlyAndLoseTheCommits() {
        return answerEarlyAndLoseTheCommits(writer, transfer());
    }

    private long answerEarlyAndLoseTheCommits(SimGateway gateway, Operation operation) {
        loseTheCommits();
        Answer early = send(gateway, operation);
        assertTrue(early.basis().isEarly());
        loseTheQuorum();
        return early.height();
    }

    private void loseTheCommits() {
        consortium.runFor(ofSeconds(1));
        endTheLoss = consortium
                .network()
                .drop(sent -> !sent.carries(ClientMessage.Reply.class)
                        && sent.message().statements().stream()
                                .anyMatch(signed -> signed.statement() instanceof Commit))::end;
    }

    private void loseTheQuorum() {
        consortium.runFor(ofMillis(100));
        consortium.voters().subList(0, 2).forEach(Host::kill);
        consortium.runFor(ofSeconds(1));
    }

    private void requireProven(CompletableFuture<?> read) {
        consortium.await("the read to end", read::isDone);
        assertFalse(read.isCompletedExceptionally(), "nothing was proven");
    }

    private Answer send(SimGateway gateway, Operation operation) {
        return await(gateway.submit(operation, null, ofSeconds(5)));
    }

    private Operation transfer() {
        return new Operation.Transfer(bank.newId(), alice.id(), bob.id(), 1);
    }

    private <T> T await(CompletableFuture<T> call) {
        consortium.await("an answer", call::isDone);
        return call.join();
    }
}
