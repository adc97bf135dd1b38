package meridian.testkit.catchup;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static meridian.node.monitor.Alarm.ofAudit;
import static meridian.testkit.catchup.Stories.advance;
import static meridian.testkit.catchup.Stories.busy;
import static meridian.testkit.catchup.Stories.plan;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import meridian.node.monitor.Alarm.Code;
import meridian.protocol.agent.CurrentBranch;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.Block;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.message.FollowMessage.Blocks;
import meridian.protocol.message.FollowMessage.NoBlocks;
import meridian.protocol.proof.Anchor;
import meridian.protocol.proof.BlockResults;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.Bytes;
import meridian.replica.audit.Alarm;
import meridian.replica.follower.FollowerListener;
import meridian.replica.ledger.ExecutedBlock;
import meridian.replica.port.Disk;
import meridian.replica.storage.HeightRange;
import meridian.replica.storage.StoredBlock;
import meridian.testkit.adversary.Lies;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.machine.FakeSignatures;
import meridian.testkit.simulation.network.Envelope;
import meridian.testkit.simulation.network.Interference;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A watcher checks every certified block, also those that a fetched state has skipped.
class AuditedBlocksTest {
    private final Consortium consortium = busy(plan(1).standbys(1).watchers(1));
    private final SimNode watcher = consortium.node("watcher-1");
    private final List<Long> forgedHeights = new ArrayList<>();

    @Test
    void anEmptyWatcherChecksEveryBlockThatItsFirstSnapshotSkipped() {
        watcher.wipe();
        watcher.loseOpeningBalances();
        advance(consortium, 300);
        long height = consortium.height();
        watcher.start();
        consortium.awaitCaughtUp(watcher);
        consortium.await(
                "an obstacle", () -> watcher.replica().catchup().status().auditObstacle() != null);
        assertEquals(List.of(Code.AUDIT_STUCK), shownAlarms());
        assertEquals(1, requireNonNull(unaudited()).first());
        long skipped = requireNonNull(unaudited()).last();
        assertTrue(skipped > 100 && skipped <= watcher.height(), skipped + " of " + height);

        watcher.kill();
        watcher.regainOpeningBalances();
        watcher.start();
        var inspected = new BitSet();
        watcher.replica().catchup().inspectWith(blocks -> blocks.forEach(block -> inspected.set((int) block.height())));
        consortium.awaitCaughtUp(watcher);
        consortium.runFor(ofSeconds(5));

        assertNull(unaudited());
        assertEquals(List.of(), shownAlarms());
        assertTrue(inspected.nextClearBit(1) > skipped, () -> "it never checked height " + inspected.nextClearBit(1));
    }

    @Test
    void theAuditBeginsAtItsOwnLastSnapshotAndGoesOnAfterAPowerLoss() {
        consortium
                .within(ofSeconds(60))
                .await(
                        "a snapshot",
                        () -> !watcher.replica().follower().snapshots().offers().isEmpty());
        long own = watcher.replica().follower().snapshots().offers().getLast().height();
        watcher.loseOpeningBalances();
        Interference noOldBlocks = consortium.network().drop(sent -> isOld(sent));
        skipAStretch(1500);
        consortium.runFor(ofSeconds(3));
        HeightRange skipped = requireNonNull(unaudited());
        assertEquals(own + 1, skipped.first());

        noOldBlocks.end();
        Interference noLastBlocks = consortium.network().drop(sent -> isOld(sent) && reaches(sent, skipped.last()));
        consortium.runFor(ofSeconds(10));
        watcher.cutPower();
        watcher.start();
        consortium.awaitCaughtUp(watcher);
        assertEquals(skipped.last(), requireNonNull(unaudited()).last());
        assertTrue(requireNonNull(unaudited()).first() > skipped.first(), "it began again");

        noLastBlocks.end();
        consortium.within(ofSeconds(30)).await("the audit", () -> unaudited() == null);
        watcher.restart();
        consortium.awaitCaughtUp(watcher);
        assertNull(unaudited());
        assertNull(alarm());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFaultAmongTheSkippedBlocksRaisesTheAlarm(boolean isInASignature) {
        forge(false, isInASignature ? this::withAFalseSignature : this::withAnotherState);
        skipAStretch(300);
        consortium.await("the alarm", () -> alarm() != null);

        Alarm alarm = requireNonNull(alarm());
        assertTrue(alarm.fault().contains(isInASignature ? "is not signed" : "another state"), alarm.fault());
        assertTrue(forgedHeights.contains(alarm.height()), alarm.height() + " is none of " + forgedHeights);
        assertFalse(alarm.signers().isEmpty());
        assertNotNull(unaudited());
    }

    @Test
    void soDoesAFalseSignatureInANewBlock() {
        forge(true, this::withAFalseSignature);
        consortium.await("the alarm", () -> alarm() != null);
        assertTrue(requireNonNull(alarm()).fault().contains("is not signed"));
        assertEquals(forgedHeights.getFirst(), requireNonNull(alarm()).height());
    }

    @Test
    void theAlarmIsOnDiskBeforeItsBlockGoesOn() {
        var forged = new ArrayList<StoredBlock>();
        watcher.replica().catchup().inspectWith(blocks -> {
            for (StoredBlock real : blocks) {
                if (!forged.isEmpty() || real.block().batches().isEmpty()) continue;
                forged.add(withAFalseSignature(real));
                watcher.replica().accountability().inspect(forged);
                Disk evidence = watcher.disk().disk().folder("evidence");
                assertTrue(evidence.list().contains(real.height() + ".alarm"), "a kill now would lose the alarm");
            }
        });
        consortium.checker().distrust(watcher.name());
        consortium.await("a block with a batch", () -> !forged.isEmpty());
        watcher.cutPower();
        watcher.start();
        consortium.awaitCaughtUp(watcher);
        assertEquals(forged.getFirst().height(), requireNonNull(alarm()).height());
    }

    @Test
    void aFalseSignatureIsFoundAmongSoManyThatTheCoresShareThem() {
        var seen = new ArrayList<StoredBlock>();
        watcher.replica()
                .catchup()
                .inspectWith(blocks -> blocks.stream()
                        .filter(real -> !real.block().batches().isEmpty())
                        .forEach(seen::add));
        consortium.checker().distrust(watcher.name());
        consortium.await("two blocks with batches", () -> seen.size() >= 2);
        var run = new ArrayList<>(Collections.nCopies(1000, seen.getFirst()));
        run.add(withAFalseSignature(seen.getLast()));

        watcher.replica().accountability().inspect(run);

        assertEquals(run.getLast().height(), requireNonNull(alarm()).height());
    }

    /// A restart replays stored blocks without looking at their signatures.
    @Test
    void noBlockIsExecutedBeforeItsSignaturesAreChecked() {
        watcher.restart();
        var inspected = new BitSet();
        var unchecked = new ArrayList<Long>();
        watcher.replica().catchup().inspectWith(blocks -> blocks.forEach(block -> inspected.set((int) block.height())));
        watcher.replica().follower().listen(new FollowerListener() {
            @Override
            public void executed(ExecutedBlock block) {
                if (!inspected.get((int) block.height())) unchecked.add(block.height());
            }
        });
        advance(consortium, 50);
        consortium.awaitCaughtUp(watcher);
        assertEquals(List.of(), unchecked);
    }

    /// As after an upgrade, or a restore from a backup.
    @Test
    void aFolderWithNoRecordOfItsAuditIsAuditedFromTheGenesis() {
        advance(consortium, 50);
        watcher.kill();
        Disk snapshots = watcher.disk().disk().folder("snapshots");
        snapshots.list().stream().filter(name -> name.startsWith("unaudited")).forEach(snapshots::delete);
        watcher.start();
        consortium.await("a stretch to audit", () -> unaudited() != null);
        assertEquals(1, requireNonNull(unaudited()).first());
        consortium.await("the audit", () -> unaudited() == null);
    }

    private void skipAStretch(int blocks) {
        watcher.kill();
        advance(consortium, blocks);
        long height = consortium.height();
        Interference gone = consortium
                .network()
                .alter(sent -> List.of(
                        sent.isTo(watcher)
                                        && sent.message() instanceof Blocks run
                                        && run.follows()
                                        && run.first() < height - 200
                                ? new NoBlocks(run.first(), false)
                                : sent.message()));
        watcher.start();
        consortium
                .within(ofSeconds(30))
                .await("a skipped stretch", () -> unaudited() != null && watcher.height() >= height - 200);
        gone.end();
    }

    private boolean isOld(Envelope sent) {
        return sent.isTo(watcher) && sent.message() instanceof Blocks run && !run.follows();
    }

    private static boolean reaches(Envelope sent, long height) {
        return sent.message() instanceof Blocks run && run.last() >= height;
    }

    /// Has a quorum certify a changed block in place of the first of each run that has batches.
    private void forge(boolean follows, UnaryOperator<StoredBlock> change) {
        consortium.checker().distrust(watcher.name());
        consortium.network().alter(sent -> {
            if (!sent.isTo(watcher) || !(sent.message() instanceof Blocks run) || run.follows() != follows)
                return List.of(sent.message());
            var records = new ArrayList<Bytes>();
            for (Bytes record : run.records()) {
                StoredBlock real = StoredBlock.decode(record.array());
                if (real.block().batches().isEmpty()) {
                    records.add(record);
                    continue;
                }
                StoredBlock forged = change.apply(real);
                forgedHeights.add(forged.height());
                records.add(new Bytes(forged.encoded()));
                var anchor = Anchor.of(requireNonNull(forged.certificate()));
                return List.of(new Blocks(run.first(), follows, false, run.handovers(), records, anchor));
            }
            return List.of(run);
        });
    }

    private StoredBlock withAnotherState(StoredBlock real) {
        return certified(real.block(), real.results(), Lies.withAnotherState(real.commit()));
    }

    private StoredBlock withAFalseSignature(StoredBlock real) {
        var otherLedger = new SigningDomain(Hash.ZERO, consortium.domain().scheme());
        var batches = new ArrayList<>(real.block().batches());
        batches.set(
                0,
                Batch.opening(
                        otherLedger, watcher.identitySigner(), 0, Hash.ZERO, Hash.ZERO, CurrentBranch.FOUNDING.id()));
        BlockHeader was = real.block().header();
        Block block =
                Block.of(was.epoch(), was.view(), was.height(), was.parent(), was.timeMillis(), batches, List.of());
        Commit own = real.commit();
        return certified(
                block,
                real.results(),
                new Commit(
                        own.epoch(),
                        own.height(),
                        own.timeMillis(),
                        block.hash(),
                        own.resultsRoot(),
                        own.stateRoot(),
                        own.historyRoot(),
                        null));
    }

    private StoredBlock certified(Block block, BlockResults was, Commit commit) {
        Committee committee = consortium.committee();
        var signatures = IntStream.range(0, committee.quorum())
                .mapToObj(seat -> new Certificate.SeatSignature(
                        seat,
                        consortium
                                .domain()
                                .sign(
                                        FakeSignatures.signerOf(
                                                committee.member(seat).votingKey()),
                                        commit)))
                .toList();
        var results = new BlockResults(commit, was.history(), was.summary(), was.batches(), was.feeds());
        return new StoredBlock(block, results, new Certificate<>(commit, signatures));
    }

    private @Nullable HeightRange unaudited() {
        return watcher.replica().catchup().status().unaudited();
    }

    private List<Code> shownAlarms() {
        return ofAudit(watcher.name(), watcher.replica().catchup().status()).stream()
                .map(shown -> shown.code())
                .toList();
    }

    private @Nullable Alarm alarm() {
        return watcher.replica().accountability().report().alarm();
    }
}
