package meridian.replica.flow;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.Limits;
import meridian.protocol.proof.BankState;
import meridian.protocol.proof.LogUsage;
import meridian.protocol.roster.Parameter;
import meridian.protocol.roster.Roster;
import meridian.replica.membership.Consortium;
import meridian.replica.pool.Batches;
import org.junit.jupiter.api.Test;

class LogSharesTest {
    private static final long PER_DAY = Parameter.BANK_BYTES_PER_DAY.byDefault();
    private static final long SHARE = PER_DAY / 8;
    private static final long LARGEST = Batch.MAX_SIZE_BYTES;

    private final Roster roster = Consortium.anyRoster();

    @Test
    void aLeaderReckonsWhatItHasYetToExecuteAtTheLargestSize() {
        LogShares shares = after(SHARE - 3 * LARGEST, 0);

        assertTrue(shares.hasRoomAfter(0, 2));
        assertFalse(shares.hasRoomAfter(0, 3));
    }

    @Test
    void aBankIsOwedABatchOnlyIfALeaderThatTrailsFarHasRoomForItToo() {
        assertTrue(after(SHARE / 2, 0).isOwedAfter(0, Limits.WINDOW_BATCHES));
        assertFalse(after(SHARE - Limits.WINDOW_BATCHES * LARGEST, 0).isOwedAfter(0, 0));
    }

    @Test
    void onlyWhatABlockAddsBeyondOneBatchOfOverdraftIsExcess() {
        List<Batch> added = Batches.chain(0, 1, 100);

        assertEquals(0, LogShares.excessBytes(added, used(SHARE + LARGEST), roster, 0));
        assertEquals(7, LogShares.excessBytes(added, used(SHARE + LARGEST + 7), roster, 0));
        assertEquals(added.getFirst().sizeBytes(), LogShares.excessBytes(added, used(2 * SHARE), roster, 0));
        assertEquals(0, LogShares.excessBytes(List.of(), used(2 * SHARE), roster, 0));
    }

    @Test
    void aShareComesBackEvenlyAndAnOverdraftIsPaidOffFirst() {
        assertFalse(after(SHARE, 1000).isUsedUp(0));
        assertTrue(after(SHARE + PER_DAY, 86_399_000).isUsedUp(0));
        assertFalse(after(SHARE + PER_DAY, 86_401_000).isUsedUp(0));
        assertEquals(0, new LogUsage(PER_DAY, 0).bytesAt(Long.MAX_VALUE, PER_DAY));
    }

    @Test
    void aSmallerShareLeavesABankItsProtectionFromACensor() {
        assertEquals(12_000_000_000L, LogUsage.burstBytes(12_000_000_000L));
        assertTrue(LogUsage.burstBytes(40_000_000_000L) > 17_000_000_000L);
    }

    private LogShares after(long usedBytes, long timeMillis) {
        var shares = new LogShares();
        shares.follow(used(usedBytes), roster, timeMillis);
        return shares;
    }

    private static List<BankState> used(long bytes) {
        return List.of(BankState.NEW.withUsage(new BankState.Usage(0, 0, new LogUsage(bytes, 0))));
    }
}
