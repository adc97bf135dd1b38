package meridian.replica.membership;

import static java.util.function.Function.identity;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import meridian.protocol.roster.Location;
import meridian.protocol.roster.Roster;

/// How many seats are too many for where they are. Sites weigh more, since losing one that holds more than f seats
/// stops the ledger. Seats that share a machine fail together, and are slow to come back together.
///
/// @param inSites the seats beyond f in each site
/// @param onMachines the seats beyond one on each machine
public record Crowding(long inSites, long onMachines) implements Comparable<Crowding> {
    private static final Comparator<Crowding> ORDER =
            Comparator.comparingLong(Crowding::inSites).thenComparingLong(Crowding::onMachines);

    public static Crowding of(Roster roster) {
        return of(roster, name -> name);
    }

    static Crowding after(Move move, Roster roster) {
        return of(roster, name -> name.equals(move.leaving()) ? move.joining() : name);
    }

    static boolean isEasedBy(Move move, Roster roster) {
        return after(move, roster).compareTo(of(roster)) < 0;
    }

    /// The moves that would ease it, the best first. Among equals the last seat goes, since the leader's is the first
    /// when an epoch begins.
    static List<Move> movesThatEase(Roster roster) {
        return roster.nodes().stream()
                .filter(node -> node.location().isKnown() && roster.isCandidate(node))
                .flatMap(standby -> roster.committee().members().reversed().stream()
                        .map(member -> new Move(member.name(), standby.name())))
                .filter(move -> isEasedBy(move, roster))
                .sorted(Comparator.comparing(move -> after(move, roster)))
                .toList();
    }

    @Override
    public int compareTo(Crowding other) {
        return ORDER.compare(this, other);
    }

    private static Crowding of(Roster roster, UnaryOperator<String> holder) {
        List<Location> seats = roster.committee().members().stream()
                .map(member -> roster.requireNode(holder.apply(member.name())).location())
                .toList();
        return new Crowding(
                beyond(roster.committee().faults(), seats.stream().map(Location::site)),
                beyond(1, seats.stream().filter(Location::namesMachine).map(Location::name)));
    }

    private static long beyond(int allowed, Stream<String> places) {
        return places.collect(groupingBy(identity(), counting())).values().stream()
                .mapToLong(seats -> Math.max(0, seats - allowed))
                .sum();
    }
}
