package meridian.client.store;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import meridian.client.core.IdHash;

/// A Bloom filter that keeps all of an id's bits in one word, so that "never seen", the answer for nearly every
/// transfer, costs one read of memory instead of a call into RocksDB. Safe for any number of threads.
final class IdFilter {
    private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);
    private static final int BITS_WHEN_BUILT = 32;
    private static final int BITS_WHEN_FULL = 14;
    private static final int LEAST_WORDS = 1 << 14;

    /// 256 MB, or an eighth of the heap. A filter that cannot grow sends more ids on to RocksDB, and stays right.
    private static final int MOST_WORDS =
            Math.clamp(Runtime.getRuntime().maxMemory() / 8 / Long.BYTES, LEAST_WORDS, 1 << 25);

    private final long[] words;

    IdFilter(long ids) {
        words = new long[Math.clamp(ids * BITS_WHEN_BUILT / Long.SIZE, LEAST_WORDS, MOST_WORDS)];
    }

    boolean isOutgrown(long ids) {
        return words.length < MOST_WORDS && ids * BITS_WHEN_FULL > (long) words.length * Long.SIZE;
    }

    /// Takes an [IdHash].
    void add(long hash) {
        var _ = (long) WORDS.getAndBitwiseOr(words, wordOf(hash), bitsOf(hash));
    }

    boolean mayHold(long hash) {
        long bits = bitsOf(hash);
        return ((long) WORDS.getAcquire(words, wordOf(hash)) & bits) == bits;
    }

    private int wordOf(long hash) {
        return IdHash.within(hash, words.length);
    }

    /// Five positions, from the low 30 bits.
    private static long bitsOf(long hash) {
        return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18) | 1L << (hash >>> 24);
    }
}
