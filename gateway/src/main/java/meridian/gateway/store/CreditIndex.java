package meridian.gateway.store;

import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import meridian.gateway.iso.Gist;
import meridian.gateway.letter.Ticket;
import org.jspecify.annotations.Nullable;
/// What a bank's feed and receipts have proven of the ids that were paid or offered to it. Any thread may call it.
/// Requests are applied in the order of the calls. Every callback runs on the store's thread, in one order with the
/// pages, and none does once the index has failed.

public interface CreditIndex {
    interface Follower {
        /// Once, before any page.
        void begins(long fromHeight, Spool.@Nullable Mark mark);

        /// After it is written, and also if it has no credits.
        void page(CreditPage page);

        /// Of one that did not seem to be accepted when it was read.
        void creditedAfterAll(Fate credit);
    }

    /// Nothing is read before this.
    void follow(Follower follower);

    /// Answers by position, also while it has not caught up.
    void fatesOf(List<UUID> ids, BiConsumer<List<List<Fate>>, Seen> then);

    /// Keeps what receipts have shown, which the feed does not.
    void remember(List<Fate> unpaid);

    void keepGists(Map<Ticket.Ref, Gist> gists);

    /// The accepted credits of one page that has been read before, or null if that must be tried later.
    void acceptedFrom(long height, Consumer<@Nullable CreditPage> then);

    /// Completes with whether it is on disk.
    CompletableFuture<Boolean> putMark(Spool.Mark mark);
}
