package meridian.gateway.mirror;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/// The rows that wait to be written together. Any thread may call it.
final class Gathered {
    /// A second of the busiest bank's texts. More gathers only while the disk fails or hangs.
    private static final long MOST_BYTES = 32 << 20;

    /// The log of whichever life writes them.
    record Bin(Shelf shelf, int lastDay) {}

    enum Added {
        FIRST,
        FURTHER,
        REFUSED
    }

    private Map<Bin, List<byte[]>> rows = new LinkedHashMap<>();
    private long bytes;
    private long round;

    synchronized Added add(Bin bin, byte[] row) {
        if (bytes >= MOST_BYTES) return Added.REFUSED;
        boolean isFirst = rows.isEmpty();
        rows.computeIfAbsent(bin, _ -> new ArrayList<>()).add(row);
        bytes += row.length;
        return isFirst ? Added.FIRST : Added.FURTHER;
    }

    synchronized Map<Bin, List<byte[]>> takeAll() {
        Map<Bin, List<byte[]>> all = rows;
        rows = new LinkedHashMap<>();
        bytes = 0;
        round++;
        return all;
    }

    /// How often they have been taken.
    synchronized long round() {
        return round;
    }
}
