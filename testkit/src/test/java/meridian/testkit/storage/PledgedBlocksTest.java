package meridian.testkit.storage;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import meridian.protocol.port.ObjectStore;
import meridian.replica.archive.Archive;
import meridian.replica.archive.Upkeep;
import meridian.replica.port.Disk;
import meridian.testkit.simulation.disk.SimBucket;
import meridian.testkit.simulation.disk.SimBucket.Fault;
import meridian.testkit.simulation.disk.Volume;
import meridian.testkit.simulation.machine.Dice;
import meridian.testkit.storage.SealingTest.Released;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// An archive pledges only what it has seen, whatever its catalogue or its store's list says.
class PledgedBlocksTest {
    private final Dice dice = new Dice(3);
    private final SimBucket bucket = new SimBucket(dice.fork());
    private final ObjectStore store = bucket.clientOf(null);
    private final Released node;

    PledgedBlocksTest() throws IOException {
        node = SealingTest.released("1.0.0", dice);
    }

    @Test
    void aRestartedArchivePledgesAllAgainAfterALookAtEachSegment() {
        long whole = open(node.volume(), store).run(4).upkeep.pledgeableHeight();
        assertEquals(node.records().size(), whole);
        assertEquals(whole, open(node.volume(), store).run(2).upkeep.pledgeableHeight());
    }

    @Test
    void nothingIsPledgedOfAStoreThatWasEmptiedWhileTheNodeWasDown() {
        open(node.volume(), store).run(4);
        bucket.objects().keySet().removeIf(name -> name.contains("/blocks/"));
        assertNeverPledges(open(node.volume(), store), 1);
    }

    @Test
    void norOfFilesThatAreGone() {
        open(node.volume(), null).run(4);
        Disk sealed = node.volume().disk().folder("sealed");
        sealed.delete("0000000000000001.seg");
        assertNeverPledges(open(node.volume(), null), 1);
    }

    @Test
    void anArchiveReadsWhatOnlyItsListNamesBeforeItPledgesIt() {
        open(node.volume(), store).run(4);
        bucket.objects().firstEntry().getValue()[100] ^= 1;

        Disk index = node.volume().disk().folder("sealed-index");
        index.list().forEach(index::delete);
        assertNeverPledges(open(node.volume(), store), 1);
    }

    @Test
    void andItDoesNotLeaveThatToTheSlowScan() {
        open(node.volume(), store).run(4);
        requireNonNull(bucket.objects().higherEntry(bucket.objects().firstKey()))
                .getValue()[100] ^= 1;
        Disk index = node.volume().disk().folder("sealed-index");
        index.list().forEach(index::delete);
        assertEquals(1, open(node.volume(), store).run(1).store.holdings().damageCount());
    }

    @Test
    void thePledgeFallsWhileTheStoreCannotBeRead() {
        ArchiveRig rig = open(node.volume(), store).run(4);
        bucket.suffer(Fault.DOWN);
        assertEquals(0, rig.run(10).upkeep.pledgeableHeight());
        bucket.suffer(Fault.NONE);
        assertEquals(node.records().size(), rig.run(10).upkeep.pledgeableHeight());
    }

    @Test
    void theAlarmOfAFailedReadEndsThoughNobodyReadsAgain() {
        ArchiveRig rig = open(node.volume(), store).run(4);
        bucket.suffer(Fault.DOWN);
        assertNull(rig.archive.blocks().read(1));
        bucket.suffer(Fault.NONE);
        assertNull(rig.run(10).upkeep.status().storeFailure());
    }

    @Test
    void anotherNodesCatalogueDoesNotPushItsOwnSegmentsOutOfItsList() {
        Volume foreign = sealedElsewhere();
        open(node.volume(), store).run(4);
        long own = takenBackAfterAWipe();

        open(foreign, store).run(4);
        assertTrue(takenBackAfterAWipe() >= own);
    }

    @Test
    void anAdoptedCopyKeepsOnlyTheStoredSegmentsThatItsNewStoreHas() {
        Volume foreign = sealedElsewhere();
        open(node.volume(), store).run(4);
        assertFalse(Archive.adopt(node.volume().disk(), store, node.genesis().hash()));
        assertTrue(Archive.adopt(foreign.disk(), store, node.genesis().hash()));
        assertTrue(open(foreign, store).store.holdings().ranges().getFirst().first() > 1);
    }

    /// The backup is a pruning node's, whose segments are cut at other heights.
    @ParameterizedTest
    @ValueSource(ints = {2000, 4000, 9000, 14000})
    void aSegmentThatOverlapsOnlyAPartOfAStoredOneCostsNoHeight(int logSegmentBytes) {
        Volume restored = new Volume(dice.fork());
        open(node.volume(), store).run(4);
        long own = takenBackAfterAWipe();
        var pruner = new ArchiveRig(node.genesis(), restored.disk(), null, ArchiveRig.IDENTITY, logSegmentBytes);
        node.records().stream().skip(3).forEach(pruner.store.log()::append);
        pruner.store.log().sync();
        assertTrue(pruner.run(4).upkeep.status().sealedBytes() > 0);

        open(restored, store).run(4).assertHolds(node.records());
        assertTrue(takenBackAfterAWipe() >= own);
    }

    @Test
    void aWatcherDropsTheSegmentsThatAnArchivesBackupGaveIt() {
        assertTrue(node.open(null).run(4).upkeep.status().sealedBytes() > 0);
        long last = node.records().size();
        ArchiveRig watcher = node.open(null).run(4, new Upkeep.Terms(last, last, false, false, false));
        assertEquals(0, watcher.upkeep.status().sealedBytes());
    }

    /// The same blocks, cut into other segments that lie in another store.
    private Volume sealedElsewhere() {
        Volume foreign = node.volume().copy();
        new ArchiveRig(
                        node.genesis(),
                        foreign.disk(),
                        new SimBucket(dice.fork()).clientOf(null),
                        ArchiveRig.IDENTITY,
                        9000)
                .run(4);
        return foreign;
    }

    private long takenBackAfterAWipe() {
        return open(new Volume(dice.fork()), store)
                .run(2)
                .archive
                .blocks()
                .read(1, Long.MAX_VALUE, Integer.MAX_VALUE)
                .size();
    }

    private static void assertNeverPledges(ArchiveRig rig, long height) {
        for (int second = 0; second < 4; second++) {
            long pledged = rig.run(1).upkeep.pledgeableHeight();
            assertTrue(pledged < height, "it pledged " + pledged + " and lacks " + height);
        }
    }

    private ArchiveRig open(Volume volume, @Nullable ObjectStore objects) {
        return ArchiveRig.pledging(node.genesis(), volume.disk(), objects);
    }
}
