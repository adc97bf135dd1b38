package meridian.replica.ledger.tree;

import java.util.Arrays;

/// A bit for each eight bytes of each record that may have changed. A record's last word may be shorter.
///
/// In a large state each bit misses the cache. So execution only lists them, and the snapshot's reader sets them. Once
/// the list is full they are set many at a time, so that the misses overlap.
final class ChangedWords {
    private static final int PAGE_RECORDS = 1 << Pages.PAGE_BITS;

    private static final int SET_TOGETHER = 256;

    /// With this many records for each, the list takes half of the bits' room in the accounts' tree.
    private static final int RECORDS_PER_LISTED = 4;

    private final int wordsPerRecord;
    /// Each has a page in its upper half, and a bit of that page in its lower.
    private long[] listed = new long[SET_TOGETHER];

    private int listedCount;
    /// Each is made on first use.
    private long[][] pages = new long[1][];

    ChangedWords(int recordBytes) {
        wordsPerRecord = Patch.wordsIn(recordBytes);
    }

    /// @param records how many the tree has
    void add(int record, int offset, int length, int records) {
        int last = firstBitOf(record) + (offset + length - 1) / Long.BYTES;
        for (int bit = firstBitOf(record) + offset / Long.BYTES; bit <= last; bit++) {
            if (listedCount == listed.length) makeRoom(records / RECORDS_PER_LISTED);
            listed[listedCount++] = (long) (record >> Pages.PAGE_BITS) << Integer.SIZE | bit;
        }
    }

    /// Makes all that was added show in [#in].
    void flush() {
        setListedFrom(0);
    }

    private void makeRoom(int mostListed) {
        if (listed.length + listed.length / 8 < mostListed)
            listed = Arrays.copyOf(listed, Math.min(2 * listed.length, mostListed));
        else setListedFrom(listedCount - SET_TOGETHER);
    }

    private void setListedFrom(int first) {
        for (int i = first; i < listedCount; i++) {
            int index = (int) (listed[i] >> Integer.SIZE);
            if (index >= pages.length) pages = Arrays.copyOf(pages, 2 * index);
            if (pages[index] == null) pages[index] = new long[PAGE_RECORDS / Long.SIZE * wordsPerRecord];
        }
        for (int i = first; i < listedCount; i++)
            pages[(int) (listed[i] >> Integer.SIZE)][(int) listed[i] / Long.SIZE] |= 1L << (int) listed[i];
        listedCount = first;
    }

    /// The changed words of some records of one page, in ascending order and counted from the first's start.
    int[] in(int firstRecord, int records) {
        int index = firstRecord >> Pages.PAGE_BITS;
        if (index >= pages.length || pages[index] == null) return new int[0];
        long[] page = pages[index];
        int from = firstBitOf(firstRecord);
        int to = from + records * wordsPerRecord;
        var words = new int[Long.SIZE];
        int count = 0;
        for (int group = from / Long.SIZE; group * Long.SIZE < to; group++) {
            for (long bits = page[group]; bits != 0; bits &= bits - 1) {
                int bit = group * Long.SIZE + Long.numberOfTrailingZeros(bits);
                if (count == words.length) words = Arrays.copyOf(words, 4 * count);
                if (bit >= from && bit < to) words[count++] = bit - from;
            }
        }
        return Arrays.copyOf(words, count);
    }

    void clear() {
        listedCount = 0;
        for (long[] page : pages) {
            if (page != null) Arrays.fill(page, 0);
        }
    }

    private int firstBitOf(int record) {
        return (record & (PAGE_RECORDS - 1)) * wordsPerRecord;
    }
}
