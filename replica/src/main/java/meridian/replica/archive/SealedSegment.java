package meridian.replica.archive;

import meridian.protocol.crypto.Hash;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import meridian.replica.storage.HeightRange;
import meridian.replica.storage.Topics;

/// What a node remembers of one sealed segment, which is its frames and then their [FrameTable]. It is enough to
/// check every byte of that segment, wherever that comes from.
///
/// @param recordBytes the size of its blocks before they were packed
/// @param historyBefore the history root in its first commit
/// @param historyAfter the one in the commit that follows its last
record SealedSegment(
        HeightRange heights,
        long recordBytes,
        long tableOffset,
        int tableBytes,
        Hash tableHash,
        Hash historyBefore,
        Hash historyAfter,
        Topics topics)
        implements Writable {
    long first() {
        return heights.first();
    }

    long last() {
        return heights.last();
    }

    long sizeBytes() {
        return tableOffset + tableBytes;
    }

    static SealedSegment read(Reader in) {
        return new SealedSegment(
                new HeightRange(in.u64(), in.u64()),
                in.u64(),
                in.u64(),
                in.u32(),
                Hash.read(in),
                Hash.read(in),
                Hash.read(in),
                Topics.read(in));
    }

    @Override
    public void write(Writer out) {
        out.u64(first()).u64(last()).u64(recordBytes).u64(tableOffset).u32(tableBytes);
        out.put(tableHash).put(historyBefore).put(historyAfter).put(topics);
    }
}
