package meridian.replica.membership;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.protocol.act.Act;
import meridian.protocol.act.Attestation;
import meridian.protocol.act.Complaint;
import meridian.protocol.act.Moment;
import meridian.protocol.act.Reseating;
import meridian.protocol.chain.Limits;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Parameter;
import meridian.protocol.roster.Roster;

/// Gathers the latest attestation of each node, and builds a swap once they allow one.
final class SwapPlanner {
    /// Well within what execution accepts, so that a swap is still fresh when it is ordered.
    private static final long READY_TICKS = Attestation.FRESH_TICKS / 2;

    private final SigningDomain domain;
    private final RollCall roll;
    private final SortedMap<String, Attestation.Signed> latest = new TreeMap<>();
    private final Map<String, Moment> readySince = new HashMap<>();
    private final Map<String, Long> heardMillis = new HashMap<>();
    private List<String> doubtful = List.of();
    private long runMillis;

    SwapPlanner(SigningDomain domain, RollCall roll) {
        this.roll = roll;
        this.domain = domain;
    }

    void add(Attestation.Signed attestation) {
        latest.put(attestation.statement().node(), attestation);
        heardMillis.put(attestation.statement().node(), runMillis);
    }

    /// Attestations are repeated, so one that is not lapses, whatever date its author's clock gave it.
    void tick(Duration passed) {
        runMillis += passed.toMillis();
        heardMillis.values().removeIf(heard -> runMillis - heard > READY_TICKS);
        latest.keySet().retainAll(heardMillis.keySet());
    }

    /// These members may have failed since they attested, so no quorum is to count on them.
    void doNotCountOn(List<String> members) {
        doubtful = members;
    }

    void clear() {
        latest.clear();
        readySince.clear();
    }

    /// The standbys that could take one of these members' seats now.
    List<String> readyStandbys(List<String> leaving, MembershipState state, Moment now) {
        Roster roster = state.roster();
        EpochAllowance allowance = state.epochAllowance(now);
        return roster.nodes().stream()
                .filter(node -> roster.isCandidate(node)
                        && leaving.stream().anyMatch(member -> allowance.allows(new Move(member, node.name())))
                        && validAttestationOf(node.name(), state, now).isPresent())
                .map(Node::name)
                .toList();
    }

    /// Takes the attestations at their word, since this is only shown.
    boolean areEnoughAsking(MembershipState state, Moment now) {
        Roster roster = state.roster();
        long asking = latest.values().stream()
                .map(Attestation.Signed::statement)
                .filter(said -> roster.isSeated(said.node()) && said.isCurrent(roster, now, READY_TICKS))
                .count();
        return asking >= 2L * roster.committee().faults();
    }

    /// The banks that lack only an epoch to fill the seat of a member that does not vote: its own, unless it is
    /// silent, and those of ready standbys. Each waits a second longer for each epoch of its debt, so the epochs
    /// that a liar ends in this way grow only with the root of the time.
    ///
    /// @param overdue for how long a swap should have come
    List<String> heldBack(List<Complaint> complaints, Duration overdue, MembershipState state, Moment now) {
        var failing = complaints.stream()
                .filter(complaint -> complaint.reason() != Complaint.Reason.SLOW)
                .toList();
        if (failing.isEmpty() || overdue.isNegative()) return List.of();
        Roster roster = state.roster();
        EpochAllowance allowance = state.epochAllowance(now);
        var heard = failing.stream()
                .filter(complaint -> complaint.reason() != Complaint.Reason.SILENT)
                .flatMap(complaint -> Stream.ofNullable(roster.node(complaint.member())))
                .filter(roster::mayHoldSeat);
        return Stream.concat(heard, roster.nodes().stream().filter(roster::isCandidate))
                .filter(node -> allowance.holdsBack(roster.bank(node.bank())))
                .filter(node -> roster.isSeated(node.name())
                        || validAttestationOf(node.name(), state, now).isPresent())
                .map(node -> roster.bank(node.bank()))
                .filter(bank -> allowance.debtOf(bank) <= overdue.toSeconds())
                .map(Bank::name)
                .distinct()
                .toList();
    }

    /// The moves that would spread the seats better, whether or not their standbys are ready.
    static List<Move> reliefs(MembershipState state, Moment now) {
        List<Move> moves = new Seating(state.roster()).reliefs();
        if (moves.isEmpty()) return moves;
        LostSeats lost = state.lostSeats(now);
        return moves.stream()
                .filter(move -> !lost.isOnProbation(move.joining()))
                .filter(move -> state.epochAllowance(now).allows(move))
                .toList();
    }

    /// For each member, the first move whose standby has been wanted and ready at every call for as long as a member
    /// may be silent. A seat that works is not given to a node that has only just come back, or limps.
    List<Move> steady(List<Move> wanted, Predicate<Move> isSound, MembershipState state, Moment now) {
        List<String> ready = wanted.stream()
                .map(Move::joining)
                .filter(standby -> validAttestationOf(standby, state, now).isPresent())
                .toList();
        readySince.keySet().retainAll(Set.copyOf(ready));
        ready.forEach(standby -> readySince.putIfAbsent(standby, now));
        long steadyTicks = state.roster().parameters().get(Parameter.SILENCE_MILLIS);
        var byMember = new LinkedHashMap<String, Move>();
        for (Move move : wanted) {
            Moment since = readySince.get(move.joining());
            if (since != null && state.standstills().ageTicks(since, now) >= steadyTicks && isSound.test(move))
                byMember.putIfAbsent(move.leaving(), move);
        }
        return List.copyOf(byMember.values());
    }

    /// The first of these moves that the rules would now allow.
    Optional<Act.OfSeats> plan(List<Move> moves, MembershipState state, Moment now) {
        return moves.stream()
                .filter(move -> keepsAQuorum(List.of(), move, state.roster()))
                .flatMap(move -> actFor(Move.together(List.of(move)), state, now).stream())
                .findFirst();
    }

    /// Replaces as many of these members as one act may, in this order.
    Optional<Act.OfSeats> replace(
            List<String> leaving,
            List<Complaint> complaints,
            List<String> standbys,
            Comparison comparison,
            MembershipState state,
            Moment now) {
        var choice = new SeatChoice(state, now);
        var moves = new ArrayList<Move>();
        Optional<Act.OfSeats> best = Optional.empty();
        for (String member : leaving) {
            if (moves.size() == mostAtOnce(state)) break;
            boolean votes = stillVotes(member, complaints, state.roster());
            boolean isSlow = complaints.contains(new Complaint(member, Complaint.Reason.SLOW))
                    && state.roster().mayHoldSeat(state.roster().requireNode(member));
            List<String> useful = standbys.stream()
                    .filter(standby -> !isSlow || comparison.beats(standby, member))
                    .filter(standby -> !votes || keepsAQuorum(moves, new Move(member, standby), state.roster()))
                    .toList();
            var seating = new Seating(
                    state.roster(),
                    Move.together(moves),
                    state.roster().committee().size());
            List<String> safe = useful.stream()
                    .filter(standby -> !votes || !seating.isExposedBy(new Move(member, standby)))
                    .toList();
            // One that may not stay goes to any standby rather than to none.
            Optional<Move> move =
                    choice.replacement(member, safe.isEmpty() && !isSlow ? useful : safe, moves, comparison::limps);
            if (move.isEmpty()) continue;
            moves.add(move.get());
            Optional<Act.OfSeats> act = actFor(Move.together(moves), state, now);
            if (act.isPresent()) best = act;
            else moves.removeLast();
        }
        return best;
    }

    /// Whether a member is to leave, though it votes and has not cheated.
    static boolean isAVoterToLeave(List<Complaint> complaints, Roster roster) {
        return roster.committee().members().stream().anyMatch(member -> stillVotes(member.name(), complaints, roster));
    }

    private static boolean stillVotes(String leaver, List<Complaint> complaints, Roster roster) {
        Node node = roster.requireNode(leaver);
        if (!roster.mayHoldSeat(node)) return !roster.bank(node.bank()).barred();
        return complaints.contains(new Complaint(leaver, Complaint.Reason.SLOW))
                || complaints.contains(new Complaint(leaver, Complaint.Reason.CROWDED));
    }

    /// The quorum may need a leaver's vote. Then its successor must be able to vote, and be in touch with the rest. A
    /// liar that denies this does no more than if it did not attest.
    private boolean keepsAQuorum(List<Move> beside, Move move, Roster roster) {

        Reseating seats =
                Move.together(Stream.concat(beside.stream(), Stream.of(move)).toList());
        List<String> able = seats.appliedTo(roster.committee()).stream()
                .filter(node -> latest.containsKey(node) && !doubtful.contains(node) && !roll.isUnfit(node))
                .toList();
        long inTouch = able.stream()
                .filter(node -> seats.joining().stream().noneMatch(newcomer -> roll.areApart(node, newcomer)))
                .count();
        return Math.max(able.stream().filter(roster::isSeated).count(), inTouch)
                >= roster.committee().quorum();
    }

    /// How many swaps one act could make if every standby were ready.
    static long mostAtOnce(MembershipState state) {
        Roster roster = state.roster();
        return roster.nodes().stream()
                .filter(roster::isCandidate)
                .map(Node::bank)
                .distinct()
                .limit(state.hasNewForms() ? SwapRules.mostAtOnce(roster.committee()) : 1)
                .count();
    }

    /// Nothing if the rules would refuse it now. Liars can pad their attestations, so the members' longest are left out
    /// until the act fits in a block.
    Optional<Act.OfSeats> actFor(Reseating seats, MembershipState state, Moment now) {
        List<Attestation.Signed> attestations = seats.appliedTo(state.roster().committee()).stream()
                .flatMap(node -> validAttestationOf(node, state, now).stream())
                .sorted(Comparator.comparing((Attestation.Signed signed) ->
                                state.roster().isSeated(signed.statement().node()))
                        .thenComparingInt(signed -> signed.encoded().length))
                .toList();
        return IntStream.iterate(attestations.size(), count -> count > 0, count -> count - 1)
                .mapToObj(count -> inOldestForm(seats, attestations.subList(0, count)))
                .filter(act -> act.toBytes().size() <= Limits.ACT_BYTES)
                .findFirst()
                .filter(act -> state.refusalOf(act.toBytes(), now).isEmpty());
    }

    private Optional<Attestation.Signed> validAttestationOf(String node, MembershipState state, Moment now) {
        return Optional.ofNullable(latest.get(node)).filter(signed -> {
            Moment later = state.standstills().seenFrom(signed.statement().executed(), now);
            return signed.statement().isCurrent(state.roster(), later, READY_TICKS)
                    && signed.holds(state.roster(), later, domain);
        });
    }

    private static Act.OfSeats inOldestForm(Reseating seats, List<Attestation.Signed> attestations) {
        return seats.keepsSize() && seats.joining().size() == 1
                ? new Act.Swap(seats.leaving().getFirst(), seats.joining().getFirst(), attestations)
                : new Act.Reseat(seats, attestations);
    }
}
