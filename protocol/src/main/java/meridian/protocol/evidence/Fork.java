package meridian.protocol.evidence;

import static meridian.protocol.wire.MalformedException.require;

import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.function.LongFunction;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.CompactHeader;
import meridian.protocol.chain.Descent;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Merkle;
import meridian.protocol.crypto.Peaks;
import meridian.protocol.evidence.Misbehaviour.Divergence;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.Rank;
import meridian.protocol.vote.Statement;
import meridian.protocol.vote.Tip;
import meridian.protocol.vote.Vote;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// Shows that a block does not descend from a lower one of its view.
///
/// @param headers that of the higher block, and then those of as many of its ancestors as are needed, parent by parent.
///     Without a path, the last must stand just above the lower block and name another parent, or say that its view
///     began above the lower block
/// @param path with a single header: the leaf that its ancestors hold at the lower block's height, which is another
public record Fork(List<CompactHeader> headers, @Nullable Divergence path) implements Misbehaviour.Exhibit {
    private static final int MAX_HEADERS = 64;

    public Fork {
        headers = List.copyOf(headers);
        require(!headers.isEmpty() && headers.size() <= MAX_HEADERS, "a fork shows 1 to 64 headers");
        require(path == null || headers.size() == 1, "a path leads to the signed header itself");
    }

    /// What the block at `laterHeight` says of its view at `height`. Null if that takes a header that the chain lacks.
    public static @Nullable Fork of(long height, long laterHeight, LongFunction<@Nullable BlockHeader> chain) {
        try {
            return along(
                    height,
                    laterHeight,
                    at -> Optional.ofNullable(chain.apply(at))
                            .filter(header -> header.version() > 1)
                            .orElseThrow());
        } catch (NoSuchElementException notHeld) {
            return null;
        }
    }

    private static Fork along(long height, long laterHeight, LongFunction<BlockHeader> headerAt) {
        CompactHeader later = headerAt.apply(laterHeight).compact();
        long first = laterHeight - later.ancestorCount();
        if (height < first) return new Fork(List.of(later), null);
        LongFunction<Hash> leafAt =
                index -> Descent.leaf(headerAt.apply(first + index).hash());
        List<Hash> path = Peaks.path(
                height - first,
                later.ancestorCount(),
                index -> headerAt.apply(first + index).descent().ancestors(),
                leafAt);
        return new Fork(List.of(later), new Divergence(leafAt.apply(height - first), path));
    }

    @Override
    public @Nullable Offence offence(Statement first, Statement second) {
        Vote lower = Offence.voteIn(first);
        if (lower == null || !leavesOut(lower)) return null;
        if (second instanceof Nullify nullify) {
            Tip tip = nullify.tip();
            boolean denied = first instanceof Outcome outcome
                    && outcome.grade() == Outcome.Grade.VOTED
                    && nullify.epoch() == lower.epoch()
                    && nullify.view() >= lower.view()
                    && tip != null
                    && tip.rank().view() == lower.view()
                    && leadsDownFrom(tip.rank(), tip.block());
            return denied ? Offence.VOTE_AND_SKIP : null;
        }
        Vote higher = Offence.voteIn(second);
        return higher != null && Offence.mustShareAChain(lower, higher) && leadsDownFrom(higher.rank(), higher.block())
                ? Offence.TWO_BRANCHES
                : null;
    }

    private boolean leadsDownFrom(Rank rank, Hash top) {
        Hash block = top;
        long height = rank.height();
        for (CompactHeader header : headers) {
            if (!header.hash().equals(block) || header.height() != height || header.view() != rank.view()) return false;
            block = header.parent();
            height--;
        }
        return true;
    }

    private boolean leavesOut(Vote lower) {
        CompactHeader last = headers.getLast();
        long distance = last.height() - lower.height();
        if (distance <= 0) return false;
        long index = last.ancestorCount() - distance;
        if (path == null) return index < 0 || (distance == 1 && !last.parent().equals(lower.block()));
        return !path.leaf().equals(Descent.leaf(lower.block()))
                && Merkle.proves(last.ancestors(), path.leaf(), index, last.ancestorCount(), path.path());
    }

    static Fork read(Reader in) {
        return new Fork(in.list(MAX_HEADERS, CompactHeader::read), in.optional(Divergence::read));
    }

    @Override
    public void write(Writer out) {
        out.list(headers).optional(path);
    }
}
