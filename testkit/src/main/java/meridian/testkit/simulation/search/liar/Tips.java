package meridian.testkit.simulation.search.liar;

import java.util.List;
import java.util.stream.Stream;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.chain.Trail;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Signature;
import meridian.protocol.message.ConsensusMessage.Nullified;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Tip;
import meridian.protocol.vote.Vote;
import org.jspecify.annotations.Nullable;

/// Puts another tip in a liar's NULLIFY, with a trail that is well formed, so that it can stand in an opening.
final class Tips {
    private enum Choice {
        NONE,
        /// The block of its lock, as if it had voted for nothing above.
        LOCK,
        /// A block that a replica proposed, whether or not the liar voted for it.
        PROPOSED,
        /// A block of the liars' own, which perhaps no honest member has.
        COMPOSED,
        /// A child of the lock that is made for this NULLIFY, beside whatever else was proposed there.
        FRESH
    }

    private static final int BLOCKS_TRIED = 2 * Tip.MAX_ABOVE_LOCK;

    private final Composer liar;
    private final Notebook notebook;
    private final Taste taste;

    Tips(Composer liar, Taste taste) {
        this.liar = liar;
        this.notebook = liar.cabal.notebook;
        this.taste = taste;
    }

    Nullified inPlaceOf(Nullified honest) {
        Certificate<Vote> lock = honest.lock();
        BlockHeader locked =
                lock == null ? null : notebook.header(lock.statement().block());
        if (locked == null || locked.version() == 1 || !taste.likes("are false", 0.5)) return honest;
        Trail trail = switch (taste.pick("are", List.of(Choice.values()))) {
            case NONE -> null;
            case LOCK -> Trail.from(locked);
            case PROPOSED -> trailAmong(notebook.proposed, locked);
            case COMPOSED -> trailAmong(notebook.composed, locked);
            case FRESH -> trailAmong(List.of(childOf(locked)), locked);
        };
        Nullify said = honest.vote().statement();
        Signed<Nullify> lie =
                liar.sign(new Nullify(said.epoch(), said.view(), said.lock(), trail == null ? null : trail.tip()));
        return lie == null
                ? honest
                : new Nullified(lie, lock, trail == null || trail.steps().isEmpty() ? null : trail);
    }

    /// Accomplices with one lock make the same block, and so give it the support of two.
    private BlockHeader childOf(BlockHeader locked) {
        long timeMillis = locked.timeMillis() + (taste.hasQuirk("lie ahead", 0.3) ? 100_000_000 : 0);
        List<Hash> batches = taste.hasQuirk("lack a batch", 0.3) ? List.of(locked.hash()) : List.of();
        BlockHeader child = ChainEnd.at(locked).child(timeMillis, batches, List.of());
        notebook.composed(child);
        return child;
    }

    /// To the newest of these blocks that the liars can show above the lock, or else to the lock itself.
    private Trail trailAmong(List<BlockHeader> blocks, BlockHeader locked) {
        return blocks.reversed().stream()
                .limit(BLOCKS_TRIED)
                .flatMap(top -> Stream.ofNullable(trailTo(top, locked, Tip.MAX_ABOVE_LOCK)))
                .findFirst()
                .orElse(Trail.from(locked));
    }

    private @Nullable Trail trailTo(@Nullable BlockHeader top, BlockHeader locked, int stepsLeft) {
        if (locked.equals(top)) return Trail.from(locked);
        if (top == null || top.version() == 1 || top.height() <= locked.height() || stepsLeft == 0) return null;
        Trail below = trailTo(notebook.header(top.parent()), locked, stepsLeft - 1);
        if (below == null) return null;
        Signed<Vote> own = liar.cabal.keys.sign(top.descent().proposer(), top.vote(Vote.Kind.PROPOSE));
        Signature propose = own == null ? notebook.signatures.get(top.hash()) : own.signature();
        return propose == null ? null : below.with(top, propose);
    }
}
