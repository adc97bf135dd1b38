package meridian.replica.membership;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import meridian.protocol.act.Attestation;
import meridian.protocol.act.Change;
import meridian.protocol.act.Enactment;
import meridian.protocol.act.Moment;
import meridian.protocol.act.Reseating;
import meridian.protocol.roster.Roster;

/// Whom an honest member would seat or release.
final class SeatChoice {
    private final MembershipState state;
    private final Roster roster;
    private final Moment now;
    private final LostSeats lost;

    SeatChoice(MembershipState state, Moment now) {
        this.state = state;
        this.roster = state.roster();
        this.now = now;
        this.lost = state.lostSeats(now);
    }

    /// The best of these standbys for a member's seat, beside the moves that the same act makes. One that limps
    /// comes last. A site with few seats comes first, since one that has f leaves no vote to spare when it is lost.
    Optional<Move> replacement(String member, List<String> standbys, List<Move> beside, Predicate<String> limps) {
        var allowed =
                standbys.stream().filter(standby -> state.epochAllowance(now).allows(new Move(member, standby)));
        Reseating soFar = Move.together(beside);
        var seating = new Seating(roster, soFar, roster.committee().size());
        Comparator<String> soundFirst = Comparator.comparing(limps::test);
        Comparator<String> byCrowding = Comparator.comparing(standby -> seating.after(new Move(member, standby)));
        return best(allowed, soFar, soundFirst.thenComparing(byCrowding).thenComparing(seating.roomiestFirst()))
                .map(standby -> new Move(member, standby));
    }

    /// Falls short of the size if these standbys are too few.
    Reseating growth(int size, List<String> standbys, Comparator<String> fittestFirst) {
        var joining = new ArrayList<String>();
        for (int seats = roster.committee().size(); seats < size; seats++) {
            var soFar = new Reseating(List.of(), joining);
            best(standbys.stream(), soFar, fittestFirst.thenComparing(new Seating(roster, soFar, size).roomiestFirst()))
                    .ifPresent(joining::add);
        }
        return new Reseating(List.of(), joining);
    }

    /// The least fit go first, then those in the fullest places, and among equals the last seat.
    Reseating shrinkage(int size, Comparator<String> fittestFirst) {
        var leaving = new ArrayList<String>();
        for (int seats = roster.committee().size(); seats > size; seats--) {
            var soFar = new Reseating(leaving, List.of());
            var worstFirst = fittestFirst
                    .thenComparing(new Seating(roster, soFar, size).roomiestFirst())
                    .reversed();
            leaving.add(Collections.min(soFar.appliedTo(roster.committee()).reversed(), worstFirst));
        }
        return new Reseating(leaving, List.of());
    }

    /// One that has not just voided its attestation, then one not on probation, then the one that spreads the seats
    /// best, then the one that has not lost a seat for longest. So one that says it is ready and then spoils the
    /// swap, or does nothing, is not chosen again at once.
    private Optional<String> best(Stream<String> standbys, Reseating soFar, Comparator<String> bySpread) {
        List<Integer> banks = soFar.joining().stream().map(this::bankOf).toList();
        return standbys.filter(standby -> !banks.contains(bankOf(standby)))
                .min(Comparator.comparing(this::hasJustChanged)
                        .thenComparing(lost::isOnProbation)
                        .thenComparing(bySpread)
                        .thenComparingLong(lost::lastHeightOf));
    }

    private int bankOf(String node) {
        return roster.requireNode(node).bank();
    }

    private boolean hasJustChanged(String node) {
        return state.enactments().reversed().stream()
                .takeWhile(enactment -> state.standstills().ageTicks(enactment.at(), now) <= Attestation.FRESH_TICKS)
                .anyMatch(enactment -> switch (enactment.deed()) {
                    case Enactment.Rekeyed rekeyed -> rekeyed.node().equals(node);
                    case Enactment.Governed governed ->
                        governed.proposal().change() instanceof Change.OfOwnNode change
                                && change.node().equals(node);
                    default -> false;
                });
    }
}
