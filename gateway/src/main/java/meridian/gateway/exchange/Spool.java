package meridian.gateway.exchange;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// Keeps the messages that need no verdict through a restart, at both gateways, until a bank's system has taken them.
/// The ledger has at most their hashes, so nothing else could bring them back.
public interface Spool {
    /// It outlasts a long weekend.
    Duration LIFE = Duration.ofDays(7);

    /// Whether a message goes to the other bank or comes from it.
    enum Side {
        /// It moves nothing.
        TO,
        /// It tells of a transfer.
        PAID,
        FROM
    }

    /// One message, less its bytes.
    record Item(Side side, int bank, Ticket.Ref ref, long madeMs, int bytes) {
        boolean hasExpired(long nowMs) {
            return nowMs - madeMs > LIFE.toMillis();
        }
    }

    /// The oldest comes first.
    List<Item> items(Side side);

    /// Completes on any thread, with whether it would now survive a power cut.
    CompletableFuture<Boolean> put(Item item, byte[] letter);

    /// Null if it cannot be read just now.
    byte @Nullable [] read(Item item);

    /// It follows any [#put] of that item. A crash may undo it.
    void remove(Item item);
}
