package meridian.client.day;

import java.io.IOException;
import java.nio.file.Path;
import java.util.TreeMap;
import java.util.function.Consumer;
import meridian.client.LedgerFacts;
import meridian.protocol.proof.FeedEntry;
import org.jspecify.annotations.Nullable;

/// Finds where days ended in the feed. It searches from the nearest day that it knows, earlier or later, so a recent
/// day costs no more on an old ledger than on a new one.
final class DayBounds {
    /// In heights. Each further step back is twice as long, up to the longest.
    private static final long FIRST_STEP = 256;

    private static final long LONGEST_STEP = 1 << 16;

    private final ProvenFeed feed;
    private final DayEnds hints;

    DayBounds(ProvenFeed feed, Path folder) {
        this.feed = feed;
        this.hints = new DayEnds(folder.resolve("day-ends.1"));
    }

    /// The first height of a day that has begun. For the day on which the bank joined, and any before, it is 1.
    long startOf(long day, LedgerFacts now) throws IOException {
        long wanted = day - 1;
        long below = wanted;
        while (below > 0 && !isKnown(below, now)) below--;
        long lowest = below == 0 ? 1 : hints.heightOf(below) + 1;
        if (below == wanted) return lowest;
        long above = day;
        while (above < now.day() && !isKnown(above, now)) above++;
        long highest = above == now.day() ? now.height() : hints.heightOf(above);
        return 1
                + (above - wanted <= wanted - below
                        ? endBack(wanted, lowest, highest)
                        : endOn(wanted, lowest, highest));
    }

    /// Passes on the debits and credits from a height up to the next end of a day, and returns that.
    @Nullable
    FeedEntry nextEnd(long fromHeight, long toHeight, Consumer<FeedEntry> postings) throws IOException {
        FeedEntry end = feed.find(fromHeight, toHeight, entry -> {
            if (entry.event().movesMoney()) postings.accept(entry);
            return endsDay(entry);
        });
        if (end != null) remember(end.amount(), end.height());
        return end;
    }

    void remember(long day, long lastHeight) {
        hints.remember(day, lastHeight);
    }

    private long endOn(long day, long lowest, long highest) throws IOException {
        for (long from = lowest; ; ) {
            FeedEntry end = nextEnd(from, highest, _ -> {});
            if (end == null || end.amount() > day) return 0;
            if (end.amount() == day) return end.height();
            from = end.height() + 1;
        }
    }

    private long endBack(long day, long lowest, long highest) throws IOException {
        for (long to = highest, step = FIRST_STEP; to >= lowest; to -= step, step = Math.min(2 * step, LONGEST_STEP)) {
            var ends = new TreeMap<Long, Long>();
            var _ = feed.find(Math.max(lowest, to - step + 1), to, entry -> {
                if (endsDay(entry)) ends.put(entry.amount(), entry.height());
                return false;
            });
            for (var end : ends.entrySet()) remember(end.getKey(), end.getValue());
            Long height = ends.get(day);
            if (height != null) return height;
        }
        return 0;
    }

    private boolean isKnown(long day, LedgerFacts now) throws IOException {
        long height = hints.heightOf(day);
        if (height < 1 || height > now.height()) return false;
        return feed.find(height, height, entry -> endsDay(entry) && entry.amount() == day) != null;
    }

    static boolean endsDay(FeedEntry entry) {
        return entry.event() == FeedEntry.Event.DAY_CLOSED;
    }
}
