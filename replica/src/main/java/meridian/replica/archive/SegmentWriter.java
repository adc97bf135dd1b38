package meridian.replica.archive;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import meridian.protocol.crypto.Hash;
import meridian.replica.archive.FrameTable.Extract;
import meridian.replica.archive.FrameTable.Frame;
import meridian.replica.packing.PackedBlocks;
import meridian.replica.port.Disk;
import meridian.replica.storage.HeightRange;
import meridian.replica.storage.StoredBlock;
import meridian.replica.storage.Topics;
import org.jspecify.annotations.Nullable;

/// Writes one segment's file, a frame at a time. After the table comes a *label*, which is the [SealedSegment] and
/// then the label's offset, so that a lost [Catalogue] can be made again.
final class SegmentWriter implements AutoCloseable {
    /// One sync of the whole segment would hold up the signing record's syncs, which banks wait for.
    private static final int SYNC_BYTES = 1 << 20;

    private final Disk.File file;
    private final long first;
    private final List<Frame> frames = new ArrayList<>();
    private final Extracts extracts = new Extracts();
    private long next;
    private long end;
    private long synced;
    private long recordBytes;
    private Hash historyBefore = Hash.ZERO;
    private Hash historyAfter = Hash.ZERO;

    SegmentWriter(Disk.File file, long first) {
        this.file = file;
        this.first = first;
        this.next = first;
    }

    long nextHeight() {
        return next;
    }

    long recordBytes() {
        return recordBytes;
    }

    /// Adds the records from [#nextHeight] on as one frame.
    void add(List<byte[]> records) {
        if (frames.isEmpty()) {
            historyBefore = StoredBlock.resultsIn(records.getFirst()).history().root();
        }
        historyAfter = StoredBlock.historyAfter(StoredBlock.resultsIn(records.getLast()));
        byte[] packed = PackedBlocks.pack(records);
        frames.add(new Frame(
                new HeightRange(next, next + records.size() - 1),
                end,
                packed.length,
                FrameTable.hashOf(packed),
                records.stream().map(StoredBlock::topicsIn).reduce(Topics.NONE, Topics::with)));
        extracts.add(packed);
        next += records.size();
        recordBytes += records.stream().mapToLong(record -> record.length).sum();
        append(packed);
        if (end - synced < SYNC_BYTES) return;
        file.sync();
        synced = end;
    }

    /// Completes and syncs the file, which must have a frame.
    SealedSegment finish() {
        var placed = new ArrayList<Extract>();
        extracts.finish().forEach((bank, bytes) -> {
            placed.add(new Extract(bank, end, bytes.length, FrameTable.hashOf(bytes)));
            append(bytes);
        });
        byte[] table = new FrameTable(frames, placed).encoded();
        var segment = new SealedSegment(
                new HeightRange(first, next - 1),
                recordBytes,
                end,
                table.length,
                FrameTable.hashOf(table),
                historyBefore,
                historyAfter,
                frames.stream().map(Frame::topics).reduce(Topics.NONE, Topics::with));
        append(table);
        append(Checked.encode(segment));
        append(ByteBuffer.allocate(Long.BYTES).putLong(segment.sizeBytes()).array());
        file.sync();
        return segment;
    }

    /// Null if the label is damaged.
    static @Nullable SealedSegment labelOf(Disk.File file) {
        var offset = ByteBuffer.allocate(Long.BYTES);
        file.read(Math.max(0, file.size() - Long.BYTES), offset);
        return Checked.read(file, offset.getLong(0), SealedSegment::read);
    }

    private void append(byte[] bytes) {
        file.write(end, ByteBuffer.wrap(bytes));
        end += bytes.length;
    }

    @Override
    public void close() {
        file.close();
    }
}
