package meridian.replica.consensus;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import meridian.protocol.crypto.Hash;
import meridian.protocol.evidence.Fork;
import meridian.protocol.evidence.Misbehaviour;
import meridian.protocol.message.ConsensusMessage.Proposal;
import org.jspecify.annotations.Nullable;

/// One member's signed blocks of the current view that are not yet executed. They are bounded in number and in bytes,
/// and lie on one chain as far as their headers can show, so it can neither fill the heap nor offer decoys.
final class Proposals {
    /// Twice what an honest leader can have in flight.
    private static final int MAX_BYTES = 16 << 20;

    private final NavigableMap<Long, Proposal> byHeight = new TreeMap<>();
    private long bytes;
    private @Nullable Proposal first;
    private @Nullable Hash newest;

    /// Whether it is worth a check of its signature.
    boolean hasRoomFor(Proposal proposal) {
        return bytes + bytesOf(proposal) <= MAX_BYTES;
    }

    /// The proof that this proposal and a known one are on rival branches, if they are.
    @Nullable
    Misbehaviour conflictWith(Proposal proposal) {
        long height = proposal.header().height();
        Proposal same = byHeight.get(height);
        if (same != null) return Misbehaviour.of(same.signed(), proposal.signed());
        if (first != null && BlockTree.beginsView(proposal.header())) {
            long firstHeight = first.header().height();
            if (height == firstHeight) return Misbehaviour.of(first.signed(), proposal.signed());
            return height > firstHeight ? proof(first, proposal) : proof(proposal, first);
        }
        Misbehaviour below = fork(byHeight.get(height - 1), proposal);
        return below != null ? below : fork(proposal, byHeight.get(height + 1));
    }

    void add(Proposal proposal) {
        if (byHeight.putIfAbsent(proposal.header().height(), proposal) == null) bytes += bytesOf(proposal);
        if (BlockTree.beginsView(proposal.header())) first = proposal;
        newest = byHeight.lastEntry().getValue().header().hash();
    }

    /// Its highest block.
    @Nullable
    Hash newest() {
        return newest;
    }

    void dropUpTo(long height) {
        var dropped = byHeight.headMap(height, true);
        dropped.values().forEach(proposal -> bytes -= bytesOf(proposal));
        dropped.clear();
    }

    private static @Nullable Misbehaviour fork(@Nullable Proposal lower, @Nullable Proposal higher) {
        if (lower == null
                || higher == null
                || higher.header().parent().equals(lower.header().hash())) return null;
        return proof(lower, higher);
    }

    private static Misbehaviour proof(Proposal lower, Proposal higher) {
        return new Misbehaviour(
                lower.signed(),
                higher.signed(),
                new Fork(List.of(higher.header().compact()), null));
    }

    private static int bytesOf(Proposal proposal) {
        return proposal.header().listBytes();
    }
}
