package meridian.testkit.invariant;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.CompactHeader;
import meridian.protocol.chain.Opening;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.Hash;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Rank;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Statement;
import meridian.protocol.vote.Tip;
import meridian.protocol.vote.Vote;

/// Works out where each view of one epoch must start, from signatures that have really been sent. It shares no rule
/// with the replica.
final class Openings {
    private record Said(int seat, Nullify nullify) {}

    private final Committee committee;
    private final Function<Statement, BitSet> signers;
    private final Set<Said> said = new HashSet<>();
    private final Set<Hash> sound = new HashSet<>();

    Openings(Committee committee, Function<Statement, BitSet> signers) {
        this.committee = committee;
        this.signers = signers;
    }

    void add(int seat, Nullify nullify) {
        said.add(new Said(seat, nullify));
    }

    /// Why this block may not begin its view, or nothing.
    String brokenBy(BlockHeader first) {
        if (sound.contains(first.hash())) return "";
        Opening opening = first.descent().opening();
        if (opening == null) return "its view began with no opening";
        var tips = new HashMap<Integer, Tip>();
        var seats = new HashSet<Integer>();
        Rank anchor = new Rank(0, committee.firstHeight() - 1);
        for (Signed<Nullify> vote : opening.votes()) {
            Nullify nullify = vote.statement();
            if (nullify.view() == first.view() - 1 && said.contains(new Said(vote.seat(), nullify)))
                seats.add(vote.seat());
            if (nullify.lock().isAbove(anchor)) anchor = nullify.lock();
            if (nullify.tip() != null) tips.put(vote.seat(), nullify.tip());
        }
        if (seats.size() < committee.size() - faults()) return "no quorum has left the view before";
        Certificate<Vote> notarization = opening.notarization();
        if (notarization == null)
            return anchor.view() == 0 && first.height() == committee.firstHeight() ? "" : "it began below a lock";
        Vote notarized = notarization.statement();
        if (!notarized.rank().equals(anchor)
                || signers.apply(notarized.as(Vote.Kind.NOTARIZE)).cardinality() < committee.size() - faults())
            return "its view's anchor is not the highest lock, or not notarized";
        String broken = brokenByBase(first, opening, notarized, tips, seats);
        if (broken.isEmpty()) sound.add(first.hash());
        return broken;
    }

    private String brokenByBase(
            BlockHeader first, Opening opening, Vote anchor, Map<Integer, Tip> tips, Set<Integer> seats) {
        var headers = new HashMap<Hash, CompactHeader>();
        opening.headers().forEach(header -> headers.put(header.hash(), header));
        var support = new HashMap<CompactHeader, Integer>();
        for (Tip tip : tips.values()) {
            if (!tip.rank().isAbove(anchor.rank())) continue;
            var chain = new ArrayList<CompactHeader>();
            CompactHeader at = headers.get(tip.block());
            while (at != null && at.height() > anchor.height()) {
                CompactHeader parent = headers.get(at.parent());
                var propose =
                        new Vote(Vote.Kind.PROPOSE, at.epoch(), anchor.view(), at.height(), at.hash(), at.lineage());
                if (parent != null && !signers.apply(propose).get(parent.successor()))
                    return "its opening shows a block that the leader did not propose";
                chain.add(at);
                at = parent;
            }
            if (at == null) return "its opening does not show a tip";
            if (at.hash().equals(anchor.block())) chain.forEach(header -> support.merge(header, 1, Integer::sum));
        }
        List<CompactHeader> kept = withSupport(support, faults());
        List<Integer> cheats = kept.stream()
                .filter(one -> kept.stream()
                        .anyMatch(other -> !other.equals(one) && other.parent().equals(one.parent())))
                .map(CompactHeader::proposer)
                .toList();
        if (cheats.stream().anyMatch(seats::contains)) return "its opening counts a proposer that split the tips";
        Hash base = withSupport(support, cheats.isEmpty() ? faults() : faults() + 1).stream()
                .max(Comparator.comparingLong(CompactHeader::height))
                .map(CompactHeader::hash)
                .orElse(anchor.block());
        return first.parent().equals(base) ? "" : "its view did not begin on the base";
    }

    private static List<CompactHeader> withSupport(Map<CompactHeader, Integer> support, int least) {
        return support.entrySet().stream()
                .filter(entry -> entry.getValue() >= least)
                .map(Map.Entry::getKey)
                .toList();
    }

    private int faults() {
        return (committee.size() - 1) / 3;
    }
}
