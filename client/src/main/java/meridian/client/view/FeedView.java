package meridian.client.view;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import meridian.client.table.TableChanges;
import meridian.client.table.Tables;
import meridian.protocol.proof.FeedEntry;
import meridian.protocol.proof.RulesStamp;
import org.jspecify.annotations.Nullable;

/// Something that follows from a bank's feed, and is kept in its store. The [FeedReader] calls it on its loop.
public interface FeedView {
    /// A proven stretch of the feed, with nothing left out from `fromHeight` on.
    ///
    /// @param timeMs every block from before this ledger time is at `throughHeight` or below
    /// @param reachesTheEnd whether the node that gave it knew no later entry
    /// @param stamp the rules and the branch at `throughHeight`, by the same proof. Null before version 5
    record Stretch(
            List<FeedEntry> entries,
            long fromHeight,
            long throughHeight,
            long timeMs,
            boolean reachesTheEnd,
            @Nullable RulesStamp stamp) {
        Stretch from(long height) {
            if (height <= fromHeight) return this;
            List<FeedEntry> rest =
                    entries.stream().filter(entry -> entry.height() >= height).toList();
            return new Stretch(rest, height, throughHeight, timeMs, reachesTheEnd, stamp);
        }
    }

    @FunctionalInterface
    interface Taker {
        /// Adds the view's rows, and gives what is to be done once they are written.
        Runnable addTo(TableChanges changes);
    }

    /// The key of its position.
    String name();

    /// Between two questions at the end of the feed.
    Duration pace();

    /// Whether callers may hear of its entries with no read of their own, so that those must raise their floor.
    default boolean tellsCallers() {
        return false;
    }

    /// A restart ceremony may have replaced all from this height on. Says whether it keeps its position below that.
    boolean rewind(Tables tables, long height);

    /// It may first ask the ledger more. If that fails, the page is read again.
    CompletableFuture<Taker> prepare(Stretch page);

    /// Its seat is gone, because the store or this view has failed, or by a restart ceremony. It may join again.
    void unseated(RuntimeException cause);
}
