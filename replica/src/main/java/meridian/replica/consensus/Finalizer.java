package meridian.replica.consensus;

import java.util.function.Consumer;
import meridian.protocol.chain.Block;
import meridian.protocol.crypto.Hash;
import meridian.replica.signing.Decision;
import meridian.replica.signing.SigningGuard;

/// Hands finalized blocks to execution, in order and each once, after the journal has them.
final class Finalizer {
    private final Shared shared;
    private final BlockTree tree;
    private final SigningGuard guard;
    private final Consumer<Block> execute;
    private final Runnable decisionDurable;
    private Hash target;
    private long height;
    private Hash delivered;
    private long deliveredHeight;

    Finalizer(Shared shared, Consumer<Block> execute, Runnable decisionDurable) {
        this.decisionDurable = decisionDurable;
        this.shared = shared;
        this.tree = shared.tree();
        this.guard = shared.guard();
        this.execute = execute;
        target = delivered = tree.root().block();
        height = deliveredHeight = tree.root().height();
    }

    /// The highest height that is known to be final, whether or not this node has the block.
    long height() {
        return height;
    }

    void reach(Hash block, long blockHeight) {
        if (blockHeight <= height) return;
        target = block;
        height = blockHeight;
        advance();
    }

    void executed(Hash block) {
        Link link = tree.get(block);
        if (link != null && link.decided)
            shared.patience().executed(shared.seat().now() - link.decidedNanos);
    }

    void deliverFromRoot() {
        delivered = tree.root().block();
        deliveredHeight = tree.root().height();
    }

    void advance() {
        if (tree.root().height() > deliveredHeight) deliverFromRoot();
        // What was decided before a restart comes first, and only its descendants can follow.
        Decision decided = guard.decided();
        if (decided != null && deliveredHeight < decided.height()) deliver(decided.block(), decided.height());
        if (deliveredHeight < height && (decided == null || deliveredHeight >= decided.height()))
            deliver(target, height);
    }

    private void deliver(Hash towards, long towardsHeight) {
        Link last = null;
        for (Link link : tree.pathTo(towards, towardsHeight).links()) {
            if (!link.header.parent().equals(delivered)) continue;
            if (!link.kept) guard.keep(link.whole());
            link.kept = true;
            delivered = link.hash;
            deliveredHeight = link.height();
            execute.accept(link.whole());
            link.decided = true;
            link.decidedNanos = shared.seat().now();
            last = link;
        }
        if (last != null) guard.decide(last.whole(), decisionDurable);
    }
}
