package meridian.client.hold;

import java.util.Map;
import java.util.TreeMap;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// A set of heights, as ranges that neither overlap nor touch.
final class Heights implements Writable {
    private final TreeMap<Long, Long> lastByFirst = new TreeMap<>();

    void add(long first, long last) {
        long from = first;
        long through = last;
        for (Map.Entry<Long, Long> met;
                (met = lastByFirst.floorEntry(last + 1)) != null && met.getValue() >= first - 1; ) {
            from = Math.min(from, met.getKey());
            through = Math.max(through, met.getValue());
            lastByFirst.remove(met.getKey());
        }
        lastByFirst.put(from, through);
    }

    /// The highest height up to this one that is not in the set, or 0.
    long highestMissing(long atMost) {
        Map.Entry<Long, Long> range = lastByFirst.floorEntry(atMost);
        return range != null && range.getValue() >= atMost ? range.getKey() - 1 : atMost;
    }

    /// The first height of the gap in which this missing height lies.
    long startOfGap(long missing) {
        Map.Entry<Long, Long> below = lastByFirst.floorEntry(missing);
        return below == null ? 1 : below.getValue() + 1;
    }

    static Heights read(Reader in) {
        var heights = new Heights();
        while (in.remaining() > 0) heights.add(in.u64(), in.u64());
        return heights;
    }

    @Override
    public void write(Writer out) {
        lastByFirst.forEach((first, last) -> out.u64(first).u64(last));
    }
}
