package meridian.protocol.crypto;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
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

    /// The path of one leaf in a tree of `size`. It looks at one leaf for each level of the tree, none before `index`.
    ///
    /// @param before the peaks before the leaf of that index was added
    public static List<Hash> path(long index, long size, LongFunction<Peaks> before, LongFunction<Hash> leafAt) {
        Peaks left = before.apply(index);
        var path = new ArrayList<Hash>();
        for (int level = 0; (size - 1) >> level > 0; level++) {
            long siblingStart = ((index >> level) ^ 1) << level;
            if (siblingStart < index) {
                path.add(left.roots.get(left.countBelow(level)));
            } else if (siblingStart < size) {
                long last = Math.min(siblingStart + (1L << level), size) - 1;
                Peaks beforeLast = before.apply(last);
                path.add(beforeLast.join(leafAt.apply(last), 0, beforeLast.countBelow(level)));
            }
        }
        return List.copyOf(path);
    }

    private int countBelow(int level) {
        return Long.bitCount(size & ((1L << level) - 1));
    }

    public static Peaks read(Reader in) {
        return new Peaks(in.u64(), in.list(Merkle.MAX_PATH, Hash::read));
    }

    @Override
    public void write(Writer out) {
        out.u64(size).list(roots);
    }
}
