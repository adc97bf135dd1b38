package meridian.protocol.roster;

import java.util.ArrayList;
import java.util.List;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Member;

/// Which members fail together, by the locations that the consortium has approved. Views are opened seat by seat,
/// so neighbours in one site would make its loss fail several views.
public record SeatOrder(Roster roster) {
    /// The same roster with neighbouring seats in different sites, unless one site has over half of them. The first
    /// seat stays. Each member that follows one of its own site, or closes the ring on one, moves to the last gap
    /// that suits it.
    public Roster acrossSites() {
        Committee committee = roster.committee();
        var order = new ArrayList<Member>();
        var moved = new ArrayList<Member>();
        for (Member member : committee.members())
            (!order.isEmpty() && shareASite(order.getLast(), member) ? moved : order).add(member);
        if (order.size() > 1 && shareASite(order.getLast(), order.getFirst())) moved.add(order.removeLast());
        for (Member member : moved) order.add(lastGapFor(member, order), member);
        return roster.with(List.of(), new Committee(committee.epoch(), committee.firstHeight(), order));
    }

    public boolean shareASite(Member one, Member other) {
        return locationOf(one).sharesASiteWith(locationOf(other));
    }

    private Location locationOf(Member member) {
        Node node = roster.node(member.name());
        return node == null ? Location.UNKNOWN : node.location();
    }

    private int lastGapFor(Member member, List<Member> ring) {
        for (int gap = ring.size(); gap > 0; gap--) {
            if (!shareASite(member, ring.get(gap - 1)) && !shareASite(member, ring.get(gap % ring.size()))) return gap;
        }
        return ring.size();
    }
}
