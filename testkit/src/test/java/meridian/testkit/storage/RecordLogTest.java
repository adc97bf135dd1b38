package meridian.testkit.storage;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import meridian.protocol.wire.Bytes;
import meridian.replica.storage.DamagedLogException;
import meridian.replica.storage.RecordLog;
import meridian.testkit.simulation.disk.Volume;
import meridian.testkit.simulation.machine.Dice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordLogTest {
    private static final int SEGMENT_BYTES = 500;
    private static final int FIRST_RECORD_OFFSET = 4096;

    private static final class PowerCut extends RuntimeException {}

    private final Dice dice = new Dice(1);
    private final Volume volume = new Volume(dice.fork());

    @Test
    void powerLossAtAnyStepKeepsWhatWasSyncedAndIsNeverTakenForDamage() throws DamagedLogException {
        var appended = new ArrayList<Bytes>();
        var positions = new ArrayList<Long>();
        int synced = 0;
        int dropped = 0;
        for (int life = 0; life < 3000; life++) {
            volume.interruptAfter(dice.nextInt(40), () -> {
                throw new PowerCut();
            });
            try {
                RecordLog log = RecordLog.open(volume.disk(), SEGMENT_BYTES, dice, Runnable::run);
                int first =
                        (int) positions.stream().filter(at -> at < log.start()).count();
                List<Bytes> found = replay(log);
                assertTrue(first <= dropped && first + found.size() >= synced, "records were lost in life " + life);
                assertEquals(appended.subList(first, first + found.size()), found, "in life " + life);
                appended.subList(first + found.size(), appended.size()).clear();
                positions.subList(appended.size(), positions.size()).clear();
                while (true) {
                    // Equal sizes line new records up with whatever an earlier life left behind them.
                    appended.add(new Bytes(dice.bytes(40)));
                    positions.add(log.end());
                    log.append(appended.getLast().array());
                    if (dice.chance(0.7)) continue;
                    log.sync();
                    synced = appended.size();
                    dropped = Math.max(dropped, synced - 30);
                    log.dropBefore(positions.get(dropped));
                }
            } catch (PowerCut _) {
                volume.losePower();
            }
        }
        assertTrue(dropped > 1000, "the lives were too short to recycle segments");
    }

    @Test
    void everyFlippedBitInSyncedRecordsIsReportedEvenInTheLast() {
        RecordLog log = open(volume);
        for (int i = 0; i < 5; i++) log.append(dice.bytes(20));
        log.sync();
        for (int offset = 0; offset < log.end(); offset++) {
            Volume damaged = volume.copy();
            flip(damaged, segments().getFirst(), FIRST_RECORD_OFFSET + offset);
            assertThrows(DamagedLogException.class, () -> replay(open(damaged)), "at offset " + offset);
            assertThrows(DamagedLogException.class, () -> replay(open(damaged)), "after a second start");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 70_000})
    void damageToTheLastVoteIsNoTornTailEvenAfterAPowerLoss(int blockBytes) throws DamagedLogException {
        RecordLog log = RecordLog.open(volume.disk(), 1 << 20, dice, _ -> {});
        List<Bytes> group = List.of(new Bytes(dice.bytes(blockBytes)), new Bytes(dice.bytes(20)));
        group.forEach(record -> log.append(record.array()));
        log.sync();
        volume.loseAllUnsynced();
        String name = segments().getFirst();
        long size = volume.disk().open(name).size();
        for (int offset = FIRST_RECORD_OFFSET; offset < size; offset += 1 + offset % 4096 / 64 * 97) {
            Volume flipped = volume.copy();
            flip(flipped, name, offset);
            Volume wiped = volume.copy();
            wiped.disk().open(name).write(offset - offset % 4096, ByteBuffer.allocate(4096));
            for (Volume damaged : List.of(flipped, wiped)) {
                assertEquals(group, replay(open(damaged)), "at " + offset);
                damaged.loseAllUnsynced();
                assertEquals(group, replay(open(damaged)), "after a second start");
            }
        }
    }

    @Test
    void aLostOrTruncatedSegmentOrHeaderIsReported() {
        RecordLog log = open(volume);
        for (int i = 0; i < 12; i++) log.append(dice.bytes(150));
        log.sync();
        for (String name : segments().subList(1, segments().size())) {
            Volume lost = volume.copy();
            lost.disk().delete(name);
            Volume truncated = volume.copy();
            truncated.disk().open(name).truncate(FIRST_RECORD_OFFSET + 10);
            Volume headless = volume.copy();
            flip(headless, name, 5);
            for (Volume damaged : List.of(lost, truncated, headless)) {
                assertThrows(DamagedLogException.class, () -> replay(open(damaged)), name);
            }
        }
    }

    @Test
    void recordsOfAnySizeAreReadBackByPositionBeforeAndAfterARestart() throws DamagedLogException {
        RecordLog log = open(volume);
        List<byte[]> records = List.of(dice.bytes(1), dice.bytes(300_000), dice.bytes(7), dice.bytes(262_144));
        List<Long> positions = records.stream().map(log::append).toList();
        for (int i = 0; i < records.size(); i++) assertArrayEquals(records.get(i), log.read(positions.get(i)));
        log.sync();
        volume.loseAllUnsynced();
        RecordLog reopened = open(volume);
        for (int i = 0; i < records.size(); i++) assertArrayEquals(records.get(i), reopened.read(positions.get(i)));
    }

    @Test
    void appendsGoOnWhileTheBackgroundFillerDoesNothing() throws DamagedLogException {
        var stalled = new ArrayDeque<Runnable>();
        RecordLog log = RecordLog.open(volume.disk(), SEGMENT_BYTES, dice, stalled::add);
        for (int i = 0; i < 50; i++) log.append(dice.bytes(100));
        log.sync();
        assertFalse(stalled.isEmpty());
        assertEquals(50, replay(log).size());
    }

    @Test
    void aSpareThatCouldNotBeFilledLeavesNothingInTheWayOfTheNext() {
        var filler = new ArrayDeque<Runnable>();
        RecordLog.open(volume.disk(), SEGMENT_BYTES, dice, filler::add);
        volume.failSyncs();
        filler.remove().run();
        assertEquals(1, segments().size());
    }

    /// Lives that write nothing give their spares the same name.
    @Test
    void theFillerOfAClosedLogTouchesNothingOfTheNext() throws DamagedLogException {
        var filler = new ArrayDeque<Runnable>();
        RecordLog.open(volume.disk(), SEGMENT_BYTES, dice, filler::add).close();
        RecordLog.open(volume.disk(), SEGMENT_BYTES, dice, filler::add).close();
        filler.remove().run();
        byte[] vote = dice.bytes(10);
        try (var log = RecordLog.open(volume.disk(), SEGMENT_BYTES, dice, filler::add)) {
            log.append(vote);
            log.sync();
            filler.remove().run();
        }

        assertEquals(List.of(new Bytes(vote)), replay(open(volume)));
    }

    @Test
    void aFailedSyncIsThrownToTheCaller() {
        RecordLog log = open(volume);
        log.append(dice.bytes(10));
        volume.failSyncs();
        assertThrows(UncheckedIOException.class, log::sync);
    }

    private RecordLog open(Volume device) {
        return RecordLog.open(device.disk(), SEGMENT_BYTES, dice);
    }

    private List<String> segments() {
        return volume.disk().list();
    }

    private static List<Bytes> replay(RecordLog log) throws DamagedLogException {
        var records = new ArrayList<Bytes>();
        log.replay(log.start(), (_, record) -> records.add(new Bytes(record)));
        return records;
    }

    static void flip(Volume device, String path, long offset) {
        int slash = path.indexOf('/');
        var folder = slash < 0 ? device.disk() : device.disk().folder(path.substring(0, slash));
        try (var file = folder.open(path.substring(slash + 1))) {
            var one = ByteBuffer.allocate(1);
            file.read(offset, one);
            file.write(offset, ByteBuffer.wrap(new byte[] {(byte) (one.get(0) ^ 4)}));
            file.sync();
        }
    }
}
