package meridian.gateway.iso;

import java.lang.foreign.MemorySegment;
import java.util.zip.CRC32C;
import meridian.client.UnavailableException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// [AccountSlots] that come from a file, with a checksum for each page. A lost row would reject a good payment, or
/// bring back the account that a change replaced, so no search is answered from a damaged page.
final class CheckedSlots {
    static final int PAGE_BYTES = 170 * AccountSlots.SLOT_BYTES;

    private final MemorySegment slots;
    private final int[] checksums;

    private CheckedSlots(MemorySegment slots, int[] checksums) {
        this.slots = slots;
        this.checksums = checksums;
    }

    static void writeChecksums(MemorySegment slots, Writer out) {
        for (int page = 0; page < pagesOf(slots); page++) out.i64(checksumOf(slots, page));
    }

    /// Null if any page is damaged already.
    static @Nullable AccountSlots read(MemorySegment slots, Reader in) {
        var checksums = new int[pagesOf(slots)];
        for (int page = 0; page < checksums.length; page++) {
            checksums[page] = (int) in.i64();
            if (checksums[page] != checksumOf(slots, page)) return null;
        }
        return new AccountSlots(slots, new CheckedSlots(slots, checksums)::requireWhole);
    }

    /// A mapped page is read from the disk again whenever memory was short.
    private void requireWhole(long offset) {
        int page = (int) (offset / PAGE_BYTES);
        if (checksums[page] != checksumOf(slots, page)) {
            throw new UnavailableException("the directory's index is damaged; a reload or another run builds it anew");
        }
    }

    private static int pagesOf(MemorySegment slots) {
        return (int) Math.ceilDiv(slots.byteSize(), PAGE_BYTES);
    }

    private static int checksumOf(MemorySegment slots, int page) {
        long start = (long) page * PAGE_BYTES;
        var crc = new CRC32C();
        crc.update(slots.asSlice(start, Math.min(PAGE_BYTES, slots.byteSize() - start))
                .asByteBuffer());
        return (int) crc.getValue();
    }
}
