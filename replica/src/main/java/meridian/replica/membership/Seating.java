package meridian.replica.membership;

import static java.util.function.Function.identity;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import meridian.protocol.act.Reseating;
import meridian.protocol.committee.Committee;
import meridian.protocol.roster.Location;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Roster;

/// Where one committee's seats are. They are counted once, since a large roster has many moves to judge.
final class Seating {
    private record Places(long allowed, Map<String, Long> seats) {
        Places(long allowed, Stream<String> places) {
            this(allowed, places.collect(groupingBy(identity(), counting())));
        }

        long excess() {
            return seats.values().stream()
                    .mapToLong(held -> Math.max(0, held - allowed))
                    .sum();
        }

        int changeInExcess(String from, String to) {
            if (from.equals(to)) return 0;
            return (seats.getOrDefault(to, 0L) >= allowed ? 1 : 0) - (seats.getOrDefault(from, 0L) > allowed ? 1 : 0);
        }

        boolean oneMoreIsCrowdedBy(String from, String to) {
            return !from.equals(to)
                    && seats.getOrDefault(to, 0L) == allowed
                    && seats.getOrDefault(from, 0L) != allowed + 1;
        }
    }

    private final Roster roster;
    private final List<Node> members;
    private final Places sites;
    private final Places machines;
    private final Crowding crowding;

    Seating(Roster roster) {
        this(roster, Move.together(List.of()), roster.committee().size());
    }

    /// After part of a change that ends with a committee of this size.
    Seating(Roster roster, Reseating soFar, int size) {
        this.roster = roster;
        members = soFar.appliedTo(roster.committee()).stream()
                .map(roster::requireNode)
                .toList();
        List<Location> seats = members.stream().map(Node::location).toList();
        sites = new Places(Committee.faultsOf(size), seats.stream().map(Location::site));
        machines = new Places(1, seats.stream().filter(Location::namesMachine).map(Location::name));
        crowding = new Crowding(sites.excess(), machines.excess());
    }

    Crowding crowding() {
        return crowding;
    }

    Crowding after(Move move) {
        Location from = locationOf(move.leaving());
        Location to = locationOf(move.joining());
        return new Crowding(
                crowding.inSites() + sites.changeInExcess(from.site(), to.site()),
                crowding.onMachines() + machines.changeInExcess(from.name(), to.name()));
    }

    /// Whether there would be one more site whose loss stops the ledger. Only honest members go by this, so it is no
    /// rule of the ledger.
    boolean isExposedBy(Move move) {
        return sites.oneMoreIsCrowdedBy(
                locationOf(move.leaving()).site(), locationOf(move.joining()).site());
    }

    /// Puts first the nodes whose site has the fewest seats, and among those the ones whose machine has.
    Comparator<String> roomiestFirst() {
        return Comparator.comparingLong((String node) ->
                        sites.seats().getOrDefault(locationOf(node).site(), 0L))
                .thenComparingLong(
                        node -> machines.seats().getOrDefault(locationOf(node).name(), 0L));
    }

    /// A node with no location may be anywhere, so no move from or to one is known to help.
    boolean isEasedBy(Move move) {
        return locationOf(move.leaving()).isKnown()
                && locationOf(move.joining()).isKnown()
                && after(move).compareTo(crowding) < 0;
    }

    /// One move for each standby that could ease the crowding, the best first.
    List<Move> reliefs() {
        if (crowding.equals(new Crowding(0, 0))) return List.of();
        return roster.nodes().stream()
                .filter(node -> node.location().isKnown() && roster.isCandidate(node))
                .flatMap(standby -> bestReliefBy(standby).stream())
                .sorted(Comparator.comparing(this::after))
                .toList();
    }

    /// Among equals the last seat goes. That is the newest, and the leader's is the first when an epoch begins.
    private Optional<Move> bestReliefBy(Node standby) {
        return members.reversed().stream()
                .map(member -> new Move(member.name(), standby.name()))
                .filter(move -> isEasedBy(move) && !isExposedBy(move))
                .min(Comparator.comparing(this::after));
    }

    private Location locationOf(String node) {
        return roster.requireNode(node).location();
    }
}
