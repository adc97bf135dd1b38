package meridian.replica.follower;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import meridian.protocol.chain.Block;
import meridian.replica.ledger.ExecutedBlock;
import meridian.replica.ledger.Ledger;
import org.jspecify.annotations.Nullable;

/// Keeps the ledger executing the chain that this member backs, ahead of finality. On the execution loop, unless a
/// method says otherwise.
///
/// It takes one block in each turn of the loop, so final blocks and reads wait for one at most. And it passes over a
/// block that is final by then. At a [Peak] it takes none, since keeping undo makes execution a third slower.
final class Speculation {
    private final Follower follower;
    private final List<FollowerListener> listeners;
    private final Supplier<@Nullable Ledger> ledger;
    private final AtomicBoolean isPosted = new AtomicBoolean();
    private volatile List<Block> chain = List.of();
    private volatile long finalHeight;

    /// @param ledger gives the state, or null while none may execute
    Speculation(Follower follower, List<FollowerListener> listeners, Supplier<@Nullable Ledger> ledger) {
        this.follower = follower;
        this.listeners = listeners;
        this.ledger = ledger;
    }

    /// On the thread that calls [#expectFinal].
    void follow(List<Block> proposed) {
        // The void blocks after an epoch's end are finalized too, and the next epoch uses their heights again.
        if (epochOf(proposed) != epochOf(chain)) finalHeight = 0;
        chain = proposed;
        wake();
    }

    /// The block of this height is final, and on its way to the loop. Any thread.
    void expectFinal(long height) {
        finalHeight = height;
    }

    /// Goes on soon, if there is anything to go on with. Any thread.
    void wake() {
        if (!chain.isEmpty() && !isPosted.getAndSet(true)) follower.execute(this::step);
    }

    /// Undoes what was executed on another branch than these blocks, the first of which is next after the final height.
    void undoRivalsOf(Ledger state, List<Block> blocks) {
        int undone = state.undoRivalsOf(blocks);
        if (undone == 0) return;
        for (FollowerListener listener : listeners) listener.undone(state.speculatedHeight(), undone);
    }

    private void step() {
        isPosted.set(false);
        Ledger state = ledger.get();
        if (state == null || follower.status().isAtPeak()) return;
        List<Block> open =
                chain.stream().filter(block -> block.height() > state.height()).toList();
        if (open.isEmpty() || !Pipeline.isNext(state, open.getFirst())) return;
        undoRivalsOf(state, open);
        int next = (int) (state.speculatedHeight() - state.height());
        if (next >= open.size() || open.get(next).height() <= finalHeight) return;
        ExecutedBlock executed = state.speculate(open.get(next));
        if (executed == null) return;
        listeners.forEach(listener -> listener.speculated(executed));
        if (next + 1 < open.size()) wake();
    }

    private static long epochOf(List<Block> blocks) {
        return blocks.isEmpty() ? 0 : blocks.getFirst().header().epoch();
    }
}
