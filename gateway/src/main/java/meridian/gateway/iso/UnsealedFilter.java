package meridian.gateway.iso;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.function.LongConsumer;
import meridian.client.core.port.IdHash;
import meridian.gateway.iso.UnsealedFile.Paid;

/// A Bloom filter that says which transactions may repeat one of a bank's [UnsealedTransfers].
final class UnsealedFilter {
    private static final int BITS_FOR_EACH = 256;
    private static final int MOST_BITS = 1 << 26;

    private final int size;
    private final BitSet bits;

    UnsealedFilter(long transfers) {
        size = Math.clamp(transfers * BITS_FOR_EACH, 1, MOST_BITS);
        bits = new BitSet(size);
    }

    /// Of an instruction with no obstacle. If a directory gave an account, it may have given another before.
    static long keyOf(Instruction sent) {
        if (sent.variants().isListed()) return keyOf(sent.amount());
        return IdHash.of(
                keyOf(sent.amount()),
                requireNonNull(sent.from()).key(),
                requireNonNull(sent.to()).key());
    }

    private static long keyOf(long amount) {
        return IdHash.of(0, amount, 0);
    }

    /// Those of all the instructions that may repeat it.
    static void keysOf(Paid paid, LongConsumer each) {
        each.accept(keyOf(paid.amount()));
        each.accept(IdHash.of(keyOf(paid.amount()), paid.from().key(), paid.to().key()));
    }

    void add(Paid paid) {
        keysOf(paid, key -> {
            bits.set(IdHash.within(key, size));
            bits.set(IdHash.within(key << Integer.SIZE, size));
        });
    }

    boolean mayHold(Instruction sent) {
        long key = keyOf(sent);
        return bits.get(IdHash.within(key, size)) && bits.get(IdHash.within(key << Integer.SIZE, size));
    }
}
