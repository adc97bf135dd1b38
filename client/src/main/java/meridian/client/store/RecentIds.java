package meridian.client.store;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.LongBuffer;
import java.util.Arrays;
import meridian.client.core.port.IdHash;

/// The records of the newest ids, which gather here until they go to RocksDB as one sorted run. Its skip list takes
/// such a run several times faster than ids in the order of their coming. One thread adds, and any may find.
final class RecentIds {
    static final int ABSENT = -1;

    static final long BYTES_OF_AN_ID = 56;

    private static final VarHandle CELLS = MethodHandles.arrayElementVarHandle(int[].class);
    private static final int WORDS = 5;
    private static final int NUMBER_BITS = 24;
    private static final int ID_BITS = 2 * Long.SIZE;

    private final long idsBefore;

    /// For each id its two halves, its fingerprint, its outcome with its index, and its height.
    private final long[] records;

    private final long[] hashes;

    /// An id's number plus one, or zero, with linear probing.
    private final int[] cells;

    private int count;
    private int findable;

    /// @param idsBefore how many the index holds without these
    RecentIds(long idsBefore, int capacity) {
        if (capacity > 1 << NUMBER_BITS) throw new IllegalArgumentException("too many ids for one run");
        this.idsBefore = idsBefore;
        records = new long[WORDS * capacity];
        hashes = new long[capacity];
        cells = new int[2 * capacity + 1];
    }

    long idsBefore() {
        return idsBefore;
    }

    int count() {
        return count;
    }

    int room() {
        return hashes.length - count;
    }

    /// Adds an id that is absent, with its [IdHash]. It can be found after [#publish].
    void add(long hash, long high, long low, long fingerprint, int outcomeAndIndex, long height) {
        int at = WORDS * count;
        records[at] = high;
        records[at + 1] = low;
        records[at + 2] = fingerprint;
        records[at + 3] = outcomeAndIndex;
        records[at + 4] = height;
        hashes[count++] = hash;
    }

    /// A loop of its own, so that the processor waits for many cells at once.
    void publish() {
        for (; findable < count; findable++) {
            int cell = IdHash.within(hashes[findable], cells.length);
            while (cells[cell] != 0) cell = after(cell);
            CELLS.setRelease(cells, cell, findable + 1);
        }
    }

    /// The id's number here, or [#ABSENT].
    int find(long hash, long high, long low) {
        for (int cell = IdHash.within(hash, cells.length); ; cell = after(cell)) {
            int number = (int) CELLS.getAcquire(cells, cell) - 1;
            if (number == ABSENT || (high(number) == high && low(number) == low)) return number;
        }
    }

    long high(int number) {
        return records[WORDS * number];
    }

    long low(int number) {
        return records[WORDS * number + 1];
    }

    long fingerprint(int number) {
        return records[WORDS * number + 2];
    }

    int outcomeAndIndex(int number) {
        return (int) records[WORDS * number + 3];
    }

    long height(int number) {
        return records[WORDS * number + 4];
    }

    LongBuffer hashesFrom(int number) {
        return LongBuffer.wrap(hashes).slice(number, count - number);
    }

    /// The numbers, in the order of their ids' bytes.
    int[] sorted() {
        var order = new long[count];
        Arrays.setAll(order, number -> number);
        sort(order, 0, count, 0);
        return Arrays.stream(order).mapToInt(RecentIds::numberIn).toArray();
    }

    /// Sorts ids that agree in their first `sameBits` by as many more as fit into a long beside a number, and then
    /// those that still agree.
    private void sort(long[] order, int from, int to, int sameBits) {
        for (int i = from; i < to; i++) {
            int number = numberIn(order[i]);
            order[i] = ((bitsFrom(number, sameBits) ^ Long.MIN_VALUE) & (-1L << NUMBER_BITS)) | number;
        }
        Arrays.sort(order, from, to);
        int nowSameBits = sameBits + Long.SIZE - NUMBER_BITS;
        for (int start = from, end = from; start < to && nowSameBits < ID_BITS; start = end) {
            while (end < to && order[end] >> NUMBER_BITS == order[start] >> NUMBER_BITS) end++;
            if (end - start > 1) sort(order, start, end, nowSameBits);
        }
    }

    private long bitsFrom(int number, int bit) {
        if (bit >= Long.SIZE) return low(number) << (bit - Long.SIZE);
        return bit == 0 ? high(number) : (high(number) << bit) | (low(number) >>> (Long.SIZE - bit));
    }

    private static int numberIn(long entry) {
        return (int) entry & ((1 << NUMBER_BITS) - 1);
    }

    private int after(int cell) {
        return cell + 1 == cells.length ? 0 : cell + 1;
    }
}
