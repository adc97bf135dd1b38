package meridian.replica.liveness;

import java.util.function.IntPredicate;
import meridian.protocol.committee.Committee;
import meridian.protocol.roster.Roster;
import meridian.protocol.roster.SeatOrder;

/// The members that should take no turn in a view, because what ends it would end the next one too.
/// `model/sites.py` checks this.
public final class Understudies {
    private Understudies() {}

    /// A bit for each seat in the next opener's site, and for the first opener that this member hears. A site whose
    /// loss would leave no quorum anyway does not rest.
    ///
    /// Everybody seconds a member's request to be skipped, and a liar can choose who hears it. So no member asks
    /// for itself because of whom it hears.
    public static long of(Committee committee, Roster roster, long view, int self, IntPredicate isGone) {
        int opener = committee.leaderSeat(view + 1);
        long seats = neighboursOf(opener, committee, roster);
        long lost = 1L << opener;
        for (int seat = 0; seat < committee.size(); seat++) {
            if (seat != self && isGone.test(seat)) lost |= 1L << seat;
        }
        if (Long.bitCount(seats | lost) > committee.faults()) seats = 0;
        int heard = opener;
        while (heard != self && isGone.test(heard)) heard = (heard + 1) % committee.size();
        return heard == opener || heard == self ? seats : seats | 1L << heard;
    }

    /// A bit for each other seat in this one's site.
    public static long neighboursOf(int member, Committee committee, Roster roster) {
        var sites = new SeatOrder(roster);
        long seats = 0;
        for (int seat = 0; seat < committee.size(); seat++) {
            if (seat != member && sites.shareASite(committee.member(member), committee.member(seat)))
                seats |= 1L << seat;
        }
        return seats;
    }
}
