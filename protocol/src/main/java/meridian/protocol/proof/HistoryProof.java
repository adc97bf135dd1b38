package meridian.protocol.proof;

import java.util.HashMap;
import java.util.List;
import java.util.function.LongFunction;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Merkle;
import meridian.protocol.crypto.Peaks;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// The path from one commit to the history root of a later one.
public record HistoryProof(List<Hash> path) implements Writable {
    /// Builds the proof from at most one stored height for each level of the tree, all from `height` up to
    /// `laterHeight - 1`. So it needs no index, and works on a node that has nothing older.
    public static HistoryProof build(long height, long laterHeight, LongFunction<BlockResults> resultsAt) {
        if (height >= laterHeight) throw new IllegalArgumentException("a history holds only lower heights");
        var read = new HashMap<Long, BlockResults>();
        LongFunction<BlockResults> once = at -> read.computeIfAbsent(at, resultsAt::apply);
        return new HistoryProof(Peaks.path(
                height,
                laterHeight,
                at -> once.apply(at).history().edge(),
                at -> History.leaf(once.apply(at).commit())));
    }

    /// Whether `later` states that `earlier` is the commit of its height.
    public boolean proves(Commit earlier, Commit later) {
        return Merkle.proves(later.historyRoot(), History.leaf(earlier), earlier.height(), later.height(), path);
    }

    public static HistoryProof read(Reader in) {
        return new HistoryProof(in.list(Merkle.MAX_PATH, Hash::read));
    }

    @Override
    public void write(Writer out) {
        out.list(path);
    }
}
