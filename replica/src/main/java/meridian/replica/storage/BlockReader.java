package meridian.replica.storage;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Encoded [StoredBlock]s by height. There may be gaps.
public interface BlockReader {
    /// The record of a height, or null if it is not held, is out of reach, or turns out to be damaged.
    byte @Nullable [] read(long height);

    /// The lowest held height from `height` on that may concern `topic`, or the largest long if there is none.
    long nextAbout(int topic, long height);

    /// The records from height `first` up to `last` or a gap, cut short to `maxBytes` but never to nothing.
    default List<byte[]> read(long first, long last, int maxBytes) {
        var records = new ArrayList<byte[]>();
        long bytes = 0;
        for (long height = first; height <= last; height++) {
            byte[] record = read(height);
            if (record == null) break;
            bytes += record.length;
            if (bytes > maxBytes && !records.isEmpty()) break;
            records.add(record);
        }
        return records;
    }

    /// The first held records between two heights that concern `topic`, passing over gaps. It stops after reading
    /// `maxBytes`, but not before it has one above `first`, which the caller may have seen already. It also stops
    /// at a height that is held and out of reach.
    default List<byte[]> search(long first, long last, int topic, int maxBytes) {
        var records = new ArrayList<byte[]>();
        long bytes = 0;
        long foundHeight = first;
        for (long height = nextAbout(topic, first); height <= last; height = nextAbout(topic, height + 1)) {
            byte[] record = read(height);
            if (record == null && nextAbout(topic, height) == height) break;
            if (record == null) continue;
            if (StoredBlock.topicsIn(record).contains(topic)) {
                records.add(record);
                foundHeight = height;
            }
            bytes += record.length;
            if (bytes >= maxBytes && foundHeight > first) break;
        }
        return records;
    }
}
