package meridian.testkit.invariant;

import static meridian.testkit.invariant.Promise.NO_NEEDLESS_SWAP;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import meridian.protocol.act.Change;
import meridian.protocol.act.Complaint;
import meridian.protocol.act.Enactment;
import meridian.protocol.roster.Roster;

/// Judges swaps for crowding by a count that shares no code with the replica's.
final class Swaps {
    private Swaps() {}

    /// Takes the roster before one block, and what that block did.
    static void check(Roster before, List<Enactment.Deed> deeds) {
        var locations = new HashMap<String, String>();
        before.nodes()
                .forEach(node -> locations.put(node.name(), node.location().name()));
        for (Enactment.Deed deed : deeds) {
            if (deed instanceof Enactment.Governed governed
                    && governed.proposal().change() instanceof Change.LocateNode(var node, var location))
                locations.put(node, location.name());
            if (deed instanceof Enactment.Swapped swap
                    && new Complaint(swap.leaving(), Complaint.Reason.CROWDED).equals(swap.complaint()))
                requireRelief(before, swap, locations);
        }
    }

    private static void requireRelief(Roster before, Enactment.Swapped swap, Map<String, String> locations) {
        List<String> seats = before.committee().members().stream()
                .map(member -> locations.getOrDefault(member.name(), ""))
                .toList();
        String from = locations.getOrDefault(swap.leaving(), "");
        String to = locations.getOrDefault(swap.joining(), "");
        var moved = new ArrayList<>(seats);
        moved.set(seats.indexOf(from), to);
        NO_NEEDLESS_SWAP.require(
                !from.isEmpty() && !to.isEmpty() && badness(moved) < badness(seats),
                () -> swap.describe() + ", but " + moved + " is no better spread than " + seats);
    }

    /// Fills the seats in order. One that finds its site full outweighs all that find their machines taken.
    private static int badness(List<String> seats) {
        List<String> sites =
                seats.stream().map(seat -> seat.replaceFirst("/.*", "")).toList();
        int badness = 0;
        for (int i = 0; i < seats.size(); i++) {
            if (Collections.frequency(sites.subList(0, i), sites.get(i)) >= seats.size() / 3) badness += seats.size();
            if (seats.get(i).contains("/") && seats.indexOf(seats.get(i)) < i) badness++;
        }
        return badness;
    }
}
