package meridian.replica.follower;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.stream.IntStream;
import meridian.protocol.roster.Role;
import org.junit.jupiter.api.Test;

class SnapshotScheduleTest {
    /// So the ledger clock ticks every 8 s.
    private static final long UNIT = 640_000;

    private final SnapshotSchedule schedule = largeLedger();

    @Test
    void theFirstSecondsAfterAnOutageAreLeftToService() {
        schedule.restored(UNIT, 10_000);
        assertFalse(isDue(3 * UNIT, 62_000));
        assertFalse(isDue(3 * UNIT + 1, 64_000));
        assertFalse(isDue(3 * UNIT + 2, 68_000));
        assertFalse(isDue(3 * UNIT + 3, 71_999));
        assertTrue(isDue(3 * UNIT + 4, 72_000));
    }

    @Test
    void theReplayStaysBoundedIfLedgerTimeStandsStillAfterAnOutage() {
        schedule.restored(UNIT, 10_000);
        assertFalse(isDue(3 * UNIT, 62_000));
        assertTrue(isDue(13 * UNIT, 62_000));
    }

    @Test
    void norDoThoseFirstSecondsLastAsLongAsItStandsStill() {
        schedule.restored(UNIT, 10_000);
        assertFalse(isDue(3 * UNIT, 62_000));
        assertTrue(IntStream.range(0, 1000).anyMatch(block -> isDue(3 * UNIT + block, 62_000)));
    }

    @Test
    void anIdleMemberOfASmallLedgerHasFewBlocksToReplay() {
        assertTrue(anHourOf(new SnapshotSchedule(UNIT, 900_000), 200, 50).mostBlocks() <= 512 + 40);
    }

    /// A block every 6 ms has 18 transfers in six batches at 3,000 a second, and 360 in ten at 60,000.
    @Test
    void aLargeLedgersSnapshotsFollowItsTraffic() {
        assertTrue(anHourOf(largeLedger(), 200, 50).snapshots() <= 9);
        assertEquals(258, anHourOf(largeLedger(), 6, 18 + 6 * 4 + 50).snapshots());
        assertEquals(450, anHourOf(largeLedger(), 6, 360 + 10 * 4 + 50).snapshots());
    }

    @Test
    void atNoRateDoesAMemberReplayMuchMoreThanAUnit() {
        for (int workPerBlock = 50; workPerBlock <= 600; workPerBlock += 10) {
            Hour hour = anHourOf(largeLedger(), 6, workPerBlock);
            assertTrue(hour.mostBlocks() * workPerBlock <= UNIT * 5 / 4 + workPerBlock, workPerBlock + ": " + hour);
            assertTrue(hour.mostBlocks() <= 2048 + 1334, workPerBlock + ": " + hour);
        }
    }

    @Test
    void withChangesTheReplayDoesNotGrowWithTheAccounts() {
        for (int workPerBlock : new int[] {50, 92, 450, 2400}) {
            Hour hour = anHourOf(SnapshotSchedule.ofChanges(UNIT, 15_360_000), 6, workPerBlock);
            assertEquals(hour, anHourOf(SnapshotSchedule.ofChanges(UNIT, 100_000_000), 6, workPerBlock));
            assertEquals(hour, anHourOf(SnapshotSchedule.ofChanges(UNIT, 1_000_000_000), 6, workPerBlock));
            assertTrue(hour.mostBlocks() <= 667 && hour.mostBlocks() * workPerBlock <= 802_000, hour.toString());
        }
    }

    @Test
    void aMemberWithoutASnapshotTakesOneAtOnce() {
        schedule.restored(0, 0);

        assertTrue(isDue(50, 10_000));
        schedule.taken(50);
        assertFalse(isDue(100, 20_000));
    }

    /// On a crowded host, 20,000 transfers a second come in 16 blocks.
    @Test
    void fewAndLargeBlocksLeaveAMemberOnlySecondsToReplay() {
        Hour hour = anHourOf(SnapshotSchedule.ofChanges(UNIT, 15_360_000), 62, 1250 + 10 * 4 + 50);

        assertTrue(hour.mostBlocks() * 62 <= 4100, hour.toString());
    }

    private record Hour(int snapshots, long mostBlocks) {}

    private static SnapshotSchedule largeLedger() {
        return new SnapshotSchedule(UNIT, 15_360_000);
    }

    private static Hour anHourOf(SnapshotSchedule schedule, long millisPerBlock, long workPerBlock) {
        schedule.restored(1, 0); // It has its first.
        int snapshots = 0;
        long sinceSnapshot = 0;
        long most = 0;
        for (long block = 1; block * millisPerBlock <= 3_600_000; block++) {
            most = Math.max(most, ++sinceSnapshot);
            if (!schedule.isDue(workPerBlock * block, millisPerBlock * block, Role.CORE, 0, false)) continue;
            schedule.taken(workPerBlock * block);
            snapshots++;
            sinceSnapshot = 0;
        }
        return new Hour(snapshots, most);
    }

    @Test
    void aMemberOfASmallLedgerHasLittleToReplayUntilItsStateHasGrown() {
        var small = new SnapshotSchedule(UNIT, 10_000);
        small.restored(0, 10_000);
        assertFalse(small.isDue(UNIT / 10, 11_000, Role.WATCHER, 0, false));
        assertTrue(small.isDue(UNIT / 10, 12_000, Role.CORE, 0, false));
        small.taken(UNIT / 10);

        small.sized(255 << 20);
        assertFalse(small.isDue(UNIT / 2, 16_000, Role.CORE, 0, false));
    }

    private boolean isDue(long work, long ledgerMillis) {
        return schedule.isDue(work, ledgerMillis, Role.CORE, 0, false);
    }
}
