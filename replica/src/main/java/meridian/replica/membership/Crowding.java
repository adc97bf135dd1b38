package meridian.replica.membership;

import java.util.Comparator;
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
        return new Seating(roster).crowding();
    }

    @Override
    public int compareTo(Crowding other) {
        return ORDER.compare(this, other);
    }
}
