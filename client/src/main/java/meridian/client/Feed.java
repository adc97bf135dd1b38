package meridian.client;

import java.util.List;
import meridian.protocol.proof.FeedEntry;
import meridian.protocol.proof.RulesStamp;
import org.jspecify.annotations.Nullable;

/// A stretch of a bank's debits and credits, proven to have nothing left out.
///
/// @param throughHeight the entries are complete up to and including this height; ask next from the one after
/// @param asOf the highest certified height that the gateway knew. More may follow at once if it is above
/// `throughHeight`
/// @param restarts how many restart ceremonies the ledger has had. It is part of the position, so pass it on
/// @param stamp the version of the rules and the branch at `throughHeight`, by the same proof. Null before version 5
public record Feed(
        List<FeedEntry> entries,
        long throughHeight,
        long asOf,
        int restarts,
        @Nullable RulesStamp stamp) {
    /// In place of a count of restarts, for a reader that keeps no position from earlier pages.
    public static final int PRESENT = -1;

    public Feed(List<FeedEntry> entries, long throughHeight, long asOf, int restarts) {
        this(entries, throughHeight, asOf, restarts, null);
    }

    public Feed(List<FeedEntry> entries, long throughHeight, long asOf) {
        this(entries, throughHeight, asOf, 0);
    }
}
