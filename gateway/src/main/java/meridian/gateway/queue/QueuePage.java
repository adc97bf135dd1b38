package meridian.gateway.queue;

import java.util.List;
import meridian.gateway.iso.Message;
import org.jspecify.annotations.Nullable;

/// Some of the payments that wait, by payee and then by when they are due.
///
/// @param isWhole whether this gateway has all that its twins and the backup store had when it started
/// @param next where the next page begins, or null at the end
public record QueuePage(
        QueueSize size,
        boolean isWhole,
        List<Item> items,
        @Nullable String next) {

    /// One payment.
    ///
    /// @param message null if damage has taken it
    /// @param reason what it waits for
    public record Item(QueueTerms terms, @Nullable Message message, String reason) {}
}
