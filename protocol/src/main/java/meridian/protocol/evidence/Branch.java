package meridian.protocol.evidence;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongFunction;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.Opening;
import meridian.protocol.crypto.Hash;
import meridian.protocol.vote.Vote;
import org.jspecify.annotations.Nullable;

/// The headers of one block and its ancestors, as far as a node has them: first those outside the block log, and then
/// the log's own, if they meet it.
final class Branch {
    private final LongFunction<@Nullable BlockHeader> log;
    private final Map<Long, BlockHeader> unlogged = new HashMap<>();

    /// The log is this branch up to here.
    private final long loggedHeight;

    Branch(Vote top, Records records, LongFunction<@Nullable BlockHeader> log) {
        this.log = log;
        Hash block = top.block();
        long height = top.height();
        for (BlockHeader header = records.header(block); header != null; header = records.header(block)) {
            unlogged.put(height--, header);
            block = header.parent();
        }
        BlockHeader logged = height > 0 ? log.apply(height) : null;
        loggedHeight = logged != null && logged.hash().equals(block) ? height : -1;
    }

    @Nullable
    BlockHeader at(long height) {
        return height > 0 && height <= loggedHeight ? log.apply(height) : unlogged.get(height);
    }

    boolean holds(Vote vote) {
        BlockHeader header = at(vote.height());
        return header != null && header.hash().equals(vote.block());
    }

    /// The opening of the view that the block at this height is in.
    @Nullable
    Opening openingUnder(long height) {
        BlockHeader header = at(height);
        if (header == null || header.version() == 1) return null;
        BlockHeader first = at(height - header.descent().ancestors().size());
        return first == null || first.version() == 1 ? null : first.descent().opening();
    }

    /// What the block at `laterHeight` says of its view at `height`, unless a header for that is missing.
    @Nullable
    Fork fork(long height, long laterHeight) {
        return Fork.of(height, laterHeight, this::at);
    }
}
