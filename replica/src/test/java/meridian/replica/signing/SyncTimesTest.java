package meridian.replica.signing;

import static meridian.replica.pool.Batches.MILLI;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class SyncTimesTest {
    private final SyncTimes syncs = new SyncTimes();
    private long nowNanos;

    @Test
    void aHangOfAnyLengthCountsAsTwoSeconds() {
        sync(1, 3_600_000);
        assertEquals(250 * MILLI, syncs.usualNanos());
    }

    @Test
    void aDiskThatStaysSlowIsAllowedForAndForgivenAsSoonAsItIsQuick() {
        sync(30, 5000);
        assertTrue(syncs.usualNanos() > 4800 * MILLI);
        sync(2, 1);
        assertEquals(500 * MILLI, syncs.usualNanos());
    }

    @Test
    void theSyncUnderWayShowsItsAge() {
        syncs.began(5);
        assertEquals(7, syncs.runningNanos(12));
        syncs.ended(13);
        assertEquals(0, syncs.runningNanos(14));
    }

    private void sync(int times, long millis) {
        for (int i = 0; i < times; i++) {
            syncs.began(nowNanos);
            nowNanos += millis * MILLI;
            syncs.ended(nowNanos);
        }
    }
}
