package meridian.client.core.write;

import meridian.client.core.port.IdHash;
import meridian.protocol.operation.SealNames;

/// Rules out nearly every [name][SealNames] that it was not given, by one word. A name and its
/// [ended][SealNames#ended] form count as one. One thread adds, and another that reads sees all that was added before.
final class NameSieve {
    private final long seed;
    private final long[] words;

    NameSieve(long seed, int words) {
        this.seed = seed;
        this.words = new long[words];
    }

    /// Takes the low half of a name's id.
    void add(long low) {
        long hash = hash(low);
        words[IdHash.within(hash, words.length)] |= bitsOf(hash);
    }

    boolean mayHold(long low) {
        long hash = hash(low);
        return (bitsOf(hash) & ~words[IdHash.within(hash, words.length)]) == 0;
    }

    private long hash(long low) {
        return IdHash.of(seed, SealNames.ID_HIGH, Math.min(low, SealNames.endedLow(low)));
    }

    private static long bitsOf(long hash) {
        return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18);
    }
}
