package meridian.replica.consensus;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import meridian.protocol.chain.Clocks;
import meridian.protocol.chain.CompactHeader;
import meridian.protocol.chain.Opening;
import meridian.protocol.chain.Support;
import meridian.protocol.chain.Trail;
import meridian.protocol.message.ConsensusMessage.Nullified;
import meridian.protocol.vote.Nullification;
import meridian.protocol.vote.Rank;

/// Finds the openings that are worth trying among one view's NULLIFYs, without looking at every quorum of them.
///
/// It takes the quorum with the lowest tips, and then goes on without one member: a proposer that split them, or else a
/// supporter of their base. If that member is honest, the base can be had from it, and its NULLIFY has the clocks that
/// allow the base. If not, one liar fewer is left. So once every honest NULLIFY is here, one of the first f+1 attempts
/// has a base that honest members can fetch and accept.
public final class Candidates {
    private Candidates() {}

    /// Valid openings from valid votes, in the order in which to try them.
    public static List<Opening> among(Collection<Nullified> votes, int quorum) {
        var left = new ArrayList<>(votes);
        left.sort(Comparator.comparing(Candidates::reach));
        List<Clocks> clocks =
                votes.stream().flatMap(vote -> Stream.ofNullable(vote.clocks())).toList();
        var found = new ArrayList<Opening>();
        while (left.size() >= quorum) {
            List<Nullified> taken = left.subList(0, quorum);
            Opening opening = Opening.of(
                    nullificationOf(taken),
                    taken.stream()
                            .flatMap(vote -> Stream.ofNullable(vote.trail()))
                            .toList());
            Support support = opening.support();
            Set<Integer> suspects = support.splitters();
            if (suspects.stream().noneMatch(seat -> hasSeat(taken, seat))) {
                found.add(opening.timedBy(clocks));
                CompactHeader base = support.base();
                if (base == null) break;
                suspects = support.of(base.hash());
            }
            removeLast(taken, suspects);
        }
        return found;
    }

    public static Nullification nullificationOf(Collection<Nullified> votes) {
        Nullified highest = Collections.max(
                votes, Comparator.comparing(vote -> vote.vote().statement().lock()));
        return new Nullification(votes.stream().map(Nullified::vote).toList(), highest.lock());
    }

    private static Rank reach(Nullified vote) {
        Trail trail = vote.trail();
        return trail == null ? vote.vote().statement().lock() : trail.tip().rank();
    }

    private static boolean hasSeat(List<Nullified> votes, int seat) {
        return votes.stream().anyMatch(vote -> vote.vote().seat() == seat);
    }

    private static void removeLast(List<Nullified> votes, Set<Integer> seats) {
        int index = votes.size() - 1;
        while (!seats.contains(votes.get(index).vote().seat())) index--;
        votes.remove(index);
    }
}
