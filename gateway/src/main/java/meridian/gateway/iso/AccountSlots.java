package meridian.gateway.iso;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.function.IntFunction;
import meridian.client.core.port.IdHash;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;

/// A hash table from identifiers to numbers that can lie in a file, where a search reads about one page.
///
/// A slot holds 128 bits of the identifier's hash in place of the identifier, and half of them are mixed with the
/// value.
///
/// @param pages gives each page by its number, and may throw. A thread is done with one when it asks for the next
record AccountSlots(long bytes, IntFunction<MemorySegment> pages) {
    static final long ABSENT = 0;

    private static final ValueLayout.OfLong WORD = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    private static final int KEY = 0;
    private static final int CHECK = 8;
    private static final int VALUE = 16;
    private static final int SLOT_BYTES = 24;
    static final int PAGE_BYTES = 170 * SLOT_BYTES;

    /// For slots that have never left this process's memory.
    AccountSlots(MemorySegment slots) {
        this(slots.byteSize(), page -> slots.asSlice((long) page * PAGE_BYTES, bytesOfPage(page, slots.byteSize())));
    }

    static int pagesIn(long bytes) {
        return (int) Math.ceilDiv(bytes, PAGE_BYTES);
    }

    static int bytesOfPage(int page, long bytes) {
        return (int) Math.min(PAGE_BYTES, bytes - (long) page * PAGE_BYTES);
    }

    /// Of the zeroed memory for this many identifiers at most.
    static long bytesFor(long identifiers) {
        return (identifiers + identifiers / 3 + 1) * SLOT_BYTES;
    }

    long get(String identifier) {
        return find(hashOf(identifier)).get(WORD, VALUE);
    }

    /// For slots in memory. Returns the value that it replaces, or [#ABSENT].
    long put(String identifier, long value) {
        Hash hash = hashOf(identifier);
        MemorySegment slot = find(hash);
        long earlier = slot.get(WORD, VALUE);
        slot.set(WORD, KEY, hash.a());
        slot.set(WORD, CHECK, checkOf(hash, value));
        slot.set(WORD, VALUE, value);
        return earlier;
    }

    /// Its slot, or the empty one where it belongs.
    private MemorySegment find(Hash hash) {
        long count = bytes / SLOT_BYTES;
        long slot = Math.unsignedMultiplyHigh(hash.a(), count);
        MemorySegment page = MemorySegment.NULL;
        for (long left = count; left > 0; left--, slot = slot + 1 == count ? 0 : slot + 1) {
            long at = slot * SLOT_BYTES % PAGE_BYTES;
            if (left == count || at == 0) page = pages.apply((int) (slot * SLOT_BYTES / PAGE_BYTES));
            long value = page.get(WORD, at + VALUE);
            if (value == ABSENT
                    || (page.get(WORD, at + KEY) == hash.a() && page.get(WORD, at + CHECK) == checkOf(hash, value)))
                return page.asSlice(at, SLOT_BYTES);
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
