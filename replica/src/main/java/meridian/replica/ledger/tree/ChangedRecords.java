package meridian.replica.ledger.tree;

import java.util.Arrays;

/// A set of record indexes: a bit for each, and a second bit for each word of those that is not zero. So listing a
/// block's few changes does not read a bit for every record in the state.
final class ChangedRecords {
    private static final int WORD_BITS = 6;
    private static final int MOST_LISTED = 1 << 15;

    private long[] words = new long[Long.SIZE];
    private long[] usedWords = new long[1];
    private int count;

    /// Those whose bits are yet to be set. In a large state each misses the cache, and in one loop the misses overlap.
    private int[] listed = new int[Long.SIZE];

    private int listedCount;

    /// Makes room for the indexes below this one.
    void reserve(int records) {
        while ((long) words.length * Long.SIZE < records) {
            words = Arrays.copyOf(words, 2 * words.length);
            usedWords = Arrays.copyOf(usedWords, 2 * usedWords.length);
        }
    }

    void add(int index) {
        if (listedCount == listed.length) {
            if (listedCount < MOST_LISTED) listed = Arrays.copyOf(listed, 2 * listedCount);
            else setListed();
        }
        listed[listedCount++] = index;
    }

    boolean isEmpty() {
        return count == 0 && listedCount == 0;
    }

    /// Empties the set, and returns what it held in ascending order.
    int[] drain() {
        setListed();
        var indexes = new int[count];
        for (int group = 0, next = 0; next < count; group++) {
            for (long used = usedWords[group]; used != 0; used &= used - 1) {
                int word = group << WORD_BITS | Long.numberOfTrailingZeros(used);
                for (long bits = words[word]; bits != 0; bits &= bits - 1) {
                    indexes[next++] = word << WORD_BITS | Long.numberOfTrailingZeros(bits);
                }
                words[word] = 0;
            }
            usedWords[group] = 0;
        }
        count = 0;
        return indexes;
    }

    /// It takes no branch, since one on whether the record is new here would often be mispredicted.
    private void setListed() {
        for (int i = 0; i < listedCount; i++) {
            int index = listed[i];
            int word = index >> WORD_BITS;
            count += (int) (~words[word] >>> index) & 1;
            words[word] |= 1L << index;
            usedWords[word >> WORD_BITS] |= 1L << word;
        }
        listedCount = 0;
    }
}
