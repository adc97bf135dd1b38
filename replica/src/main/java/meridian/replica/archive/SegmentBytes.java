package meridian.replica.archive;

import meridian.protocol.crypto.Hash;
import meridian.protocol.wire.Reader;
import meridian.replica.archive.FrameTable.Frame;
import org.jspecify.annotations.Nullable;

/// One copy of a segment, of which nothing is believed before it matches its hash.
///
/// @param <E> what says that the copy is out of reach
interface SegmentBytes<E extends Exception> {
    /// Whatever lies there, or null if the copy is gone.
    byte @Nullable [] unchecked(long offset, int length) throws E;

    /// Null if it is damaged.
    default @Nullable FrameTable table(SealedSegment segment) throws E {
        byte[] table = checked(segment.tableOffset(), segment.tableBytes(), segment.tableHash());
        return table == null ? null : Reader.decode(table, FrameTable::read);
    }

    /// Null if it is damaged.
    default byte @Nullable [] frame(Frame frame) throws E {
        return checked(frame.offset(), frame.bytes(), frame.hash());
    }

    /// Reads all of it, and unpacks nothing.
    default boolean isIntact(SealedSegment segment) throws E {
        FrameTable table = table(segment);
        if (table == null) return false;
        for (Frame frame : table.frames()) {
            if (frame(frame) == null) return false;
        }
        return true;
    }

    private byte @Nullable [] checked(long offset, int length, Hash hash) throws E {
        byte[] bytes = unchecked(offset, length);
        return bytes != null && FrameTable.hashOf(bytes).equals(hash) ? bytes : null;
    }
}
