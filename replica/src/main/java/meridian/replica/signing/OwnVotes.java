package meridian.replica.signing;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.Trail;
import meridian.protocol.crypto.Signature;
import meridian.protocol.vote.Tip;
import org.jspecify.annotations.Nullable;

/// The unbroken run of blocks that this process has last voted for, with their PROPOSEs. A tip must be shown with one
/// for each block above the lock, and a block that the key passed over without a vote may have come with none.
final class OwnVotes {
    private final Deque<Trail.Step> run = new ArrayDeque<>();
    private @Nullable BlockHeader last;
    private @Nullable Trail lock;

    void voted(BlockHeader block, Signature propose) {
        if (last == null || last.view() != block.view() || !last.hash().equals(block.parent())) run.clear();
        last = block;
        run.add(new Trail.Step(block.compact(), propose));
        if (run.size() > Tip.MAX_ABOVE_LOCK) run.removeFirst();
    }

    void locked(BlockHeader block) {
        lock = Trail.from(block);
    }

    /// From the lock to the last vote, if the lock is of its view and the run covers all that lies between.
    @Nullable
    Trail trail() {
        Trail from = lock;
        if (from == null || last == null || from.lowest().view() != last.view()) return null;
        List<Trail.Step> steps = run.stream()
                .filter(step -> step.header().height() > from.lowest().height())
                .toList();
        boolean isUnbroken = steps.size() == last.height() - from.lowest().height();
        return isUnbroken ? new Trail(from.lowest(), from.ancestors(), steps) : null;
    }
}
