package meridian.testkit.storage;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// The block index outlives the files that it describes.
class StaleBlockIndexTest {
    private final Dice dice = new Dice(2);
    private final Volume volume = new Volume(dice.fork());

    @ParameterizedTest
    @ValueSource(strings = {"blocks", "backfill"})
    void aLogThatWasLostAndHasGrownAgainIsNotTakenForTheOldOne(String shelf) {
        fill(shelf, 1, 100);
        Disk folder = volume.disk().folder(shelf);
        folder.list().forEach(folder::delete);
        fill(shelf, 1001, 1200);

        BlockLog log = open();
        assertEquals(List.of(new HeightRange(1001, 1200)), log.ranges());
        assertNull(log.read(1));
        for (long height = 1001; height <= 1200; height++) assertArrayEquals(record(height), log.read(height));
    }

    @Test
    void norIsAnOlderCopyOfItsFile() {
        BlockLog first = open();
        LongStream.rangeClosed(1, 5).forEach(height -> first.append(record(height)));
        first.sync();
        Disk folder = volume.disk().folder("blocks");
        String name = folder.list().getFirst();
        var older = ByteBuffer.allocate((int) folder.open(name).size());
        folder.open(name).read(0, older);
        LongStream.rangeClosed(6, 100).forEach(height -> first.append(record(height)));
        first.sync();
        folder.list().forEach(folder::delete);
        folder.open(name).write(0, older.flip());
        fill("blocks", 1001, 1200);

        assertEquals(List.of(new HeightRange(1, 5), new HeightRange(1001, 1200)), open().ranges());
    }

    @Test
    void theLossCountsAsDamageOnce() {
        fill("blocks", 1, 100);
        Disk folder = volume.disk().folder("blocks");
        folder.list().forEach(folder::delete);
        assertTrue(open().damageCount() > 0);
        assertEquals(0, open().damageCount());
    }

    private void fill(String shelf, long first, long last) {
        BlockLog log = open();
        for (long height = first; height <= last; height++) {
            if (shelf.equals("blocks")) log.append(record(height));
            else log.backfill(record(height));
        }
        log.sync();
    }

    private BlockLog open() {
        return new BlockLog(volume.disk(), 2000, dice);
    }

    /// All of one size, so that a new log's records lie just where the old one's did.
    private static byte[] record(long height) {
        return new Writer()
                .u8(1)
                .u64(height)
                .put(new Topics(new BitSet()))
                .raw(new byte[50])
                .toBytes();
    }
}
