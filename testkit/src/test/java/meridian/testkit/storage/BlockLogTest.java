package meridian.testkit.storage;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;
import meridian.protocol.wire.Writer;
import meridian.replica.port.Disk;
import meridian.replica.storage.BlockLog;
import meridian.replica.storage.HeightRange;
import meridian.replica.storage.Topics;
import meridian.testkit.simulation.disk.Volume;
import meridian.testkit.simulation.machine.Dice;
import org.junit.jupiter.api.Test;

class BlockLogTest {
    private static final int SEGMENT_BYTES = 2000;
    private static final int RARE_TOPIC = 9;

    private final Dice dice = new Dice(2);
    private final Volume volume = new Volume(dice.fork());

    @Test
    void aGapIsKeptAcrossRestartsAndClosedByBackfill() {
        BlockLog log = open();
        LongStream.rangeClosed(1, 50).forEach(height -> log.append(record(height)));
        LongStream.rangeClosed(200, 250).forEach(height -> log.append(record(height)));
        log.sync();
        volume.loseAllUnsynced();

        BlockLog reopened = open();
        assertEquals(List.of(new HeightRange(1, 50), new HeightRange(200, 250)), reopened.ranges());
        assertNull(reopened.read(51));
        LongStream.rangeClosed(40, 210).forEach(height -> reopened.backfill(record(height)));
        reopened.sync();
        assertHoldsExactly(open(), 1, 250);
    }

    @Test
    void damageAnywhereCostsOnlyBlocksThatCanBeFetchedAgain() {
        BlockLog first = open();
        LongStream.rangeClosed(1, 300).forEach(height -> first.append(record(height)));
        first.sync();
        long damageFound = 0;
        for (int round = 0; round < 150; round++) {
            volume.damage(_ -> true);
            BlockLog log = open();
            for (long height = 1; height <= 300; height++) {
                byte[] found = log.read(height);
                if (found != null) assertArrayEquals(record(height), found);
                else if (dice.nextBoolean()) log.backfill(record(height));
                else log.append(record(height));
            }
            log.sync();
            damageFound += log.damageCount();
            assertHoldsExactly(log, 1, 300);
            volume.losePower();
        }
        assertTrue(damageFound > 0);
    }

    @Test
    void theIndexIsRebuiltFromTheBlocksWhenItIsLost() {
        BlockLog log = open();
        LongStream.rangeClosed(1, 300).forEach(height -> log.append(record(height)));
        log.sync();
        var index = volume.disk().folder("block-index");
        index.list().forEach(index::delete);
        assertHoldsExactly(open(), 1, 300);
    }

    @Test
    void pruningDropsNothingAboveItsHeightAndKeepsItsTail() {
        BlockLog log = open();
        LongStream.rangeClosed(1, 300).forEach(height -> log.append(record(height)));
        log.prune(100, 0);
        long oldest = log.ranges().getFirst().first();
        assertTrue(oldest > 50 && oldest <= 101, "the oldest block is " + oldest);

        log.prune(300, 5000);
        assertTrue(log.sizeBytes() >= 5000 && log.sizeBytes() < 5000 + 2 * SEGMENT_BYTES);
        log.sync();
        assertHoldsExactly(open(), log.ranges().getFirst().first(), 300);
    }

    @Test
    void aSearchReadsNothingOfTheStretchesThatLackItsTopic() {
        BlockLog first = open();
        LongStream.rangeClosed(1, 1500).forEach(height -> first.append(record(height)));
        first.sync();
        String middle = volume.disk().folder("blocks").list().get(5);
        RecordLogTest.flip(volume, "blocks/" + middle, 4200);

        BlockLog log = open();
        List<byte[]> found = log.search(1, 1500, RARE_TOPIC, 1 << 20);
        assertEquals(2, found.size());
        assertArrayEquals(record(700), found.getFirst());
        assertArrayEquals(record(1400), found.getLast());
        assertEquals(0, log.damageCount());
    }

    @Test
    void aSearchFromABanksLastBlockFindsItsNextHoweverMuchLiesBetween() {
        BlockLog log = open();
        LongStream.rangeClosed(1, 1500).forEach(height -> log.append(record(height)));
        assertArrayEquals(record(1400), log.search(700, 1500, RARE_TOPIC, 1).getLast());
    }

    @Test
    void aReplayReadsNothingBelowItsSnapshot() {
        BlockLog first = open();
        first.expectReplayFrom(6);
        LongStream.rangeClosed(1, 10).forEach(height -> first.append(record(height)));
        first.sync();
        RecordLogTest.flip(
                volume, "blocks/" + volume.disk().folder("blocks").list().getFirst(), 4110);

        BlockLog log = open();
        assertEquals(5, log.read(6, Long.MAX_VALUE, 1 << 20).size());
        assertEquals(0, log.damageCount());
    }

    @Test
    void blocksThatCanBeReadAgainComeBackAndAreNotPruned() {
        BlockLog log = withAnUnreadableSector();
        long firstLost = log.ranges().getFirst().last() + 1;

        volume.healSectors();
        log.prune(firstLost - 1, 0);

        assertHoldsExactly(log, 1, 500);
    }

    @Test
    void aFileThatCouldNotBeReadIsSetAsideAndNotDeleted() {
        BlockLog log = withAnUnreadableSector();
        Disk folder = volume.disk().folder("blocks");
        String first = folder.list().getFirst();

        log.prune(log.ranges().getFirst().last(), 0);
        volume.healSectors();
        folder.rename("unreadable-" + first, first);

        assertHoldsExactly(open(), 1, 500);
    }

    private BlockLog withAnUnreadableSector() {
        var log = new BlockLog(volume.disk(), 20_000, dice);
        LongStream.rangeClosed(1, 500).forEach(height -> log.append(record(height)));
        log.sync();
        volume.spoilSector("blocks/" + volume.disk().folder("blocks").list().getFirst());
        assertTrue(LongStream.rangeClosed(1, 500).anyMatch(height -> log.read(height) == null));
        return log;
    }

    private BlockLog open() {
        return new BlockLog(volume.disk(), SEGMENT_BYTES, dice);
    }

    private static void assertHoldsExactly(BlockLog log, long first, long last) {
        assertEquals(List.of(new HeightRange(first, last)), log.ranges());
        for (long height = last; height >= first; height--) assertArrayEquals(record(height), log.read(height));
    }

    /// The head of a stored block, which is all that the log reads, and then filler.
    private static byte[] record(long height) {
        var topics = new BitSet();
        topics.set(height % 700 == 0 ? RARE_TOPIC : 0);
        byte[] filler = new Dice(height).bytes(30 + (int) (height % 50));
        return new Writer()
                .u8(1)
                .u64(height)
                .put(new Topics(topics))
                .raw(filler)
                .toBytes();
    }
}
