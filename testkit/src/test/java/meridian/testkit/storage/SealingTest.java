package meridian.testkit.storage;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.port.ObjectStore;
import meridian.replica.archive.Upkeep;
import meridian.replica.port.Disk;
import meridian.replica.storage.BlockLog;
import meridian.replica.storage.HeightRange;
import meridian.testkit.TestPorts;
import meridian.testkit.simulation.disk.SimBucket;
import meridian.testkit.simulation.disk.SimBucket.Fault;
import meridian.testkit.simulation.disk.Volume;
import meridian.testkit.simulation.machine.Dice;
import meridian.testkit.simulation.machine.SimProcess;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Sealing and the object store, on the block logs that release 1.0.0 wrote.
class SealingTest {
    private static final String RELEASE = "1.0.0";

    private final Dice dice = new Dice(3);
    private final SimBucket bucket = new SimBucket(dice.fork());

    /// A node's blocks as the release left them.
    record Released(Genesis genesis, Volume volume, List<byte[]> records) {
        ArchiveRig open(@Nullable ObjectStore store) {
            return new ArchiveRig(genesis, volume.disk(), store);
        }

        List<String> files(String folder) {
            return volume.disk().folder(folder).list();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {RELEASE, "1.0.0-killed"})
    void aReleasedLogIsSealedWholeWhereverThePowerFails(String release) throws IOException {
        Released original = released(release);
        boolean wasCut = true;
        for (int changes = 0; wasCut; changes++) {
            var node = new Released(original.genesis, original.volume.copy(), original.records);
            ObjectStore store = new SimBucket(dice.fork()).clientOf(null);
            wasCut = diesAfter(changes, node, store);
            if (wasCut && changes % 2 == 0) node.volume.losePower();
            else if (wasCut) node.volume.loseAllUnsynced();
            ArchiveRig next = node.open(store);
            next.assertHolds(node.records);
            next.run(3).assertHolds(node.records);
            assertEquals(0, next.store.holdings().damageCount());
            assertTrue(next.upkeep.status().storedBytes() > 0);
            assertEquals(
                    List.of(),
                    node.files("sealed").stream().filter(SealingTest::isSegment).toList());
        }
    }

    /// A killed process leaves names that the next life can read, and that a power loss can still take back. The worst
    /// one keeps the deletion of a segment's file, and nothing else.
    @Test
    void nothingIsLostIfThePowerFailsSoonAfterAKill() throws IOException {
        Released original = released(RELEASE);
        boolean wasKilled = true;
        for (int changes = 0; wasKilled; changes++) {
            var node = new Released(original.genesis, original.volume.copy(), original.records);
            ObjectStore store = new SimBucket(dice.fork()).clientOf(null);
            wasKilled = diesAfter(changes, node, store);
            runUntilASegmentIsDeleted(node, store);
            node.volume.disk().folder("sealed").sync();
            node.volume.loseAllUnsynced();

            node.open(store).assertHolds(node.records);
        }
    }

    private static void runUntilASegmentIsDeleted(Released node, ObjectStore store) {
        List<String> segments =
                node.files("sealed").stream().filter(SealingTest::isSegment).toList();
        node.volume.interruptAfter(0, new Runnable() {
            @Override
            public void run() {
                if (!node.files("sealed").containsAll(segments)) throw new SimProcess.Death();
                node.volume.interruptAfter(0, this);
            }
        });
        dies(node, store);
    }

    private static boolean diesAfter(int changes, Released node, ObjectStore store) {
        node.volume.interruptAfter(changes, () -> {
            throw new SimProcess.Death();
        });
        return dies(node, store);
    }

    private static boolean dies(Released node, ObjectStore store) {
        try {
            node.open(store).run(3);
            node.volume.interruptAfter(Integer.MAX_VALUE, () -> {});
            return false;
        } catch (SimProcess.Death _) {
            return true;
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"DOWN", "SILENT", "FULL", "FORGETFUL", "LYING"})
    void nothingLeavesTheDiskBeforeItIsReadBack(Fault fault) throws IOException {
        Released node = released(RELEASE);
        bucket.suffer(fault);
        ArchiveRig rig = node.open(bucket.clientOf(null)).run(12);
        assertEquals(0, rig.upkeep.status().storedBytes());
        assertNotNull(rig.upkeep.status().storeFailure());
        rig.assertHolds(node.records);

        bucket.suffer(Fault.NONE);
        rig.run(4).assertHolds(node.records);
        assertEquals(0, rig.upkeep.status().sealedBytes());
        assertNull(rig.upkeep.status().storeFailure());
    }

    @Test
    void aMemberPutsSealingOffAtAPeakWhileItsDiskHasRoom() throws IOException {
        Released node = released(RELEASE);
        var atPeak = new Upkeep.Terms(Long.MAX_VALUE, 0, true, true, true);
        ArchiveRig rig = node.open(null).run(3, atPeak);
        assertEquals(0, rig.upkeep.status().sealedBytes());

        node.volume.fillLeaving(rig.upkeep.status().logBytes() - 1);
        assertTrue(rig.run(3, atPeak).upkeep.status().sealedBytes() > 0);
        rig.assertHolds(node.records);
    }

    @Test
    void aLieIsNeverServedAndCostsNotEvenTheLastCopy() throws IOException {
        Released node = released(RELEASE);
        sealAll(node, bucket.clientOf(null));
        bucket.suffer(Fault.LYING);
        ArchiveRig rig = node.open(bucket.clientOf(null));
        for (int height = 1; height <= node.records.size(); height++) {
            byte[] record = rig.archive.blocks().read(height);
            if (record != null) assertArrayEquals(node.records.get(height - 1), record);
        }
        assertEquals(0, rig.run(1).store.holdings().completeHeight());

        bucket.suffer(Fault.NONE);
        rig.run(60).assertHolds(node.records);
    }

    @Test
    void theScanFindsDamageThatNobodyReadsAndFetchedBlocksReplaceIt() throws IOException {
        for (boolean hasStore : List.of(false, true)) {
            Released node = released(RELEASE);
            ArchiveRig rig = sealAll(node, hasStore ? bucket.clientOf(null) : null);
            if (hasStore) bucket.damage(name -> name.contains("/0000000000000001-"));
            else RecordLogTest.flip(node.volume, "sealed/0000000000000001.seg", 100);

            assertEquals(1, rig.run(30).store.holdings().damageCount());
            long missing = rig.store.holdings().ranges().getFirst().first() - 1;
            node.records.subList(0, (int) missing).forEach(rig.store.log()::backfill);
            rig.store.log().sync();
            rig.run(3);

            Disk disk = node.volume.disk();
            disk.folder("backfill").list().forEach(disk.folder("backfill")::delete);
            node.open(hasStore ? bucket.clientOf(null) : null).assertHolds(node.records);
        }
    }

    @Test
    void aLostOrDamagedCatalogueIsMadeAgainFromTheSegments() throws IOException {
        Released node = released(RELEASE);
        sealAll(node, null);
        String page = "0000000000000000.page";
        for (int offset : List.of(20, 200)) {
            RecordLogTest.flip(node.volume, "sealed-index/" + page, offset);
            node.open(null).run(3).assertHolds(node.records);
        }
        node.volume.disk().folder("sealed-index").delete(page);
        node.open(null).run(1).assertHolds(node.records);
    }

    @Test
    void aWipedNodeBelievesOnlyTheListThatItSignedItself() throws IOException {
        Released node = released(RELEASE);
        sealAll(node, bucket.clientOf(null));
        long reads = bucket.reads();

        ArchiveRig wiped = new ArchiveRig(node.genesis, new Volume(dice.fork()).disk(), bucket.clientOf(null));
        HeightRange held = wiped.run(1).store.holdings().ranges().getFirst();
        assertTrue(held.last() > node.records.size() / 2);
        assertTrue(bucket.reads() - reads < held.last() / 2, "it read every segment");
        wiped.assertHolds(node.records.subList(0, (int) held.last()));

        var otherKey = Ed25519.SCHEME.signer(dice.bytes(32));
        var other = new ArchiveRig(node.genesis, new Volume(dice.fork()).disk(), bucket.clientOf(null), otherKey);
        assertEquals(List.of(), other.run(2).store.holdings().ranges());
    }

    @Test
    void aNodeThatLosesItsStoresSettingPledgesNothingAndGetsAllBackWithIt() throws IOException {
        Released node = released(RELEASE);
        sealAll(node, bucket.clientOf(null));
        assertEquals(0, node.open(null).run(1).store.holdings().completeHeight());
        node.open(bucket.clientOf(null)).run(1).assertHolds(node.records);
    }

    @Test
    void aRealServerHoldsTheBlocksAndItsOutageIsReported(@TempDir Path folder) throws Exception {
        Released node = released(RELEASE);
        try (var server = Seaweed.start(folder, TestPorts.freeBase());
                ObjectStore store = server.bucket().open()) {
            assertEquals(0, sealAll(node, store).upkeep.status().sealedBytes());
            node.open(store).assertHolds(node.records);
            server.kill();

            ArchiveRig rig = node.open(store);
            assertNull(rig.archive.blocks().read(1));
            assertNotNull(rig.run(2).upkeep.status().storeFailure());
            assertEquals(0, rig.store.holdings().damageCount());
        }
    }

    /// Afterwards the first block is no longer in the log.
    private static ArchiveRig sealAll(Released node, @Nullable ObjectStore store) {
        ArchiveRig rig = node.open(store).run(4);
        assertFalse(rig.store.log().rangeAround(1).isPresent());
        return rig;
    }

    private static boolean isSegment(String file) {
        return file.endsWith(".seg");
    }

    private Released released(String release) throws IOException {
        return released(release, dice);
    }

    static Released released(String release, Dice dice) throws IOException {
        var volume = new Volume(dice.fork());
        try (FileSystem zip = FileSystems.newFileSystem(Path.of("src/test/fixtures", release + ".zip"))) {
            for (String part : List.of("blocks", "block-index", "backfill", "epochs")) {
                Disk folder = volume.disk().folder(part);
                try (Stream<Path> files = Files.list(zip.getPath("cluster/core-1/data", part))) {
                    for (Path file : files.toList()) {
                        try (Disk.File copy = folder.open(file.getFileName().toString())) {
                            copy.write(0, ByteBuffer.wrap(Files.readAllBytes(file)));
                            copy.sync();
                        }
                    }
                }
                folder.sync();
            }
            var log = new BlockLog(volume.copy().disk(), 1 << 20, dice);
            return new Released(
                    Genesis.fromJson(Files.readAllBytes(zip.getPath("cluster/genesis.json"))),
                    volume,
                    log.read(1, Long.MAX_VALUE, Integer.MAX_VALUE));
        }
    }
}
