package meridian.testkit.catchup;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static meridian.testkit.catchup.Stories.advance;
import static meridian.testkit.catchup.Stories.awaitCurrent;
import static meridian.testkit.catchup.Stories.awaitWholeChain;
import static meridian.testkit.catchup.Stories.busy;
import static meridian.testkit.catchup.Stories.plan;
import static meridian.testkit.catchup.Stories.watch;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Collectors;
import meridian.protocol.message.ConsensusMessage.RestartAnswer;
import meridian.protocol.message.FollowMessage.Blocks;
import meridian.protocol.message.FollowMessage.Chunk;
import meridian.protocol.message.FollowMessage.Manifest;
import meridian.protocol.message.FollowMessage.Offer;
import meridian.protocol.message.FollowMessage.WantChunk;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.replica.follower.Follower;
import meridian.replica.port.Disk;
import meridian.replica.storage.SnapshotStore;
import meridian.testkit.adversary.Trickler;
import meridian.testkit.adversary.WrongData;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.disk.Volume;
import meridian.testkit.simulation.network.Envelope;
import meridian.testkit.simulation.network.Interference;
import org.junit.jupiter.api.Test;

class StateTransferTest {
    @Test
    void anEmptyStandbyDrawsTheStateFromSeveralPeersAndFillsInOldBlocksAfterwards() {
        Consortium consortium = busy(plan(11).standbys(3));
        SimNode empty = emptied(consortium, "standby-3");
        var chunks = watch(consortium, Chunk.class, sent -> sent.isTo(empty));
        Interference noBlocks = withholdBlocks(consortium, empty);
        empty.start();
        awaitTransferred(consortium, empty);
        noBlocks.end();

        awaitCurrent(consortium, ofSeconds(5), List.of(empty));
        assertTrue(chunks.stream().map(Envelope::from).distinct().count() > 1);
        awaitWholeChain(consortium, empty);
    }

    @Test
    void wrongChunksAndATrickleDelayATransferByLessThanOneTimeout() {
        Consortium consortium = busy(plan(12).cores(7).standbys(3));
        SimNode empty = emptied(consortium, "standby-3");
        consortium.node("standby-1").corrupt(new WrongData());
        consortium.node("standby-2").corrupt(new Trickler(ofMillis(1900)));
        var chunks = watch(consortium, Chunk.class, sent -> sent.isTo(empty));
        withholdBlocks(consortium, empty);
        empty.start();

        consortium.within(ofMillis(1500)).await("the state", () -> empty.height() > 0);
        assertTrue(chunks.stream().anyMatch(sent -> sent.from().equals("standby-1")));
    }

    @Test
    void aTransferThatIsKilledResumesWithTheChunksThatItHas() {
        Consortium consortium = plan(13).standbys(1).start();
        var traffic = consortium.startTraffic(15);
        SimNode empty = emptied(consortium, "standby-1");
        traffic.stop();
        withholdBlocks(consortium, empty);
        var oddChunks =
                consortium.network().drop(sent -> sent.message() instanceof Chunk chunk && chunk.index() % 2 == 1);
        empty.start();
        consortium.runFor(ofSeconds(1));
        empty.kill();
        oddChunks.end();

        var asked = watch(consortium, WantChunk.class, sent -> sent.isFrom(empty));
        empty.start();
        awaitTransferred(consortium, empty);
        assertEquals(
                List.of(1),
                asked.stream()
                        .map(sent -> ((WantChunk) sent.message()).index() % 2)
                        .distinct()
                        .toList());
    }

    @Test
    void aFetchThatNeverReachedTheDiskIsNotReportedAsDamage() {
        Consortium consortium = busy(plan(14).standbys(1));
        SimNode empty = emptied(consortium, "standby-1");
        empty.disk().disk().folder(SnapshotStore.FOLDER).open("fetching").close();
        withholdBlocks(consortium, empty);
        var levels = new ArrayList<Level>();
        Thread simulator = Thread.currentThread();
        Logger log = Logger.getLogger(SnapshotStore.class.getName());
        // A command that ran in this JVM may have silenced the replica's loggers.
        log.setLevel(Level.INFO);
        log.setFilter(record -> Thread.currentThread() != simulator || levels.add(record.getLevel()));
        try {
            empty.start();
            awaitTransferred(consortium, empty);
        } finally {
            log.setFilter(null);
            log.setLevel(null);
        }
        assertEquals(List.of(Level.INFO), levels);
    }

    @Test
    void powerLossAtEveryStepOfATransferLeavesANodeThatRecovers() {
        Consortium consortium = busy(plan(14).standbys(1));
        SimNode empty = emptied(consortium, "standby-1");
        for (int changes = 0; changes < 120; changes += 3) {
            empty.wipe();
            Interference noBlocks = withholdBlocks(consortium, empty);
            empty.dieAfterDiskChanges(changes, true);
            empty.start();
            consortium.runUntil(ofMillis(800), () -> !empty.isUp());
            noBlocks.end();
            empty.kill();
            empty.disk().repair();
            empty.start();
            awaitCurrent(consortium, ofSeconds(8), List.of(empty));
        }
    }

    @Test
    void aSnapshotIsFetchedOnceAlsoWhileTheNodeIsSlowToReplayItsOwnLog() {
        Consortium consortium = busy(plan(18).standbys(1));
        SimNode standby = consortium.node("standby-1");
        advance(consortium, 280);
        standby.kill();
        advance(consortium, 400);
        var manifests = watch(consortium, Manifest.class, sent -> sent.isTo(standby));
        withholdBlocks(consortium, standby);
        long left = standby.height();
        standby.slowDown(ofMillis(60));
        standby.start();

        consortium.within(ofSeconds(10)).await("the fetched state", () -> standby.height() > left);
        consortium.runFor(ofSeconds(1));
        List<Long> heights = manifests.stream()
                .map(sent -> ((Manifest) sent.message()).height())
                .toList();
        assertEquals(heights.stream().distinct().toList(), heights);
    }

    /// A starved node can take seconds over one block, and a fetched state waits behind that.
    @Test
    void aStateThatWaitedForALongBlockDoesNotPutOffTheNextTransfer() {
        Consortium consortium = busy(plan(20).standbys(1));
        SimNode empty = emptied(consortium, "standby-1");
        var chunks = watch(consortium, Chunk.class, sent -> sent.isTo(empty));
        var state = consortium.network().hold(sent -> sent.isTo(empty) && sent.carries(Chunk.class));
        withholdBlocks(consortium, empty);
        empty.start();
        consortium.await("a transfer to begin", () -> !chunks.isEmpty());
        empty.holdUp("execution", ofSeconds(8));
        state.end();
        consortium.within(ofSeconds(9)).await("the state", () -> empty.height() > 0);
        long stale = empty.height();

        consortium.within(ofSeconds(3)).await("a newer state", () -> empty.height() > stale);
    }

    /// The block log is synced late, so it may report its few old blocks after a newer state has been loaded.
    @Test
    void aMemberThatStoresOldBlocksJustBeforeItLoadsALaterEpochsStateTakesItsSeat() {
        Consortium consortium = busy(plan(19).cores(7));
        SimNode member = consortium.voters().getLast();
        member.kill();
        advance(consortium, 200);
        consortium.voters().getFirst().wipe();
        consortium.voters().getFirst().start();
        long epoch = consortium.awaitNextCommittee().epoch();
        advance(consortium, 300);

        var chunks = watch(consortium, Chunk.class, sent -> sent.isTo(member));
        var state = consortium.network().hold(sent -> sent.isTo(member) && sent.carries(Chunk.class));
        var oldBlocks = consortium.network().hold(sent -> sent.isTo(member) && sent.carries(Blocks.class));
        var clearance = consortium.network().drop(sent -> sent.isTo(member) && sent.carries(RestartAnswer.class));
        member.start();
        consortium.await("a transfer to begin", () -> !chunks.isEmpty());
        long left = member.height();
        oldBlocks.end();
        withholdBlocks(consortium, member);
        consortium.await("some old blocks", () -> member.height() > left);
        state.end();
        // A second transfer must not come to its aid.
        consortium
                .network()
                .drop(sent -> sent.isTo(member) && sent.carries(Manifest.class))
                .mayMiss();
        consortium.runFor(ofMillis(500));
        clearance.end();

        consortium.within(ofSeconds(2)).await("its seat", () -> {
            var term = member.replica().orderingReport().term();
            return term != null && term.epoch() == epoch;
        });
    }

    @Test
    void aManifestWithAnyByteChangedIsRefused() {
        Consortium consortium = busy(plan(15).standbys(1));
        SimNode empty = emptied(consortium, "standby-1");
        var manifests = watch(consortium, Manifest.class, _ -> true);
        withholdBlocks(consortium, empty);
        empty.start();
        awaitTransferred(consortium, empty);
        Follower follower = empty.replica().follower();
        byte[] real = manifests.getFirst().message().encoded();

        for (int offset = 0; offset < real.length; offset++) {
            byte[] changed = real.clone();
            changed[offset] ^= 0x10;
            assertThrows(
                    MalformedException.class,
                    () -> {
                        Manifest head = Reader.decode(changed, Manifest::read);
                        follower.epochs().verify(head.anchor().certificate());
                        follower.manifestIn(head);
                    },
                    "at offset " + offset);
        }
    }

    @Test
    void blocksAreReplayedWhenNoSnapshotIsOnOffer() {
        Consortium consortium = busy(plan(16).standbys(1));
        SimNode empty = emptied(consortium, "standby-1");
        var manifests = watch(consortium, Manifest.class, sent -> sent.isTo(empty));
        consortium.network().drop(sent -> sent.carries(Manifest.class));
        var blocks = withholdBlocks(consortium, empty);
        empty.start();
        consortium.await("a manifest is lost", () -> !manifests.isEmpty());
        blocks.end();

        awaitCurrent(consortium, ofSeconds(5), List.of(empty));
        assertEquals(1, Stories.held(empty).getFirst().first());
    }

    @Test
    void nodesFreezeTheSameHeightsAndWriteThemAtDifferentTimes() {
        Consortium consortium = busy(plan(17).cores(7));
        advance(consortium, 300);
        SimNode first = consortium.nodes().getFirst();
        long before = newestSnapshot(first);
        consortium.await("a snapshot", () -> newestSnapshot(first) > before);
        long height = newestSnapshot(first);

        assertFalse(consortium.nodes().stream().allMatch(node -> newestSnapshot(node) == height));
        consortium.await(
                "all to have it",
                () -> consortium.nodes().stream()
                        .map(StateTransferTest::newestSnapshot)
                        .collect(Collectors.toSet())
                        .equals(Set.of(height)));
    }

    private static long newestSnapshot(SimNode node) {
        return node.replica().follower().snapshots().offers().getLast().height();
    }

    /// The same founders with other traffic stand for a fork by more than f members.
    @Test
    void aTransferAcrossAForkRaisesTheAlarmOnceTheSkippedBlocksArrive() {
        Consortium branch = plan(21).start();
        branch.startTraffic(40);
        advance(branch, 30);
        branch.awaitCaughtUp(branch.node("core-3"));
        branch.runFor(ofMillis(10));
        Consortium consortium = busy(plan(21));
        SimNode misled = emptied(consortium, "core-3");
        misled.distrust();
        misled.restore(branch.node("core-3").disk().copy());
        // The others must not see the fork and halt.
        consortium.nodes().forEach(node -> consortium.checker().distrust(node.name()));
        consortium.network().drop(sent -> sent.isFrom(misled) && sent.carries(Offer.class));
        consortium.network().alter(LineageTest::withoutTraces);
        Interference noBlocks = withholdBlocks(consortium, misled);
        misled.start();
        LineageTest.takeUnproved(consortium, misled);
        noBlocks.end();

        consortium.await(
                "the alarm", () -> misled.replica().accountability().report().alarm() != null);
        assertFalse(misled.replica().catchup().isCurrent());
    }

    /// Its record is all that it has of the other branch, as when its last COMMIT never got a certificate.
    @Test
    void aTransferPastAMembersLastCommitOnAnotherBranchRaisesTheAlarm() {
        Consortium branch = plan(22).start();
        branch.startTraffic(40);
        advance(branch, 30);
        Volume recordAlone = branch.node("core-3").disk().copy();
        for (String name : List.of("blocks", "block-index", "snapshots")) {
            Disk folder = recordAlone.disk().folder(name);
            folder.list().forEach(folder::delete);
            folder.sync();
        }
        Consortium consortium = busy(plan(22));
        SimNode misled = emptied(consortium, "core-3");
        misled.distrust();
        misled.restore(recordAlone);
        consortium.network().drop(sent -> sent.isTo(misled) && sent.carries(RestartAnswer.class));
        consortium.network().alter(LineageTest::withoutTraces);
        Interference noBlocks = withholdBlocks(consortium, misled);
        misled.start();
        LineageTest.takeUnproved(consortium, misled);
        noBlocks.end();

        consortium.await(
                "the alarm", () -> misled.replica().accountability().report().alarm() != null);
        assertFalse(misled.replica().catchup().isCurrent());
    }

    /// Wipes a node, and lets the others get several snapshots ahead.
    private static SimNode emptied(Consortium consortium, String name) {
        SimNode node = consortium.node(name);
        node.wipe();
        advance(consortium, 500);
        return node;
    }

    /// A small ledger replays so quickly that it would overtake any transfer.
    private static Interference withholdBlocks(Consortium consortium, SimNode node) {
        return consortium.network().drop(sent -> sent.isTo(node) && sent.carries(Blocks.class));
    }

    private static void awaitTransferred(Consortium consortium, SimNode node) {
        consortium.within(ofSeconds(5)).await("the state", () -> node.height() > 0);
    }
}
