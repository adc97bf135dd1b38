package meridian.gateway.iso;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.function.LongConsumer;
import meridian.client.core.port.IdHash;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;

/// A hash table from identifiers to numbers that can lie in a mapped file, where a search reads about one page.
///
/// A slot holds 128 bits of the identifier's hash in place of the identifier, and half of them are mixed with the
/// value.
///
/// @param check is given an offset in each of the [CheckedSlots] pages that a search is about to read, and may throw
record AccountSlots(MemorySegment slots, LongConsumer check) {
    static final long ABSENT = 0;

    private static final ValueLayout.OfLong WORD = ValueLayout.JAVA_LONG.withOrder(ByteOrder.LITTLE_ENDIAN);
    private static final int KEY = 0;
    private static final int CHECK = 8;
    private static final int VALUE = 16;
    static final int SLOT_BYTES = 24;

    /// For slots that have never left this process's memory.
    AccountSlots(MemorySegment slots) {
        this(slots, _ -> {});
    }

    /// Of the zeroed memory for this many identifiers at most.
    static long bytesFor(long identifiers) {
        return (identifiers + identifiers / 3 + 1) * SLOT_BYTES;
    }

    long get(String identifier) {
        return slots.get(WORD, find(hashOf(identifier)) + VALUE);
    }

    /// Returns the value that it replaces, or [#ABSENT].
    long put(String identifier, long value) {
        Hash hash = hashOf(identifier);
        long at = find(hash);
        long earlier = slots.get(WORD, at + VALUE);
        slots.set(WORD, at + KEY, hash.a());
        slots.set(WORD, at + CHECK, checkOf(hash, value));
        slots.set(WORD, at + VALUE, value);
        return earlier;
    }

    /// The offset of its slot, or of the empty one where it belongs.
    private long find(Hash hash) {
        long count = slots.byteSize() / SLOT_BYTES;
        long slot = Math.unsignedMultiplyHigh(hash.a(), count);
        for (long left = count; left > 0; left--, slot = slot + 1 == count ? 0 : slot + 1) {
            long at = slot * SLOT_BYTES;
            if (left == count || at % CheckedSlots.PAGE_BYTES == 0) check.accept(at);
            long value = slots.get(WORD, at + VALUE);
            if (value == ABSENT) return at;
            if (slots.get(WORD, at + KEY) == hash.a() && slots.get(WORD, at + CHECK) == checkOf(hash, value)) return at;
        }
        throw new IllegalArgumentException("the file grew while it was read");
    }

    private static long checkOf(Hash hash, long value) {
        return IdHash.of(0, hash.b(), value);
    }

    private static Hash hashOf(String identifier) {
        return Hash.at(Sha256.digest().digest(identifier.getBytes(UTF_8)), 0);
    }
}
