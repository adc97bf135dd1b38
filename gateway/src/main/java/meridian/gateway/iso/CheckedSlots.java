package meridian.gateway.iso;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.zip.CRC32C;
import meridian.client.UnavailableException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// [AccountSlots] that come from a file, with a checksum for each page. A lost row would reject a good payment, or
/// bring back the account that a change replaced, so no search is answered from a damaged page.
final class CheckedSlots {
    private static final ThreadLocal<byte[]> PAGE = ThreadLocal.withInitial(() -> new byte[AccountSlots.PAGE_BYTES]);

    private final SharedFile file;
    private final long bytes;
    private final int[] checksums;

    private CheckedSlots(SharedFile file, long bytes) {
        this.file = file;
        this.bytes = bytes;
        this.checksums = new int[AccountSlots.pagesIn(bytes)];
    }

    static void writeChecksums(AccountSlots slots, Writer out) {
        for (int page = 0; page < AccountSlots.pagesIn(slots.bytes()); page++)
            out.i64(checksumOf(slots.pages().apply(page)));
    }

    /// The slots are the file's first `bytes`. Null if any page is damaged already.
    static @Nullable AccountSlots read(SharedFile file, long bytes, Reader in) {
        var slots = new CheckedSlots(file, bytes);
        for (int page = 0; page < slots.checksums.length; page++) {
            slots.checksums[page] = (int) in.i64();
            if (slots.soundPage(page) == null) return null;
        }
        return new AccountSlots(bytes, slots::page);
    }

    private MemorySegment page(int number) {
        MemorySegment page = soundPage(number);
        if (page == null)
            throw new UnavailableException("the directory's index is damaged; a reload or another run builds it anew");
        return page;
    }

    /// Null if it is damaged, or cannot be read.
    private @Nullable MemorySegment soundPage(int number) {
        byte[] buffer = PAGE.get();
        int length = AccountSlots.bytesOfPage(number, bytes);
        try {
            file.read((long) number * AccountSlots.PAGE_BYTES, buffer, length);
        } catch (IOException _) {
            return null;
        }
        MemorySegment page = MemorySegment.ofArray(buffer).asSlice(0, length);
        return checksumOf(page) == checksums[number] ? page : null;
    }

    private static int checksumOf(MemorySegment page) {
        var crc = new CRC32C();
        crc.update(page.asByteBuffer());
        return (int) crc.getValue();
    }
}
