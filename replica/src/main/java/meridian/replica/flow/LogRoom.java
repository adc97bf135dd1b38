package meridian.replica.flow;

import static java.lang.System.Logger.Level.WARNING;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import meridian.protocol.proof.BankState;
import meridian.protocol.proof.LogUsage;
import meridian.protocol.roster.Roster;
import org.jspecify.annotations.Nullable;

/// Shares out what is left of a quorum's disks. A bank's batches are let in while it has added less in about the
/// last day than is still free. So one bank gets half of the room at most, and the largest is held first.
///
/// Each member keeps its own count, and a voter claims only what it has let in. Relayed batches and a leader's
/// blocks have wider bounds, so that honest members whose counts differ do not blame each other.
public final class LogRoom {
    public static final long AMPLE = Long.MAX_VALUE;

    private static final System.Logger LOG = System.getLogger(LogRoom.class.getName());
    private static final double DAY_MILLIS = 86_400_000;

    /// A waiting batch will add to its bank's count, and take room in the signing record, the log and its results.
    private static final int WAITING_WEIGHT = 4;

    private static final int ROOMS_WHEN_RELAYED = 2;
    private static final int ROOMS_IN_A_BLOCK = 4;

    /// Far more than the ledger can add while a node has yet to measure its log again.
    private static final long SLACK_BYTES = 1L << 30;

    /// The counts are stored whenever this much has been added, or this part of the room.
    private static final long UNSTORED_BYTES = 64 << 20;

    private static final int UNSTORED_PER_ROOM = 64;

    /// What each bank had added by the block of that height and time.
    public record Counts(long height, long timeMillis, List<Long> bytes) {}

    private final BitSet reported = new BitSet();
    private List<BankState> counted = List.of();
    private double[] addedBytes = {};
    private long countedMillis;
    private long countedHeight;
    private long recalledHeight = -1;
    private long unstoredBytes;
    private long roomBytes = AMPLE;
    private @Nullable Roster roster;

    /// Whether any bank could have more on a disk than is free. On one that prunes, it hardly can.
    public static boolean isShort(long freeBytes, long blocksBytes) {
        return freeBytes < blocksBytes + SLACK_BYTES;
    }

    /// The room that a quorum has, given that of each member that is there. Fewer than a quorum order nothing.
    public void measured(long[] roomsBytes, int quorum) {
        Arrays.sort(roomsBytes);
        roomBytes = roomsBytes.length < quorum ? AMPLE : roomsBytes[roomsBytes.length - quorum];
        if (roomBytes == AMPLE) reported.clear();
    }

    /// Goes on from the counts of an earlier life. Call it before the first block.
    public void recall(Counts stored) {
        addedBytes = stored.bytes().stream().mapToDouble(Long::doubleValue).toArray();
        recalledHeight = stored.height();
        countedMillis = stored.timeMillis();
    }

    /// The counts, if those last given are too far behind.
    public Optional<Counts> dueForStoring() {
        if (unstoredBytes <= Math.min(UNSTORED_BYTES, roomBytes / UNSTORED_PER_ROOM)) return Optional.empty();
        unstoredBytes = 0;
        return Optional.of(new Counts(
                countedHeight,
                countedMillis,
                Arrays.stream(addedBytes).mapToObj(Math::round).toList()));
    }

    /// Takes the banks' states after a block. With no count recalled, one begins with what the ledger still holds
    /// against the bank.
    public void follow(List<BankState> banks, Roster next, long height, long timeMillis) {
        if (addedBytes.length < banks.size()) addedBytes = Arrays.copyOf(addedBytes, banks.size());
        boolean isNews = recalledHeight < 0 || (height > recalledHeight && !counted.isEmpty());
        double kept = Math.clamp(1 - (timeMillis - countedMillis) / DAY_MILLIS, 0, 1);
        for (int bank = 0; bank < banks.size(); bank++) {
            long bytes = isNews ? newBytes(banks, bank, next, timeMillis) : 0;
            addedBytes[bank] = kept * addedBytes[bank] + bytes;
            unstoredBytes += bytes;
        }
        counted = banks;
        countedHeight = height;
        countedMillis = Math.max(countedMillis, timeMillis);
        roster = next;
    }

    /// Whether a bank may have so much waiting to be ordered.
    public boolean lets(int bank, long waitingBytes, boolean isRelayed) {
        if (roomBytes == AMPLE || bank >= addedBytes.length) return true;
        double countedBytes = addedBytes[bank] / (isRelayed ? ROOMS_WHEN_RELAYED : 1);
        if (countedBytes + WAITING_WEIGHT * waitingBytes <= roomBytes) return true;
        if (!reported.get(bank)) {
            String name = Objects.requireNonNull(roster).bank(bank).name();
            LOG.log(WARNING, name + " is held, since a quorum's disks have only " + roomBytes + " bytes left");
        }
        reported.set(bank);
        return false;
    }

    /// How much of the next block is of banks that no honest leader would have let in.
    ///
    /// @param banks their states after that block
    public long excessBytes(List<BankState> banks, Roster next, long timeMillis) {
        if (roomBytes == AMPLE) return 0;
        long excess = 0;
        for (int bank = 0; bank < counted.size(); bank++) {
            if (addedBytes[bank] / ROOMS_IN_A_BLOCK > roomBytes) excess += newBytes(banks, bank, next, timeMillis);
        }
        return excess;
    }

    @SuppressWarnings("ReferenceEquality") // Most banks' states are the same objects as before.
    private long newBytes(List<BankState> banks, int bank, Roster next, long timeMillis) {
        if (bank < counted.size() && counted.get(bank) == banks.get(bank)) return 0;
        LogUsage before = bank < counted.size() ? counted.get(bank).usage().log() : LogUsage.NONE;
        LogUsage after = banks.get(bank).usage().log();
        if (after.equals(before)) return 0;
        long perDay = next.bytesPerDayOf(bank);
        return Math.max(0, after.bytesAt(timeMillis, perDay) - before.bytesAt(timeMillis, perDay));
    }
}
