package meridian.replica.ledger.tree;

import java.util.Arrays;
import meridian.protocol.wire.BigEndian;

/// Pieces of records as they were before each change, in the order of the changes. Saving one only appends. They are
/// put back newest first, so a place that changes twice is simply saved twice.
final class OldBytes {
    private static final int FIRST_CAPACITY = 16;

    private int count;
    private int[] records = new int[FIRST_CAPACITY];
    /// Where each piece lies in its record.
    private int[] offsets = new int[FIRST_CAPACITY];
    /// Where each piece begins in [#bytes], and so where the one before it ends.
    private int[] starts = new int[FIRST_CAPACITY + 1];

    private byte[] bytes = new byte[FIRST_CAPACITY * Long.BYTES];

    /// A hash table from a record to its pieces, which the first lookup builds. Each bucket has its newest piece, and
    /// each piece the next older one of its bucket, or -1. No choice of records makes a lookup worse than a scan.
    private int[] newestOfBucket = {-1};

    private int[] older = new int[0];

    void save(Pages pages, int record, int offset, int length) {
        int start = starts[count];
        reserve(count + 1, start + length);
        int from = pages.offset(record) + offset;
        if (length == Long.BYTES) BigEndian.putLong(bytes, start, BigEndian.getLong(pages.page(record), from));
        else System.arraycopy(pages.page(record), from, bytes, start, length);
        records[count] = record;
        offsets[count] = offset;
        starts[++count] = start + length;
    }

    /// Copies the pieces of later changes.
    void addAll(OldBytes later) {
        int start = starts[count];
        reserve(count + later.count, start + later.starts[later.count]);
        System.arraycopy(later.records, 0, records, count, later.count);
        System.arraycopy(later.offsets, 0, offsets, count, later.count);
        System.arraycopy(later.bytes, 0, bytes, start, later.starts[later.count]);
        for (int piece = 1; piece <= later.count; piece++) starts[++count] = start + later.starts[piece];
    }

    private void reserve(int pieces, int allBytes) {
        if (pieces > records.length) {
            records = Arrays.copyOf(records, 2 * pieces);
            offsets = Arrays.copyOf(offsets, 2 * pieces);
            starts = Arrays.copyOf(starts, 2 * pieces + 1);
        }
        if (allBytes > bytes.length) bytes = Arrays.copyOf(bytes, 2 * allBytes);
    }

    /// This one with no pieces, or a new one if this has far more room than it last needed.
    OldBytes recycled() {
        if (records.length > 8 * Math.max(count, FIRST_CAPACITY)) return new OldBytes();
        count = 0;
        newestOfBucket = new int[] {-1};
        older = new int[0];
        return this;
    }

    void restore(Pages pages) {
        for (int piece = count - 1; piece >= 0; piece--)
            putBack(piece, pages.page(records[piece]), pages.offset(records[piece]));
    }

    /// Takes the changes back in a copy of one record.
    void revert(int record, byte[] copy) {
        if (older.length != count) index();
        for (int piece = newestOfBucket[bucketOf(record)]; piece >= 0; piece = older[piece]) {
            if (records[piece] == record) putBack(piece, copy, 0);
        }
    }

    /// Those that have pieces, in ascending order.
    int[] records() {
        return Arrays.stream(records, 0, count).sorted().distinct().toArray();
    }

    void markIn(ChangedWords words, int treeSize) {
        for (int piece = 0; piece < count; piece++)
            words.add(records[piece], offsets[piece], starts[piece + 1] - starts[piece], treeSize);
    }

    private void index() {
        newestOfBucket = new int[Integer.highestOneBit(count)];
        Arrays.fill(newestOfBucket, -1);
        older = new int[count];
        for (int piece = 0; piece < count; piece++) {
            int bucket = bucketOf(records[piece]);
            older[piece] = newestOfBucket[bucket];
            newestOfBucket[bucket] = piece;
        }
    }

    private int bucketOf(int record) {
        return record & (newestOfBucket.length - 1);
    }

    private void putBack(int piece, byte[] target, int recordAt) {
        System.arraycopy(bytes, starts[piece], target, recordAt + offsets[piece], starts[piece + 1] - starts[piece]);
    }
}
