package meridian.replica.ledger.tree;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import meridian.protocol.crypto.Hash;

/// What a [RecordTree] has overwritten since one moment: bytes of records, and hashes. It serves both to go back to
/// that moment and to read the tree as it was then. Both are done from the newest change to the oldest, so a place
/// that changed twice is simply saved twice.
final class Savepoint {
    /// A saved range has three numbers: its record, its offset in that record, and its length.
    private static final int RANGE_INTS = 3;

    private static final int FIRST_RANGES = 16;

    /// Some nodes of one level, in ascending order, with the hashes that they had.
    private record OldHashes(int level, int[] nodes, byte[] hashes) {}

    private final int size;
    private final List<OldHashes> oldHashes = new ArrayList<>();
    private final List<Runnable> inverses = new ArrayList<>();
    private int[] ranges = new int[FIRST_RANGES * RANGE_INTS];
    private byte[] oldBytes = new byte[FIRST_RANGES * Long.BYTES];
    private int rangesEnd;
    private int bytesEnd;

    Savepoint(int size) {
        this.size = size;
    }

    /// The number of records that the tree had.
    int size() {
        return size;
    }

    void saveBytes(Pages records, int index, int offset, int length) {
        if (rangesEnd == ranges.length) ranges = Arrays.copyOf(ranges, 2 * ranges.length);
        if (bytesEnd + length > oldBytes.length) oldBytes = Arrays.copyOf(oldBytes, 2 * (bytesEnd + length));
        ranges[rangesEnd++] = index;
        ranges[rangesEnd++] = offset;
        ranges[rangesEnd++] = length;
        System.arraycopy(records.page(index), records.offset(index) + offset, oldBytes, bytesEnd, length);
        bytesEnd += length;
    }

    /// Saves the ascending nodes `[from, to)` of a level. The parts of a [Rehash] may call this at once.
    void saveHashes(int level, Pages row, int[] nodes, int from, int to) {
        var old = new OldHashes(level, Arrays.copyOfRange(nodes, from, to), new byte[(to - from) * Hash.BYTES]);
        for (int i = 0; i < old.nodes.length; i++) {
            int node = old.nodes[i];
            System.arraycopy(row.page(node), row.offset(node), old.hashes, i * Hash.BYTES, Hash.BYTES);
        }
        synchronized (oldHashes) {
            oldHashes.add(old);
        }
    }

    void saveInverse(Runnable inverse) {
        inverses.add(inverse);
    }

    /// Puts everything back.
    ///
    /// @param unhashed hears of each record whose hash is taken back, since it may have changed earlier
    void restore(Pages records, List<Pages> levels, IntConsumer unhashed) {
        inverses.reversed().forEach(Runnable::run);
        for (int range = rangesEnd - RANGE_INTS, end = bytesEnd; range >= 0; range -= RANGE_INTS) {
            int index = ranges[range];
            end -= ranges[range + 2];
            putBack(range, end, records.page(index), records.offset(index));
        }
        for (OldHashes old : oldHashes.reversed()) {
            Pages row = levels.get(old.level);
            for (int i = 0; i < old.nodes.length; i++) {
                int node = old.nodes[i];
                System.arraycopy(old.hashes, i * Hash.BYTES, row.page(node), row.offset(node), Hash.BYTES);
                if (old.level == 0) unhashed.accept(node);
            }
        }
    }

    /// Takes copies of the records `[from, to)` back to this savepoint. It asks only for those that have changed.
    void revertRecords(int from, int to, IntFunction<byte[]> copyOf) {
        for (int range = rangesEnd - RANGE_INTS, end = bytesEnd; range >= 0; range -= RANGE_INTS) {
            int index = ranges[range];
            end -= ranges[range + 2];
            if (Integer.compareUnsigned(index - from, to - from) < 0) putBack(range, end, copyOf.apply(index), 0);
        }
    }

    /// Takes a copy of neighbouring hashes of one level, from node `first` on, back to this savepoint.
    void revertHashes(int level, int first, byte[] copy) {
        int end = first + copy.length / Hash.BYTES;
        for (int piece = oldHashes.size() - 1; piece >= 0; piece--) {
            OldHashes old = oldHashes.get(piece);
            if (old.level != level) continue;
            int found = Arrays.binarySearch(old.nodes, first);
            for (int i = found < 0 ? ~found : found; i < old.nodes.length && old.nodes[i] < end; i++) {
                System.arraycopy(old.hashes, i * Hash.BYTES, copy, (old.nodes[i] - first) * Hash.BYTES, Hash.BYTES);
            }
        }
    }

    private void putBack(int range, int savedAt, byte[] target, int recordAt) {
        System.arraycopy(oldBytes, savedAt, target, recordAt + ranges[range + 1], ranges[range + 2]);
    }
}
