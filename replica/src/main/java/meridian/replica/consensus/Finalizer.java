package meridian.replica.consensus;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.crypto.Hash;
import meridian.protocol.vote.Certificate;
import meridian.replica.signing.Decision;
import meridian.replica.signing.SigningGuard;
import org.jspecify.annotations.Nullable;

/// Hands final blocks to execution, in order and each once, while the journal records the decision.
final class Finalizer {
    private final Surroundings around;
    private final BlockTree tree;
    private final SigningGuard guard;

    private Hash target;

    /// The certificate that made the target final.
    private @Nullable Certificate<?> ground;

    private long height;
    private Hash delivered;
    private long deliveredHeight;

    Finalizer(BlockTree tree, SigningGuard guard, Surroundings around) {
        this.tree = tree;
        this.guard = guard;
        this.around = around;
        target = delivered = tree.root().block();
        height = deliveredHeight = tree.root().height();
    }

    /// The highest height that is known to be final, whether or not this node has the block.
    long height() {
        return height;
    }

    void reach(Hash block, long blockHeight, Certificate<?> certificate) {
        if (blockHeight <= height) return;
        target = block;
        ground = certificate;
        height = blockHeight;
        advance();
    }

    void deliverFromRoot() {
        delivered = tree.root().block();
        deliveredHeight = tree.root().height();
    }

    void advance() {
        if (tree.root().height() > deliveredHeight) deliverFromRoot();
        // What was decided before a restart comes first, and only its descendants can follow.
        Decision decided = guard.decided();
        if (decided != null && deliveredHeight < decided.height()) deliver(decided.block(), decided.height(), null);
        if (deliveredHeight < height && (decided == null || deliveredHeight >= decided.height()))
            deliver(target, height, ground);
    }

    private void deliver(Hash towards, long towardsHeight, @Nullable Certificate<?> certificate) {
        Link last = null;
        Path path = tree.assemble(towards, towardsHeight, true);
        if (!path.complete()) around.lacks(path);
        for (Link link : path.links()) {
            if (!link.header.parent().equals(delivered)) continue;
            if (!link.kept) guard.keep(link.whole());
            link.kept = true;
            delivered = link.hash();
            deliveredHeight = link.height();
            around.execute(link.whole());
            link.decided = true;

            last = link;
        }
        if (last != null) guard.decide(last.whole(), certificate, headersAbove(last, towards), around::decisionDurable);
    }

    /// A path is delivered only once all of its headers are here.
    private List<BlockHeader> headersAbove(Link last, Hash top) {
        var headers = new ArrayList<BlockHeader>();
        for (Hash hash = top;
                !hash.equals(last.hash());
                hash = headers.getLast().parent()) {
            headers.add(Objects.requireNonNull(tree.header(hash)));
        }
        return headers.reversed();
    }
}
