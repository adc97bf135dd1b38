package meridian.replica.seat;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.ChainEnd;
import meridian.replica.consensus.BlockTree;
import meridian.replica.signing.SigningGuard;
import org.jspecify.annotations.Nullable;

/// Lets a member vote again in the view whose blocks it has passed over, in a restart or a state transfer. It shows
/// the guard each of those blocks from the block log, as execution would have, so the key's chain skips none.
final class Rejoining {
    /// A header is read with its block, on a loop that also stores the live ones.
    private static final int PAGE_BLOCKS = 16;

    private static final int RECENT_BLOCKS = 256;

    private final Seat seat;
    private final SigningGuard guard;
    private final BlockTree tree;
    private final Execution execution;
    private final long retryNanos;

    /// Those that the block log may not have yet.
    private final NavigableMap<Long, BlockHeader> recent = new TreeMap<>();

    private boolean isReading;

    /// An end of the key's chain that the final blocks do not continue. Only another view helps then.
    private @Nullable ChainEnd deadEnd;

    Rejoining(Seat seat, SigningGuard guard, BlockTree tree, Execution execution, long retryNanos) {
        this.seat = seat;
        this.guard = guard;
        this.tree = tree;
        this.execution = execution;
        this.retryNanos = retryNanos;
    }

    /// Whether the key's chain has fallen below what is executed, so that it can back no new block.
    boolean hasLostTheChain() {
        ChainEnd backed = guard.chain();
        return backed != null && backed.height() < tree.root().height();
    }

    void executed(BlockHeader block) {
        if (!hasLostTheChain()) {
            recent.clear();
            return;
        }
        recent.put(block.height(), block);
        if (recent.size() > RECENT_BLOCKS) recent.pollFirstEntry();
    }

    void advance() {
        ChainEnd from = guard.chain();
        if (isReading || from == null || from.equals(deadEnd) || !hasLostTheChain()) return;
        isReading = true;
        execution.withLogged(from.height() + 1, PAGE_BLOCKS, page -> seat.post(() -> follow(from, page)));
    }

    private void follow(ChainEnd from, List<BlockHeader> page) {
        if (from.equals(guard.chain())) {
            page.forEach(guard::follow);
            long next = from.height() + page.size() + 1;
            if (recent.containsKey(next)) recent.tailMap(next).values().forEach(guard::follow);
        }
        if (from.equals(guard.chain())) {
            if (!page.isEmpty()) deadEnd = from;
            seat.after(retryNanos, () -> isReading = false);
        } else {
            isReading = false;
            advance();
        }
    }
}
