package meridian.replica.storage;

import java.nio.ByteBuffer;
import java.util.function.BiConsumer;
import java.util.zip.CRC32C;
import meridian.replica.port.Disk;
import org.jspecify.annotations.Nullable;

/// One file of a [RecordLog]: a header, two copies of the synced mark, then records.
///
/// Every checksum covers the segment's random salt, so neither what a recycled file held before nor
/// bytes that a hostile peer placed inside a record can pass for a record.
///
/// A *mirrored* segment has its records twice: each stripe of them is followed by a copy, which is read only to repair
/// the first.
final class Segment implements AutoCloseable {
    static final int FRAME_BYTES = 2 * Integer.BYTES;
    static final int HEADER_BYTES = 4096;

    private static final int PLAIN = 0x4d4c4701;
    private static final int MIRRORED = 0x4d4c4702;
    /// Larger than a sector or a flash page, so that one that fails has only one of the copies.
    private static final int STRIPE_BYTES = 32 << 10;

    private static final int SECTOR_BYTES = 512;
    private static final int NO_MARK = -1;

    private final Disk.File file;
    private final long base;
    private final long salt;
    private final boolean recognised;
    private final boolean isMirrored;
    private int nextMarkSlot;

    private Segment(Disk.File file, long base, long salt, int magicAndVersion) {
        this.file = file;
        this.base = base;
        this.salt = salt;
        this.isMirrored = magicAndVersion == MIRRORED;
        this.recognised = isMirrored || magicAndVersion == PLAIN;
    }

    /// The size of a mirrored segment with this many bytes of records.
    static int mirroredFileBytes(int recordBytes) {
        return HEADER_BYTES + 2 * STRIPE_BYTES * Math.ceilDiv(recordBytes, STRIPE_BYTES);
    }

    /// Turns a new or recycled file into a synced, empty segment whose first record will be at `base`.
    static Segment format(Disk.File file, long base, long salt, boolean isMirrored) {
        int kind = isMirrored ? MIRRORED : PLAIN;
        file.write(0, ByteBuffer.allocate(12).putInt(kind).putLong(salt).flip());
        var segment = new Segment(file, base, salt, kind);
        segment.writeMark(base);
        segment.writeMark(base);
        file.sync();
        return segment;
    }

    /// Opens a stored segment. One with a damaged header has neither a mark nor records.
    static Segment load(Disk.File file, long base) {
        var header = ByteBuffer.allocate(12);
        file.read(0, header);
        return new Segment(file, base, header.getLong(4), header.getInt(0));
    }

    long base() {
        return base;
    }

    long salt() {
        return salt;
    }

    /// Notes that all below `position` is synced. The slots alternate, so a torn write spoils only one.
    void writeMark(long position) {
        var slot = ByteBuffer.allocate(12).putLong(position).putInt(checksum(position, new byte[0], NO_MARK));
        file.write(markOffset(nextMarkSlot), slot.flip());
        nextMarkSlot ^= 1;
    }

    /// The highest intact mark, or a negative number if there is none.
    long readMark() {
        long mark = NO_MARK;
        for (int index = 0; index < 2 && recognised; index++) {
            var slot = ByteBuffer.allocate(12);
            file.read(markOffset(index), slot);
            long position = slot.getLong(0);
            if (slot.getInt(8) == checksum(position, new byte[0], NO_MARK) && position > mark) {
                mark = position;
                nextMarkSlot = index ^ 1;
            }
        }
        return mark;
    }

    private static long markOffset(int slot) {
        return (slot + 1L) * SECTOR_BYTES;
    }

    /// Puts the length and checksum that precede `record` into `into`.
    void frame(long position, byte[] record, ByteBuffer into) {
        into.putInt(record.length).putInt(checksum(position, record, record.length));
    }

    void write(long position, ByteBuffer bytes) {
        inPieces(position, bytes, 0, file::write);
        if (isMirrored) inPieces(position, bytes, STRIPE_BYTES, file::write);
    }

    /// The record at `position`, or null unless an intact one lies there and ends by `limit`.
    byte @Nullable [] read(long position, long limit) {
        return read(position, limit, 0);
    }

    /// The same, but if only the copy is intact it is written again, which the caller must sync.
    byte @Nullable [] readOrRepair(long position, long limit) {
        byte[] record = read(position, limit);
        if (record != null || !isMirrored) return record;
        record = read(position, limit, STRIPE_BYTES);
        if (record == null) return null;
        var framed = ByteBuffer.allocate(FRAME_BYTES + record.length);
        frame(position, record, framed);
        inPieces(position, framed.put(record).flip(), 0, file::write);
        return record;
    }

    private byte @Nullable [] read(long position, long limit, int shift) {
        ByteBuffer frame = frameAt(position, limit, shift);
        if (frame == null) return null;
        int length = frame.getInt(0);
        var record = new byte[length];
        inPieces(position + FRAME_BYTES, ByteBuffer.wrap(record), shift, file::read);
        return frame.getInt(4) == checksum(position, record, length) ? record : null;
    }

    /// The length and checksum at `position`, or null unless such a record could end by `limit`.
    @Nullable
    ByteBuffer frameAt(long position, long limit) {
        return frameAt(position, limit, 0);
    }

    private @Nullable ByteBuffer frameAt(long position, long limit, int shift) {
        var frame = ByteBuffer.allocate(FRAME_BYTES);
        inPieces(position, frame, shift, file::read);
        int length = frame.getInt(0);
        boolean fits = length > 0 && length <= RecordLog.MAX_RECORD_BYTES && position + FRAME_BYTES + length <= limit;
        return recognised && fits ? frame : null;
    }

    /// The position that corresponds to the end of the file.
    long limit() {
        long bytes = Math.max(0, file.size() - HEADER_BYTES);
        if (!isMirrored) return base + bytes;
        return base + bytes / (2 * STRIPE_BYTES) * STRIPE_BYTES + Math.min(bytes % (2 * STRIPE_BYTES), STRIPE_BYTES);
    }

    void sync() {
        file.sync();
    }

    @Override
    public void close() {
        file.close();
    }

    /// Reads or writes the bytes from a position on, and leaves the buffer's own position as it is.
    private void inPieces(long position, ByteBuffer bytes, int shift, BiConsumer<Long, ByteBuffer> transfer) {
        for (int done = 0; done < bytes.remaining(); ) {
            long at = position - base + done;
            int left = bytes.remaining() - done;
            int length = isMirrored ? (int) Math.min(left, STRIPE_BYTES - at % STRIPE_BYTES) : left;
            long copiesBefore = isMirrored ? at - at % STRIPE_BYTES : 0;
            transfer.accept(HEADER_BYTES + at + copiesBefore + shift, bytes.slice(bytes.position() + done, length));
            done += length;
        }
    }

    private int checksum(long position, byte[] record, int length) {
        var crc = new CRC32C();
        crc.update(ByteBuffer.allocate(28)
                .putLong(salt)
                .putLong(base)
                .putLong(position)
                .putInt(length)
                .array());
        crc.update(record);
        return (int) crc.getValue();
    }
}
