package meridian.protocol.proof;

import java.util.List;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Merkle;
import meridian.protocol.crypto.Peaks;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// The right edge of the [Merkle] tree over the commits of heights 0 to `size - 1`: all that is needed to append.
///
/// @param peaks the root of one full subtree for each bit set in `size`, the smallest and newest first
public record History(long size, List<Hash> peaks) implements Writable {
    public static final History EMPTY = new History(0, List.of());

    public History {
        peaks = List.copyOf(peaks);
        MalformedException.require(peaks.size() == Long.bitCount(size), "a history's peaks do not match its size");
    }

    public static Hash leaf(Commit commit) {
        return Merkle.leaf(commit.encoded());
    }

    /// The history with the commit of height [#size] appended.
    public History with(Commit commit) {
        if (commit.height() != size) throw new IllegalArgumentException("the next height is " + size);
        return new History(size + 1, edge().with(leaf(commit)).roots());
    }

    /// The history root in the commit of height [#size].
    public Hash root() {
        return edge().root();
    }

    Peaks edge() {
        return new Peaks(size, peaks);
    }

    public static History read(Reader in) {
        return new History(in.u64(), in.list(Merkle.MAX_PATH, Hash::read));
    }

    @Override
    public void write(Writer out) {
        out.u64(size).list(peaks);
    }
}
