package meridian.gateway.record;

import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// Numbers an outcome that is in no feed. It is the same at every gateway of the bank, and is never given twice.
///
/// @param origin one run of one gateway: its place in the upper bits, and then when it began
record NewsNumber(long origin, long count) implements Writable, Comparable<NewsNumber> {
    static final NewsNumber LEAST = new NewsNumber(0, 0);
    static final NewsNumber GREATEST = new NewsNumber(Long.MAX_VALUE, Long.MAX_VALUE);
    private static final int TIME_BITS = 43;
    private static final int PLACE_BITS = Long.SIZE - 1 - TIME_BITS;

    static long originOf(long place, long startMs) {
        return (place & ((1L << PLACE_BITS) - 1)) << TIME_BITS | startMs;
    }

    long place() {
        return origin >>> TIME_BITS;
    }

    long startMs() {
        return origin & ((1L << TIME_BITS) - 1);
    }

    NewsNumber next() {
        return new NewsNumber(origin, count + 1);
    }

    static NewsNumber read(Reader in) {
        return new NewsNumber(in.u64(), in.u64());
    }

    @Override
    public void write(Writer out) {
        out.u64(origin).u64(count);
    }

    @Override
    public int compareTo(NewsNumber that) {
        return origin != that.origin ? Long.compare(origin, that.origin) : Long.compare(count, that.count);
    }
}
