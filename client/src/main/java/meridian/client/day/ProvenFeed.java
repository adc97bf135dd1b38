package meridian.client.day;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import meridian.client.Feed;
import meridian.client.core.Gateway;
import meridian.protocol.proof.FeedEntry;
import meridian.protocol.proof.Handover;
import org.jspecify.annotations.Nullable;

/// Reads stretches of a bank's feed, and blocks meanwhile. They [raise no floor][Gateway#withNoCaller].
///
/// @param patience for each page
record ProvenFeed(Gateway gateway, Duration patience) {
    /// Shows `wanted` each entry between two certified heights until it says yes.
    @Nullable
    FeedEntry find(long fromHeight, long toHeight, Predicate<FeedEntry> wanted) {
        for (Pages pages = pages(fromHeight, toHeight); pages.hasNext(); ) {
            for (FeedEntry entry : pages.next().entries()) {
                if (entry.height() <= toHeight && wanted.test(entry)) return entry;
            }
        }
        return null;
    }

    /// The last page may reach beyond `toHeight`.
    Pages pages(long fromHeight, long toHeight) {
        return new Pages(this, fromHeight, toHeight);
    }

    /// The number of restarts so far. Each may have abandoned heights that were read before it.
    int lineage() {
        return (int) await(gateway.epochs(patience)).handoversFrom(0).stream()
                .filter(Handover.Restarted.class::isInstance)
                .count();
    }

    static <T> T await(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    /// Fetches the next page while its caller works on this one.
    static final class Pages {
        private final ProvenFeed feed;
        private final long toHeight;
        private @Nullable CompletableFuture<Feed> next;

        private Pages(ProvenFeed feed, long fromHeight, long toHeight) {
            this.feed = feed;
            this.toHeight = toHeight;
            askFrom(fromHeight);
        }

        boolean hasNext() {
            return next != null;
        }

        Feed next() {
            Feed page = await(requireNonNull(next));
            askFrom(page.throughHeight() + 1);
            return page;
        }

        private void askFrom(long height) {
            next = height > toHeight
                    ? null
                    : feed.gateway.withOwnFloor().withNoCaller().feed(height, 0, Feed.PRESENT, toHeight, feed.patience);
        }
    }
}
