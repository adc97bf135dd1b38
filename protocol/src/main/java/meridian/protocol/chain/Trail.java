package meridian.protocol.chain;

import static meridian.protocol.wire.MalformedException.require;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Peaks;
import meridian.protocol.crypto.Signature;
import meridian.protocol.vote.Rank;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Tip;
import meridian.protocol.vote.Vote;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// Shows how a tip descends from a lower block of its view, and who proposed each block on the way. It is not yet known
/// to be valid.
///
/// @param lowest its header tells whose turn follows
/// @param ancestors those of the lowest block, so that every step can be checked without a full header
public record Trail(CompactHeader lowest, Peaks ancestors, List<Step> steps) implements Writable {
    /// A block with its proposer's PROPOSE.
    public record Step(CompactHeader header, Signature signature) implements Writable {
        public Signed<Vote> propose() {
            var vote = new Vote(
                    Vote.Kind.PROPOSE, header.epoch(), header.view(), header.height(), header.hash(), header.lineage());
            return new Signed<>(vote, header.proposer(), signature);
        }

        static Step read(Reader in) {
            return new Step(CompactHeader.read(in), Signature.read(in));
        }

        @Override
        public void write(Writer out) {
            out.put(header).put(signature);
        }
    }

    public Trail {
        steps = List.copyOf(steps);
        require(steps.size() <= Tip.MAX_ABOVE_LOCK, "a trail is too long");
        require(ancestors.size() < Long.MAX_VALUE - Tip.MAX_ABOVE_LOCK, "a block has too many ancestors");
    }

    /// The trail of no steps.
    public static Trail from(BlockHeader lowest) {
        return new Trail(lowest.compact(), lowest.descent().ancestors(), List.of());
    }

    public Trail with(BlockHeader child, Signature propose) {
        var longer = new ArrayList<>(steps);
        longer.add(new Step(child.compact(), propose));
        return new Trail(lowest, ancestors, longer);
    }

    /// The same trail from the block at this height, which must be on it.
    public Trail above(long height) {
        int dropped = Math.toIntExact(height - lowest.height());
        List<CompactHeader> headers = headers();
        Peaks peaks = ancestors;
        for (CompactHeader header : headers.subList(0, dropped)) peaks = peaks.with(Descent.leaf(header.hash()));
        return new Trail(headers.get(dropped), peaks, steps.subList(dropped, steps.size()));
    }

    public Tip tip() {
        CompactHeader top = steps.isEmpty() ? lowest : steps.getLast().header();
        return new Tip(new Rank(top.view(), top.height()), top.hash());
    }

    /// The hash of its block at this height, if it has one.
    public @Nullable Hash blockAt(long height) {
        long index = height - lowest.height();
        if (index < 0 || index > steps.size()) return null;
        return (index == 0 ? lowest : steps.get((int) index - 1).header()).hash();
    }

    public boolean passesThrough(Tip tip) {
        return tip.rank().view() == lowest.view()
                && tip.block().equals(blockAt(tip.rank().height()));
    }

    /// Lowest first.
    public List<CompactHeader> headers() {
        return Stream.concat(Stream.of(lowest), steps.stream().map(Step::header))
                .toList();
    }

    public List<Signed<Vote>> proposes() {
        return steps.stream().map(Step::propose).toList();
    }

    /// Whether each step continues the one before as a voter demands, in the turn that its parent names. The signatures
    /// are left to the caller.
    public boolean isJoined(Committee committee) {
        if (lowest.epoch() != committee.epoch() || !hasAncestors(lowest, ancestors)) return false;
        CompactHeader parent = lowest;
        Peaks peaks = ancestors;
        for (Step step : steps) {
            CompactHeader child = step.header();
            Hash parentHash = parent.hash();
            peaks = peaks.with(Descent.leaf(parentHash));
            boolean continues = child.epoch() == parent.epoch()
                    && child.view() == parent.view()
                    && child.height() - 1 == parent.height()
                    && child.parent().equals(parentHash)
                    && child.timeMillis() >= parent.timeMillis()
                    && child.proposer() == parent.successor()
                    && child.successor() < committee.size()
                    && child.lineage().equals(parent.lineage())
                    && hasAncestors(child, peaks);
            if (!continues) return false;
            parent = child;
        }
        return true;
    }

    private static boolean hasAncestors(CompactHeader header, Peaks peaks) {
        return header.ancestorCount() == peaks.size() && header.ancestors().equals(peaks.root());
    }

    public static Trail read(Reader in) {
        return new Trail(CompactHeader.read(in), Peaks.read(in), in.list(Tip.MAX_ABOVE_LOCK, Step::read));
    }

    @Override
    public void write(Writer out) {
        out.put(lowest).put(ancestors).list(steps);
    }
}
