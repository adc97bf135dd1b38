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
    /// A final block, and the certificate that made it so.
    private record Target(Hash block, long height, @Nullable Certificate<?> ground) {}

    private final Surroundings around;
    private final BlockTree tree;
    private final SigningGuard guard;

    private Target newest;

    /// A member that must fetch each header never has the newest, so it keeps to one target until that is
    /// delivered.
    private Target sought;

    private Hash delivered;
    private long deliveredHeight;

    Finalizer(BlockTree tree, SigningGuard guard, Surroundings around) {
        this.tree = tree;
        this.guard = guard;
        this.around = around;
        delivered = tree.root().block();
        deliveredHeight = tree.root().height();
        newest = sought = new Target(delivered, deliveredHeight, null);
    }

    /// The highest height that is known to be final, whether or not this node has the block.
    long height() {
        return newest.height();
    }

    void reach(Hash block, long blockHeight, Certificate<?> certificate) {
        if (blockHeight <= height()) return;
        newest = new Target(block, blockHeight, certificate);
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
        if (decided != null) deliver(new Target(decided.block(), decided.height(), null));
        if (decided != null && deliveredHeight < decided.height()) return;
        deliver(newest);
        deliver(sought);
        if (deliveredHeight >= sought.height()) sought = newest;
    }

    private void deliver(Target target) {
        if (deliveredHeight >= target.height()) return;
        Link last = null;
        Path path = tree.assemble(target.block(), target.height(), true);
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
        if (last != null)
            guard.decide(last.whole(), target.ground(), headersAbove(last, target.block()), around::decisionDurable);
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
