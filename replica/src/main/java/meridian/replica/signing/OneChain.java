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
            List<BlockHeader> below = descend(backed.block(), backed.height(), notarized.height() - 1, headers);
            boolean reachesIt = below != null && below.getLast().hash().equals(notarized.block());
            return reachesIt ? climb(null, below) : null;
        }
        long floor = backed == null ? notarized.height() - 1 : backed.height();
        return climb(backed, descend(notarized.block(), notarized.height(), floor, headers));
    }

    /// The end of these headers, which are highest first, if each continues the one below.
    private static @Nullable ChainEnd climb(@Nullable ChainEnd from, @Nullable List<BlockHeader> headers) {
        if (headers == null) return null;
        ChainEnd end = from;
        for (BlockHeader header : headers.reversed()) {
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
