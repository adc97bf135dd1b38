package meridian.replica.ledger.tree;

import java.util.Arrays;

/// A growing row of equal-sized records that start as zeros. Pages keep growth cheap however long the row is, and
/// the first page starts small.
final class Pages {
    static final int PAGE_BITS = 10;

    private static final int PAGE_RECORDS = 1 << PAGE_BITS;
    /// Four siblings always lie side by side, also past the last record.
    private static final int MIN_RECORDS = 4;

    private static final int CACHE_LINE_BYTES = 64;

    private final int recordBytes;
    private byte[][] pages;
    private int capacity = MIN_RECORDS;

    Pages(int recordBytes) {
        this.recordBytes = recordBytes;
        this.pages = new byte[][] {new byte[MIN_RECORDS * recordBytes]};
    }

    byte[] page(int index) {
        return pages[index >> PAGE_BITS];
    }

    int offset(int index) {
        return (index & (PAGE_RECORDS - 1)) * recordBytes;
    }

    /// Pulls into the cache the `span` records from each `indexes[i] * span` on. Java has no prefetch instruction, but
    /// loads in a short loop are all in flight at once.
    void prefetch(int[] indexes, int from, int to, int span) {
        int sum = 0;
        int last = span * recordBytes - 1;
        for (int i = from; i < to; i++) {
            byte[] page = page(indexes[i] * span);
            int first = offset(indexes[i] * span);
            for (int step = 0; step < last; step += CACHE_LINE_BYTES) sum += page[first + step];
            sum += page[first + last];
        }
        keep(sum);
    }

    /// Makes the compiler keep the loads that were added up. A few thousand bytes never add up to this.
    static void keep(int sum) {
        if (sum == Integer.MIN_VALUE) throw new IllegalStateException("too many records to prefetch");
    }

    void reserve(int records) {
        while (capacity < Math.min(records, PAGE_RECORDS)) {
            capacity *= 2;
            pages[0] = Arrays.copyOf(pages[0], capacity * recordBytes);
        }
        for (; capacity < records; capacity += PAGE_RECORDS) {
            int next = capacity >> PAGE_BITS;
            if (next == pages.length) pages = Arrays.copyOf(pages, 2 * next);
            pages[next] = new byte[PAGE_RECORDS * recordBytes];
        }
    }

    /// Like [#reserve] for new pages, but every page must then get its records through [#fill] before any other use.
    void expect(int records) {
        if (records < PAGE_RECORDS) {
            reserve(records);
        } else {
            pages = new byte[Math.ceilDiv(records, PAGE_RECORDS)][];
            capacity = pages.length * PAGE_RECORDS;
        }
    }

    /// Puts records into one page, from any thread. A whole page's bytes become that page, because the first touch of
    /// fresh memory is what a restart spends most time on.
    synchronized void fill(int first, byte[] bytes) {
        int page = first >> PAGE_BITS;
        if (bytes.length == PAGE_RECORDS * recordBytes) {
            pages[page] = bytes;
        } else {
            if (pages[page] == null) pages[page] = new byte[PAGE_RECORDS * recordBytes];
            System.arraycopy(bytes, 0, pages[page], offset(first), bytes.length);
        }
    }

    /// The records must begin a page, or lie within one.
    byte[] copyOf(int first, int records) {
        var copy = new byte[records * recordBytes];
        for (int done = 0; done < records; done += PAGE_RECORDS) {
            int bytes = Math.min(PAGE_RECORDS, records - done) * recordBytes;
            System.arraycopy(page(first + done), offset(first), copy, done * recordBytes, bytes);
        }
        return copy;
    }

    /// The same pages, in a table that later growth leaves alone.
    Pages pinned() {
        var pinned = new Pages(recordBytes);
        pinned.pages = pages.clone();
        pinned.capacity = capacity;
        return pinned;
    }
}
