package meridian.protocol.crypto;

import java.util.ArrayList;
import java.util.List;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// The right edge of a [Merkle] tree: all that is needed to append to it.
///
/// @param roots one for the full subtree of each bit set in `size`, the smallest and newest first
public record Peaks(long size, List<Hash> roots) implements Writable {
    public static final Peaks EMPTY = new Peaks(0, List.of());

    public Peaks {
        roots = List.copyOf(roots);
        MalformedException.require(roots.size() == Long.bitCount(size), "a tree's peaks do not match its size");
    }

    public Peaks with(Hash leaf) {
        int merged = Long.numberOfTrailingZeros(~size);
        var next = new ArrayList<Hash>(roots.size() - merged + 1);
        next.add(join(leaf, 0, merged));
        next.addAll(roots.subList(merged, roots.size()));
        return new Peaks(size + 1, next);
    }

    public Hash root() {
        return roots.isEmpty() ? Hash.ZERO : join(roots.getFirst(), 1, roots.size());
    }

    /// The root over these peaks and, to the right of them, one more subtree.
    public Hash join(Hash right, int fromPeak, int toPeak) {
        Hash node = right;
        for (int i = fromPeak; i < toPeak; i++) node = Merkle.parent(roots.get(i), node);
        return node;
    }

    public static Peaks read(Reader in) {
        return new Peaks(in.u64(), in.list(Merkle.MAX_PATH, Hash::read));
    }

    @Override
    public void write(Writer out) {
        out.u64(size).list(roots);
    }
}
