package meridian.gateway.store;

import meridian.gateway.letter.Ticket;
/// How far the store has read the bank's feed.
///
/// @param height through which it has every credit
/// @param timeMs it has every credit of a block from before this ledger time
/// @param hasCaughtUp whether it has once reached the end of the feed

public record Seen(long height, long timeMs, int restarts, boolean hasCaughtUp) {
    public static final Seen NOTHING = new Seen(0, 0, 0, false);

    public boolean hasLapsed(Ticket ticket) {
        return timeMs > ticket.deadlineMs();
    }
}
