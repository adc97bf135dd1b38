package meridian.client.core.write;

import java.util.BitSet;
import java.util.TreeMap;
import meridian.client.core.port.GatewayStore;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// The certified outcomes that no caller has been told, because theirs had timed out. The next write that names one is
/// told it as no replay. Only the gateway that signed a batch ever holds these, so no outcome is told so twice.
///
/// It forgets them whenever the bank's other gateway may have answered alone, since a caller who has had an outcome
/// there must not be told later that it is new.
public final class Untold {
    private static final int MAX_BATCHES = 16_384;

    public record Place(long height, int index) implements Comparable<Place>, Writable {
        public static Place read(Reader in) {
            return new Place(in.u64(), in.u32());
        }

        @Override
        public void write(Writer out) {
            out.u64(height).u32(index);
        }

        @Override
        public int compareTo(Place other) {
            return height != other.height ? Long.compare(height, other.height) : Integer.compare(index, other.index);
        }
    }

    private final TreeMap<Place, BitSet> byFirstPlace = new TreeMap<>();
    private final GatewayStore store;
    private int twins;
    private long era;

    Untold(GatewayStore store, int statedGateways) {
        this.store = store;
        twins = Math.max(store.twins(), statedGateways - 1);
    }

    /// Changes with each [#forget]. An outcome of a batch that was begun in an earlier one may have been told
    /// elsewhere.
    long era() {
        return era;
    }

    /// The bank has at least so many other gateways.
    public void twinned(int count) {
        if (count <= twins) return;
        twins = count;
        store.keepTwins(count);
    }

    /// As many as its settings state, or the most that it has learnt of in any life if that is more.
    public int twins() {
        return twins;
    }

    boolean hasTwin() {
        return twins > 0;
    }

    void forgetIfTwinned() {
        if (hasTwin()) forget();
    }

    public void forget() {
        era++;
        byFirstPlace.clear();
    }

    /// @param slots positions within the batch that begins at this index
    void add(long height, int firstIndex, BitSet slots) {
        if (slots.isEmpty()) return;
        byFirstPlace.put(new Place(height, firstIndex), slots);
        if (byFirstPlace.size() > MAX_BATCHES) byFirstPlace.pollFirstEntry();
    }

    /// Says whether this outcome was untold, which from now on it is not.
    boolean take(long height, int index) {
        var batch = byFirstPlace.isEmpty() ? null : byFirstPlace.floorEntry(new Place(height, index));
        if (batch == null || batch.getKey().height != height) return false;
        BitSet slots = batch.getValue();
        int slot = index - batch.getKey().index;
        if (!slots.get(slot)) return false;
        slots.clear(slot);
        if (slots.isEmpty()) byFirstPlace.remove(batch.getKey());
        return true;
    }
}
