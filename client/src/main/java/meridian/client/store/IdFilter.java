package meridian.client.store;

import java.lang.foreign.MemorySegment;
import java.nio.LongBuffer;
import meridian.client.core.port.IdHash;
import meridian.client.store.FilterMemory.Words;
import org.jspecify.annotations.Nullable;

/// A Bloom filter that keeps all of an id's bits in a block of four words, so that "never seen", the answer for nearly
/// every transfer, costs one wait for memory instead of a call into RocksDB. A change to where the bits go needs a new
/// version of [SavedFilter].
///
/// One thread adds at a time, with plain writes. Bits are only ever set, so a reader that races with it still sees
/// every addition that happened before its read.
final class IdFilter implements AutoCloseable {
    static final int LEAST_WORDS = 1 << 14;

    private static final int BITS_WHEN_BUILT = 36;
    private static final int BITS_WHEN_FULL = 20;

    /// Below this, one new id in a hundred passes. A filter that cannot grow sends more ids on to RocksDB, and stays
    /// right.
    private static final int BITS_WHEN_CROWDED = 12;

    private static final int BLOCK_WORDS = 4;
    private static final int ADDED_TOGETHER = 256;
    private static final long STIR = 0x9E3779B97F4A7C15L;

    private final Words words;
    private final boolean isSparing;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the reads.
    private long prefetched;

    IdFilter(Words words, boolean isSparing) {
        this.words = words;
        this.isSparing = isSparing;
    }

    /// An empty filter for so many ids, and some more.
    static IdFilter sizedFor(long ids, FilterMemory memory, @Nullable IdFilter replaced) {
        Words words = memory.take(wordsFor(ids), replaced == null ? null : replaced.words);
        return new IdFilter(words, hasUnder(BITS_WHEN_CROWDED, words, ids));
    }

    /// Whether a new one would be enough of a gain.
    boolean isOutgrown(long ids, FilterMemory memory) {
        if (!hasUnder(BITS_WHEN_FULL, words, ids)) return false;
        return (isCrowded(ids) && !isSparing) || memory.room(wordsFor(ids), words) > words.count + words.count / 8;
    }

    boolean isCrowded(long ids) {
        return hasUnder(BITS_WHEN_CROWDED, words, ids);
    }

    /// Whether an id sets one bit of each word instead of three, which is better in a crowded filter.
    boolean isSparing() {
        return isSparing;
    }

    MemorySegment bits() {
        return words.segment();
    }

    /// Takes an [IdHash].
    void add(long hash) {
        long block = blockOf(hash);
        for (int i = 0; i < BLOCK_WORDS; i++) {
            hash *= STIR;
            words.setBits(block + i, bitsOf(hash));
        }
    }

    /// Reads ahead in a loop of its own, so that the processor waits for many blocks at once.
    void addAll(LongBuffer hashes) {
        long seen = 0;
        for (int from = 0; from < hashes.limit(); from += ADDED_TOGETHER) {
            int to = Math.min(from + ADDED_TOGETHER, hashes.limit());
            for (int i = from; i < to; i++) seen |= words.get(blockOf(hashes.get(i)));
            for (int i = from; i < to; i++) add(hashes.get(i));
        }
        prefetched = seen;
    }

    /// See [meridian.client.core.port.GatewayStore#expect].
    void prefetch(long salt, long[] ids, int count) {
        try {
            long seen = 0;
            for (int i = 0; i < count; i++) seen |= words.get(blockOf(IdHash.of(salt, ids[2 * i], ids[2 * i + 1])));
            prefetched = seen;
        } catch (IllegalStateException _) {
            // It has just been replaced.
        }
    }

    /// A filter whose memory was freed under its reader rules nothing out.
    boolean mayHold(long hash) {
        long block = blockOf(hash);
        try {
            for (int i = 0; i < BLOCK_WORDS; i++) {
                hash *= STIR;
                if ((bitsOf(hash) & ~words.get(block + i)) != 0) return false;
            }
            return true;
        } catch (IllegalStateException _) {
            return true;
        }
    }

    @Override
    public void close() {
        words.close();
    }

    private static long wordsFor(long ids) {
        return Math.max(LEAST_WORDS, ids * BITS_WHEN_BUILT / Long.SIZE);
    }

    private static boolean hasUnder(int bitsForEach, Words words, long ids) {
        return ids * bitsForEach > words.count * Long.SIZE;
    }

    private long blockOf(long hash) {
        return Math.unsignedMultiplyHigh(hash, words.count / BLOCK_WORDS) * BLOCK_WORDS;
    }

    private long bitsOf(long stirred) {
        long first = 1L << (stirred >>> 58);
        return isSparing ? first : first | 1L << (stirred >>> 52) | 1L << (stirred >>> 46);
    }
}
