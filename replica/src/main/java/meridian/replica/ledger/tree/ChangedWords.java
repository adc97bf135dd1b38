package meridian.replica.ledger.tree;

import java.util.Arrays;

/// A bit for each eight bytes of each record that may have changed. A record's last word may be shorter.
///
/// In a large state each bit misses the cache. So they are set many at a time, and the misses overlap.
final class ChangedWords {
    private static final int PAGE_RECORDS = 1 << Pages.PAGE_BITS;

    private static final int GATHERED = 256;

    private final int wordsPerRecord;
    private final int[] gatheredPages = new int[GATHERED];
    private final int[] gatheredBits = new int[GATHERED];
    private int gathered;
    /// Each is made on first use.
    private long[][] pages = new long[1][];

    ChangedWords(int recordBytes) {
        wordsPerRecord = Patch.wordsIn(recordBytes);
    }

    void add(int record, int offset, int length) {
        int last = firstBitOf(record) + (offset + length - 1) / Long.BYTES;
        for (int bit = firstBitOf(record) + offset / Long.BYTES; bit <= last; bit++) {
            if (gathered == GATHERED) flush();
            gatheredPages[gathered] = record >> Pages.PAGE_BITS;
            gatheredBits[gathered++] = bit;
        }
    }

    /// Makes all that was added show in [#in].
    void flush() {
        for (int i = 0; i < gathered; i++) {
            int index = gatheredPages[i];
            if (index >= pages.length) pages = Arrays.copyOf(pages, 2 * index);
            if (pages[index] == null) pages[index] = new long[PAGE_RECORDS / Long.SIZE * wordsPerRecord];
        }
        for (int i = 0; i < gathered; i++)
            pages[gatheredPages[i]][gatheredBits[i] / Long.SIZE] |= 1L << gatheredBits[i];
        gathered = 0;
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
        gathered = 0;
        for (long[] page : pages) {
            if (page != null) Arrays.fill(page, 0);
        }
    }

    private int firstBitOf(int record) {
        return (record & (PAGE_RECORDS - 1)) * wordsPerRecord;
    }
}
