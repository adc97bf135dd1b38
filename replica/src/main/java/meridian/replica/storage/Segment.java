package meridian.replica.storage;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import meridian.replica.port.Disk;
import org.jspecify.annotations.Nullable;

/// One file of a [RecordLog]: a header, two copies of the synced mark, then records.
///
/// Every checksum covers the segment's random salt, so neither what a recycled file held before nor
/// bytes that a hostile peer placed inside a record can pass for a record.
final class Segment implements AutoCloseable {
    static final int FRAME_BYTES = 2 * Integer.BYTES;
    static final int HEADER_BYTES = 4096;

    private static final int MAGIC_AND_VERSION = 0x4d4c4701;
    private static final int SECTOR_BYTES = 512;
    private static final int NO_MARK = -1;

    private final Disk.File file;
    private final long base;
    private final long salt;
    private final boolean recognised;
    private int nextMarkSlot;

    private Segment(Disk.File file, long base, long salt, boolean recognised) {
        this.file = file;
        this.base = base;
        this.salt = salt;
        this.recognised = recognised;
    }

    /// Turns a new or recycled file into a synced, empty segment whose first record will be at `base`.
    static Segment format(Disk.File file, long base, long salt) {
        file.write(
                0,
                ByteBuffer.allocate(12).putInt(MAGIC_AND_VERSION).putLong(salt).flip());
        var segment = new Segment(file, base, salt, true);
        segment.writeMark(base);
        segment.writeMark(base);
        file.sync();
        return segment;
    }

    /// Opens a stored segment. One with a damaged header has neither a mark nor records.
    static Segment load(Disk.File file, long base) {
        var header = ByteBuffer.allocate(12);
        file.read(0, header);
        return new Segment(file, base, header.getLong(4), header.getInt(0) == MAGIC_AND_VERSION);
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
        file.write(offsetOf(position), bytes);
    }

    /// The record at `position`, or null unless an intact one lies there and ends by `limit`.
    byte @Nullable [] read(long position, long limit) {
        ByteBuffer frame = frameAt(position, limit);
        if (frame == null) return null;
        int length = frame.getInt(0);
        var record = new byte[length];
        file.read(offsetOf(position) + FRAME_BYTES, ByteBuffer.wrap(record));
        return frame.getInt(4) == checksum(position, record, length) ? record : null;
    }

    /// The length and checksum at `position`, or null unless such a record could end by `limit`.
    @Nullable
    ByteBuffer frameAt(long position, long limit) {
        var frame = ByteBuffer.allocate(FRAME_BYTES);
        file.read(offsetOf(position), frame);
        int length = frame.getInt(0);
        boolean fits = length > 0 && length <= RecordLog.MAX_RECORD_BYTES && position + FRAME_BYTES + length <= limit;
        return recognised && fits ? frame : null;
    }

    /// The position that corresponds to the end of the file.
    long limit() {
        return base + Math.max(0, file.size() - HEADER_BYTES);
    }

    void sync() {
        file.sync();
    }

    @Override
    public void close() {
        file.close();
    }

    private long offsetOf(long position) {
        return HEADER_BYTES + position - base;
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
