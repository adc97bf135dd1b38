package meridian.gateway.store;

import meridian.gateway.letter.Ticket;

/// How far the index of credits had read the feed when it answered.
///
/// @param height it has every credit up to this one, and none above
/// @param timeMs it has every credit of a block from before this ledger time. It is 0 before the first page
/// @param restarts the ceremonies that the ledger has had
/// @param hasCaughtUp whether it has once reached the end of the feed
public record Seen(long height, long timeMs, int restarts, boolean hasCaughtUp) {
    public static final Seen NOTHING = new Seen(0, 0, 0, false);

    public boolean hasLapsed(Ticket ticket) {
        return timeMs > ticket.deadlineMs();
    }
}
