package meridian.replica.signing;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.crypto.Hash;
import meridian.protocol.vote.Vote;
import org.jspecify.annotations.Nullable;

/// Keeps all of a key's votes in a view on one chain, by parent links and by each header's ancestors alike. A proof of
/// rival branches may follow either, so a header whose two accounts differ could frame the key.
final class OneChain {
    private OneChain() {}

    /// The end of the chain that holds both `backed` and the notarized block, or null if the headers show none.
    ///
    /// A key that backs nothing yet takes the block's word for its ancestors, which a quorum has checked.
    static @Nullable ChainEnd join(
            @Nullable ChainEnd backed, Vote notarized, Function<Hash, @Nullable BlockHeader> headers) {
        if (backed != null && notarized.height() <= backed.height()) {
            List<BlockHeader> above = descend(backed.block(), backed.height(), notarized.height(), headers);
            if (above == null) return null;
            Hash reached = above.isEmpty() ? backed.block() : above.getLast().parent();
            return reached.equals(notarized.block()) ? backed : null;
        }
        long floor = backed == null ? notarized.height() - 1 : backed.height();
        List<BlockHeader> between = descend(notarized.block(), notarized.height(), floor, headers);
        if (between == null) return null;
        ChainEnd end = backed;
        for (BlockHeader header : between.reversed()) {
            if (end != null && !end.isContinuedBy(header)) return null;
            end = ChainEnd.at(header);
        }
        return end;
    }

    /// The headers from `top` down to just above `floor`.
    private static @Nullable List<BlockHeader> descend(
            Hash top, long topHeight, long floor, Function<Hash, @Nullable BlockHeader> headers) {
        var found = new ArrayList<BlockHeader>();
        Hash hash = top;
        for (long height = topHeight; height > floor; height--) {
            BlockHeader header = headers.apply(hash);
            if (header == null
                    || header.version() == 1
                    || header.height() != height
                    || !header.hash().equals(hash)) return null;
            found.add(header);
            hash = header.parent();
        }
        return found;
    }
}
