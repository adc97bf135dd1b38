package meridian.replica.archive;

import java.util.List;
import meridian.protocol.crypto.Hash;
import meridian.protocol.wire.Reader;
import meridian.replica.archive.FrameTable.Part;
import meridian.replica.packing.PackedBlocks;
import org.jspecify.annotations.Nullable;

/// One copy of a segment, of which nothing is believed before it matches its hash.
///
/// @param <E> what says that the copy is out of reach
interface SegmentBytes<E extends Exception> {
    /// Many frames are checked with one read, since a call to a store costs more than their hashing.
    int RUN_BYTES = 4 << 20;

    /// Whatever lies there, or null if the copy is gone.
    byte @Nullable [] unchecked(long offset, int length) throws E;

    /// Null if it is damaged.
    default @Nullable FrameTable table(SealedSegment segment) throws E {
        byte[] table = checked(segment.tableOffset(), segment.tableBytes(), segment.tableHash());
        return table == null ? null : Reader.decode(table, FrameTable::read);
    }

    /// Null if it is damaged.
    default byte @Nullable [] part(Part part) throws E {
        return checked(part.offset(), part.bytes(), part.hash());
    }

    /// The blocks of the frame that has this height, or none if that is damaged.
    default List<byte[]> frameAround(SealedSegment segment, long height) throws E {
        FrameTable table = table(segment);
        byte[] packed = table == null ? null : part(table.from(height).getFirst());
        return packed == null ? List.of() : PackedBlocks.unpack(packed);
    }

    /// Reads all of it, and unpacks nothing.
    default boolean isIntact(SealedSegment segment) throws E {
        FrameTable table = table(segment);
        if (table == null) return false;
        for (List<Part> left = table.parts(); !left.isEmpty(); ) {
            long start = left.getFirst().offset();
            List<Part> run = left.stream()
                    .takeWhile(part -> part.offset() - start < RUN_BYTES)
                    .toList();
            int length = (int) (run.getLast().offset() - start) + run.getLast().bytes();
            byte[] bytes = unchecked(start, length);
            if (bytes == null || bytes.length != length) return false;
            for (Part part : run) {
                Hash hash = FrameTable.hashOf(bytes, (int) (part.offset() - start), part.bytes());
                if (!hash.equals(part.hash())) return false;
            }
            left = left.subList(run.size(), left.size());
        }
        return true;
    }

    private byte @Nullable [] checked(long offset, int length, Hash hash) throws E {
        byte[] bytes = unchecked(offset, length);
        return bytes != null && FrameTable.hashOf(bytes).equals(hash) ? bytes : null;
    }
}
