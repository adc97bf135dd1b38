package meridian.replica.flow;

import static java.lang.System.Logger.Level.WARNING;

import java.util.BitSet;
import java.util.List;
import meridian.protocol.chain.Batch;
import meridian.protocol.proof.BankState;
import meridian.protocol.proof.LogUsage;
import meridian.protocol.roster.Roster;
import org.jspecify.annotations.Nullable;

/// What each bank may still add to the block log, by the last block that this node has executed.
///
/// Execution keeps the count, so it outlives restarts and is the same everywhere. But execution follows ordering, so a
/// leader reckons every batch that it has yet to execute at the largest size. However far its execution lags, it then
/// overdraws a share by less than one batch, and only a liar's block has an [#excessBytes]. One thread feeds it, and
/// any may ask.
public final class LogShares {
    private static final System.Logger LOG = System.getLogger(LogShares.class.getName());

    /// How many banks are looked at after each block, in turn, for a share that is used up and not yet in the log.
    private static final int REVIEWED_PER_BLOCK = 32;

    private record Known(List<BankState> banks, Roster roster, long timeMillis) {}

    private final BitSet reported = new BitSet();
    private final LogRoom room = new LogRoom();
    private int reviewed;
    private volatile @Nullable Known latest;

    /// Takes the banks' states after each executed block, or from a snapshot.
    public void follow(List<BankState> banks, Roster roster, long timeMillis) {
        var known = new Known(List.copyOf(banks), roster, timeMillis);
        latest = known;

        for (int left = Math.min(REVIEWED_PER_BLOCK, banks.size()); left > 0; left--) {
            int bank = reviewed % banks.size();
            reviewed = bank + 1;
            if (!isUsedUp(bank) || reported.get(bank)) continue;
            reported.set(bank);
            LOG.log(
                    WARNING,
                    "{0} is held to bank_bytes_per_day",
                    roster.bank(bank).name());
        }
    }

    /// Only for the thread that feeds it.
    public LogRoom room() {
        return room;
    }

    public boolean isUsedUp(int bank) {
        return !hasRoomAfter(bank, 0);
    }

    /// Whether a leader may order the batch that follows this many of the bank's.
    public boolean hasRoomAfter(int bank, long sequence) {
        return hasRoom(bank, sequence, 0);
    }

    /// Whether every honest leader finds room for that batch, so that one who leaves it out may be blamed.
    public boolean isOwedAfter(int bank, long sequence) {
        return hasRoom(bank, sequence, LogUsage.TRAILING_BATCHES);
    }

    /// How much of a block's applied batches no honest leader would have ordered.
    ///
    /// @param banks their states after the block
    public static long excessBytes(List<Batch> applied, List<BankState> banks, Roster roster, long timeMillis) {
        var addedBytes = new long[banks.size()];
        for (Batch batch : applied) addedBytes[batch.bank()] += batch.sizeBytes();
        long excess = 0;
        for (int bank = 0; bank < addedBytes.length; bank++) {
            if (addedBytes[bank] == 0) continue;
            long overdrawn = -leftBytes(banks, bank, roster, timeMillis);
            excess += Math.clamp(overdrawn - Batch.MAX_SIZE_BYTES, 0, addedBytes[bank]);
        }
        return excess;
    }

    private boolean hasRoom(int bank, long sequence, long spareBatches) {
        Known known = latest;
        if (known == null || bank >= known.banks.size()) return true;
        long unexecuted = Math.max(0, sequence - known.banks.get(bank).head().sequence());
        return (unexecuted + spareBatches) * Batch.MAX_SIZE_BYTES
                < leftBytes(known.banks, bank, known.roster, known.timeMillis);
    }

    private static long leftBytes(List<BankState> banks, int bank, Roster roster, long timeMillis) {
        return banks.get(bank).usage().log().leftBytesAt(timeMillis, roster.bytesPerDayOf(bank));
    }
}
