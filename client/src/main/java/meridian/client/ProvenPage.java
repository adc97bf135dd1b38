package meridian.client;

import java.util.List;
import meridian.protocol.proof.Anchor;
import meridian.protocol.proof.FeedEntry;
import meridian.protocol.proof.FeedPage;
import meridian.protocol.proof.PackedEntries;

/// A page of the feed with what proves it. It may begin below `fromHeight`.
public record ProvenPage(long fromHeight, FeedPage page, Anchor anchor) {
    /// Those from this index of its first height on.
    public List<FeedEntry> entries(int fromIndex) {
        return entriesOf(page, fromHeight, fromIndex);
    }

    /// The same of a page that is proven by other means.
    public static List<FeedEntry> entriesOf(FeedPage page, long fromHeight, int fromIndex) {
        return new PackedEntries(page.sections(), fromHeight, fromIndex);
    }

    public long throughHeight() {
        return anchor.commit().height();
    }

    /// Every block from before this ledger time is at [#throughHeight] or below.
    public long timeMs() {
        return anchor.commit().timeMillis();
    }

    /// Whether the node that gave it knew no later entry.
    public boolean reachesTheEnd() {
        return page.end() instanceof FeedPage.InState;
    }
}
