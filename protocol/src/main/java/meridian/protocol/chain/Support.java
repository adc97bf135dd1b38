package meridian.protocol.chain;

import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import meridian.protocol.crypto.Hash;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Tip;
import meridian.protocol.vote.Vote;
import org.jspecify.annotations.Nullable;

/// Finds a view's base from the tips of its opening. A block that descends from the anchor has the support of each tip
/// that is the block or a descendant.
///
/// A block may have a certificate if all members but one have voted for it. Then at least f of any 2f+1 members are
/// honest voters of it, and f+1 if a known liar is left out of them. So the base is the highest block with support f,
/// unless such blocks split into branches. Their proposer has then lied, and the base is the highest with support f+1.
public final class Support {
    private record Backed(CompactHeader header, Set<Integer> seats) {}

    private final int faults;
    private final Map<Hash, Backed> blocks = new LinkedHashMap<>();

    Support(Opening opening) {
        faults = opening.votes().size() / 2;
        Certificate<Vote> anchor = opening.notarization();
        List<Trail> onAnchor = opening.trails().stream()
                .filter(trail -> anchor != null
                        && trail.lowest().hash().equals(anchor.statement().block()))
                .toList();
        for (var vote : opening.votes()) {
            Tip tip = vote.statement().tip();
            if (tip == null) continue;
            onAnchor.stream()
                    .filter(trail -> trail.passesThrough(tip))
                    .findFirst()
                    .ifPresent(trail -> count(vote.seat(), tip, trail));
        }
    }

    private void count(int seat, Tip tip, Trail trail) {
        for (Trail.Step step : trail.steps()) {
            CompactHeader header = step.header();
            if (header.height() > tip.rank().height()) return;
            blocks.computeIfAbsent(header.hash(), _ -> new Backed(header, new TreeSet<>()))
                    .seats()
                    .add(seat);
        }
    }

    /// The block that the view starts from, or null if that is the anchor.
    public @Nullable CompactHeader base() {
        return withSupport(splitters().isEmpty() ? faults : faults + 1).stream()
                .max(Comparator.comparingLong(CompactHeader::height))
                .orElse(null);
    }

    /// The seats that have proposed two children of one block, each with support f. An opening may hold no NULLIFY of
    /// theirs.
    public Set<Integer> splitters() {
        var parents = new HashSet<Hash>();
        var seats = new TreeSet<Integer>();
        for (CompactHeader header : withSupport(faults)) {
            if (!parents.add(header.parent())) seats.add(header.proposer());
        }
        return seats;
    }

    /// The seats that support this block.
    public Set<Integer> of(Hash block) {
        Backed backed = blocks.get(block);
        return backed == null ? Set.of() : new TreeSet<>(backed.seats());
    }

    private List<CompactHeader> withSupport(int least) {
        return blocks.values().stream()
                .filter(backed -> backed.seats().size() >= least)
                .map(Backed::header)
                .toList();
    }
}
