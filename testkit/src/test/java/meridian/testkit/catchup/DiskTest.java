package meridian.testkit.catchup;

import static java.time.Duration.ofSeconds;
import static meridian.testkit.catchup.Stories.advance;
import static meridian.testkit.catchup.Stories.awaitCurrent;
import static meridian.testkit.catchup.Stories.awaitWholeChain;
import static meridian.testkit.catchup.Stories.busy;
import static meridian.testkit.catchup.Stories.plan;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import meridian.replica.storage.StorageSettings;
import meridian.replica.storage.StorageSettings.Retention;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskTest {
    @Test
    void aRestartReachesItsDurableHeightWithNoHelpFromAnyPeer() {
        Consortium consortium = busy(plan(21).standbys(1));
        SimNode standby = consortium.node("standby-1");
        for (int round = 0; round < 12; round++) {
            advance(consortium, 37);
            long durable = standby.replica().follower().blocks().holdings().durableHeight();
            standby.cutPower();
            var alone = consortium.network().isolate(List.of(standby));
            standby.start();
            consortium.within(ofSeconds(1)).await("its own blocks", () -> standby.height() >= durable);
            alone.end();
            awaitCurrent(consortium, ofSeconds(5), List.of(standby));
        }
    }

    @Test
    void damageToAnyKindOfFileIsRepairedFromPeers() {
        Consortium consortium = busy(plan(22).standbys(2));
        SimNode standby = consortium.node("standby-2");
        standby.kill();
        consortium.voters().getFirst().kill();
        consortium.awaitNextCommittee();
        standby.start();
        advance(consortium, 300);
        for (String folder : List.of("blocks/", "snapshots/", "epochs/", "block-index/", "backfill/", "")) {
            standby.kill();
            for (int flips = 0; flips < 25; flips++) standby.damage(path -> path.startsWith(folder));
            standby.start();
            awaitCurrent(consortium, ofSeconds(10), List.of(standby));
        }
        // Long enough for it to read all of its log.
        consortium.runFor(ofSeconds(60));
        awaitWholeChain(consortium, standby);
    }

    @Test
    void aRunningNodeFindsDamageToBlocksThatNobodyAsksFor() {
        Consortium consortium = plan(23).standbys(1).start();
        SimNode standby = consortium.node("standby-1");
        advance(consortium, 100);
        String oldest =
                "blocks/" + standby.disk().disk().folder("blocks").list().getFirst();
        for (int flips = 0; flips < 10; flips++) standby.damage(oldest::equals);

        consortium.within(ofSeconds(60)).await("the damage to be found", () -> {
            return standby.replica().follower().blocks().holdings().damageCount() > 0;
        });
        awaitWholeChain(consortium, standby);
    }

    @Test
    void anUnreadableSectorInEveryFileThatPeersHaveIsRepaired() {
        Consortium consortium = busy(plan(22).standbys(2));
        SimNode standby = consortium.node("standby-2");
        advance(consortium, 200);
        standby.kill();
        standby.disk().paths().stream()
                .filter(path -> path.matches("(block|backfill|sealed|snapshots/(state|changes)|epochs).*"))
                .forEach(standby.disk()::spoilSector);

        standby.start();

        consortium.awaitCaughtUp(standby);
        awaitWholeChain(consortium, standby);
    }

    @Test
    void anUnreadableSectorAmongOldBlocksStopsNoNode() {
        Consortium consortium = plan(23).standbys(1).start();
        SimNode standby = consortium.node("standby-1");
        advance(consortium, 100);
        standby.disk()
                .spoilSector("blocks/"
                        + standby.disk().disk().folder("blocks").list().getFirst());

        consortium.runFor(ofSeconds(60));

        assertTrue(standby.replica().follower().blocks().holdings().damageCount() > 0);
        awaitWholeChain(consortium, standby);
    }

    @Test
    void aNodeStopsWithANamedCauseBeforeItsDiskIsFullAndResumesOnceThereIsRoom() {
        Consortium consortium = busy(plan(24).standbys(1));
        SimNode standby = consortium.node("standby-1");
        standby.configure(Stories.SETTINGS.withStorage(new StorageSettings(Retention.KEEP, 16 << 10, 0, 200_000)));
        standby.restart();
        standby.disk().fillLeaving(300_000);

        assertStopsAndResumes(consortium, standby, "the data disk is full");
    }

    @Test
    void aFailedSyncOrWriteStopsTheNodeWithANamedCause() {
        Consortium consortium = busy(plan(25).standbys(1));
        SimNode standby = consortium.node("standby-1");
        standby.disk().failSyncs();
        assertStopsAndResumes(consortium, standby, "the data disk failed: Input/output error");
        standby.disk().fillLeaving(1000);
        assertStopsAndResumes(consortium, standby, "the data disk failed: No space left");
    }

    @Test
    void aDiskThatCanReadNothingStopsTheNodeAndCostsNoBlock() {
        Consortium consortium = busy(plan(25).standbys(1));
        SimNode standby = consortium.node("standby-1");
        advance(consortium, 100);

        standby.disk().failReads();
        standby.replica().follower().withBlocks(store -> store.log().read(1));

        assertStopsAndResumes(consortium, standby, "the data disk failed: Input/output error");
        assertEquals(0, standby.replica().follower().blocks().holdings().damageCount());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatStandsStillWithoutBlocksWhichCanBeReadAgainStopsToStartAnew(boolean getsSomeBlocks) {
        Consortium consortium = busy(plan(25).standbys(1));
        SimNode standby = consortium.node("standby-1");
        advance(consortium, 100);
        var cut = consortium.network().isolate(List.of(standby));
        standby.kill();
        standby.disk().paths().stream()
                .filter(path -> path.startsWith("blocks/"))
                .forEach(standby.disk()::spoilSector);
        standby.start();
        consortium.runFor(ofSeconds(10));
        if (getsSomeBlocks) {
            cut.end();
            consortium.await(
                    "a block", () -> standby.replica().follower().blocks().log().appendedBytes() > 0);
            cut = consortium.network().isolate(List.of(standby));
        }

        standby.disk().healSectors();
        // The simulator lets only a node with a troubled disk stop.
        standby.disk().fillLeaving(1L << 40);
        consortium.await("the node to stop", () -> !standby.isUp());

        cut.end();
        assertStopsAndResumes(consortium, standby, "the data disk failed: blocks that");
    }

    @Test
    void handoversThatCannotBeReadForAWhileCostNoSnapshot() {
        Consortium consortium = busy(plan(25).standbys(1));
        SimNode node = consortium.voters().getFirst();
        var cut = startWithUnreadableHandovers(consortium, node);

        node.disk().healSectors();
        node.disk().fillLeaving(1L << 40);
        consortium.await("the node to stop", () -> !node.isUp());

        cut.run();
        assertStopsAndResumes(consortium, node, "the data disk failed: handovers that");
    }

    @Test
    void ifTheyNeverCanThePeersGiveThem() {
        Consortium consortium = busy(plan(25).standbys(1));
        SimNode node = consortium.voters().getFirst();

        startWithUnreadableHandovers(consortium, node).run();

        awaitWholeChain(consortium, node);
    }

    /// Returns what lets the node hear its peers again.
    private static Runnable startWithUnreadableHandovers(Consortium consortium, SimNode node) {
        consortium.voters().getLast().kill();
        consortium.await("a handover", () -> TwoBranches.epochsOf(node).epoch() > 1);
        advance(consortium, 200);
        var cut = consortium.network().isolate(List.of(node));
        consortium.runFor(ofSeconds(2));
        node.kill();
        List<String> snapshots = pathsIn("snapshots/", node);
        assertFalse(snapshots.isEmpty());
        pathsIn("epochs/", node).forEach(node.disk()::spoilLastSector);
        node.start();
        consortium.runFor(ofSeconds(10));
        assertEquals(snapshots, pathsIn("snapshots/", node));
        return cut::end;
    }

    private static List<String> pathsIn(String folder, SimNode node) {
        return node.disk().paths().stream()
                .filter(path -> path.startsWith(folder))
                .toList();
    }

    private static void assertStopsAndResumes(Consortium consortium, SimNode node, String cause) {
        consortium.await("the node to stop", () -> !node.isUp());
        assertTrue(String.valueOf(node.stopCause()).startsWith(cause), node.stopCause());
        node.disk().repair();
        node.start();
        awaitWholeChain(consortium, node);
        assertEquals(0, node.replica().follower().blocks().holdings().damageCount());
    }
}
