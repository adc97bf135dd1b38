package meridian.gateway.store;

import meridian.gateway.letter.Ticket;
import meridian.protocol.proof.RulesStamp;
import org.jspecify.annotations.Nullable;

/// How far the index of credits had read the feed when it answered.
///
/// @param height it has every credit from its floor up to this one, and none above
/// @param timeMs it has every credit of a block from before this ledger time. It is 0 before the first page
/// @param restarts the ceremonies that the ledger has had
/// @param hasCaughtUp whether it has once reached the end of the feed
/// @param stamp the rules and the branch at that height. Null before version 5, and before the first page
public record Seen(
        long height,
        long timeMs,
        int restarts,
        boolean hasCaughtUp,
        @Nullable RulesStamp stamp,
        CreditFloor floor) {
    public static final Seen NOTHING = new Seen(0, 0, 0, false);

    public Seen(long height, long timeMs, int restarts, boolean hasCaughtUp) {
        this(height, timeMs, restarts, hasCaughtUp, null, CreditFloor.NONE);
    }

    public boolean hasLapsed(Ticket ticket) {
        return timeMs > ticket.deadlineMs();
    }
}
