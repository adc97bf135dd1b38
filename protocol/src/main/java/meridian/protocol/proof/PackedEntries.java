package meridian.protocol.proof;

import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import meridian.protocol.wire.BigEndian;
import meridian.protocol.wire.Reader;

/// A feed's entries, each decoded when it is asked for. Decoded all at once, a page is 100,000 objects, which every
/// collection would copy for as long as a slow reader holds them.
public final class PackedEntries extends AbstractList<FeedEntry> implements RandomAccess {
    private final List<FeedSection> sections;
    private final long[] timesMs;

    /// Of each entry, its section in the upper half and its offset there in the lower.
    private long[] places = new long[16];

    private int size;

    /// Those from this index of this height on.
    public PackedEntries(List<FeedSection> sections, long fromHeight, int fromIndex) {
        this.sections = sections;
        timesMs = new long[sections.size()];
        for (int i = 0; i < sections.size(); i++) {
            long height = sections.get(i).height();
            if (height >= fromHeight) addSection(i, height == fromHeight ? fromIndex : 0);
        }
    }

    private void addSection(int section, int fromIndex) {
        byte[] packed = sections.get(section).packed().array();
        int at = 0;
        while (FeedEntries.hasEntry(packed, at)) {
            int end = FeedEntries.endOfEntry(packed, at);
            if (FeedEntries.indexOf(packed, at) >= fromIndex) {
                if (size == places.length) places = Arrays.copyOf(places, 2 * size);
                places[size++] = (long) section << Integer.SIZE | at;
            }
            at = end;
        }
        timesMs[section] = packed.length - at == Long.BYTES ? BigEndian.getLong(packed, at) : FeedEntry.NO_TIME;
    }

    @Override
    public FeedEntry get(int position) {
        long place = places[Objects.checkIndex(position, size)];
        int section = (int) (place >> Integer.SIZE);
        var bytes = ByteBuffer.wrap(sections.get(section).packed().array()).position((int) place);
        return FeedEntry.read(new Reader(bytes), sections.get(section).height(), timesMs[section]);
    }

    @Override
    public int size() {
        return size;
    }
}
