package meridian.client.store;

import java.nio.LongBuffer;
import meridian.client.core.port.IdHash;

/// A Bloom filter that keeps all of an id's bits in one word, so that "never seen", the answer for nearly every
/// transfer, costs one read of memory instead of a call into RocksDB.
///
/// One thread adds at a time, with plain writes, which lets the processor wait for many words at once. Bits are only
/// ever set, so a reader that races with it still sees every addition that happened before its read.
final class IdFilter {
    private static final int BITS_WHEN_BUILT = 40;
    private static final int BITS_WHEN_FULL = 20;
    /// Below this, one new id in a hundred passes.
    private static final int BITS_WHEN_CROWDED = 12;

    private static final int LEAST_WORDS = 1 << 14;

    /// 256 MB, or an eighth of the heap. A filter that cannot grow sends more ids on to RocksDB, and stays right.
    private static final int MOST_WORDS =
            Math.clamp(Runtime.getRuntime().maxMemory() / 8 / Long.BYTES, LEAST_WORDS, 1 << 25);

    private final long[] words;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the reads.
    private long prefetched;

    IdFilter(long ids) {
        words = new long[Math.clamp(ids * BITS_WHEN_BUILT / Long.SIZE, LEAST_WORDS, MOST_WORDS)];
    }

    boolean isOutgrown(long ids) {
        return words.length < MOST_WORDS && ids * BITS_WHEN_FULL > (long) words.length * Long.SIZE;
    }

    boolean isCrowded(long ids) {
        return ids * BITS_WHEN_CROWDED > (long) words.length * Long.SIZE;
    }

    /// Takes an [IdHash].
    void add(long hash) {
        words[wordOf(hash)] |= bitsOf(hash);
    }

    void addAll(LongBuffer hashes) {
        for (int i = 0; i < hashes.limit(); i++) add(hashes.get(i));
    }

    /// See [meridian.client.core.port.GatewayStore#expect].
    void prefetch(long salt, long[] ids, int count) {
        long seen = 0;
        for (int i = 0; i < count; i++) seen |= words[wordOf(IdHash.of(salt, ids[2 * i], ids[2 * i + 1]))];
        prefetched = seen;
    }

    boolean mayHold(long hash) {
        long bits = bitsOf(hash);
        return (words[wordOf(hash)] & bits) == bits;
    }

    private int wordOf(long hash) {
        return IdHash.within(hash, words.length);
    }

    /// Five positions, from the low 30 bits.
    private static long bitsOf(long hash) {
        return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18) | 1L << (hash >>> 24);
    }
}
