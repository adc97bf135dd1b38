package meridian.replica.follower;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.stream.IntStream;
import meridian.protocol.roster.Role;
import org.junit.jupiter.api.Test;

class SnapshotScheduleTest {
    /// So the ledger clock ticks every 8 s.
    private static final long UNIT = 640_000;

    private final SnapshotSchedule schedule = new SnapshotSchedule(UNIT, 15_360_000);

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
    void anIdleMemberHasNoMoreBlocksToReplayThanABusyOne() {
        schedule.restored(0, 0);
        int sinceSnapshot = 0;
        for (int block = 1; block <= 30_000; block++) {
            assertTrue(++sinceSnapshot <= 512 + 40, "at block " + block);
            if (!isDue(50L * block, 200L * block)) continue;
            schedule.taken(50L * block);
            sinceSnapshot = 0;
        }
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
