package meridian.replica.storage;

import static meridian.protocol.wire.MalformedException.require;

import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// Consecutive heights that lie one after another in one segment: the unit that [BlockIndex] remembers.
///
/// @param salt that of the segment's file. A position alone says nothing, since a log that was lost begins again
record Extent(Shelf shelf, long salt, long firstHeight, int count, long startPosition, long endPosition, Topics topics)
        implements Writable {
    static final int MAX_COUNT = 4096;
    private static final int VERSION = 2;

    /// New blocks and fetched old ones go to separate logs, so that neither breaks up the other's extents.
    enum Shelf {
        LIVE,
        BACKFILL
    }

    long lastHeight() {
        return firstHeight + count - 1;
    }

    HeightRange heights() {
        return new HeightRange(firstHeight, lastHeight());
    }

    Extent withNext(long newEndPosition, Topics more) {
        return new Extent(shelf, salt, firstHeight, count + 1, startPosition, newEndPosition, topics.with(more));
    }

    Extent cutTo(int newCount, long newEndPosition) {
        return new Extent(shelf, salt, firstHeight, newCount, startPosition, newEndPosition, topics);
    }

    static Extent read(Reader in) {
        int version = in.u8();
        require(version == 1 || version == VERSION, "unknown version of the block index");
        // Version 1 had no salt, so it matches no file, and its blocks are found by scanning.
        return new Extent(
                in.oneOf(Shelf.values()),
                version == 1 ? 0 : in.i64(),
                in.u64(),
                in.count(MAX_COUNT),
                in.u64(),
                in.u64(),
                Topics.read(in));
    }

    @Override
    public void write(Writer out) {
        out.u8(VERSION).u8(shelf.ordinal()).i64(salt).u64(firstHeight).u32(count);
        out.u64(startPosition).u64(endPosition).put(topics);
    }
}
