package meridian.replica.storage;

import java.util.List;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import org.jspecify.annotations.Nullable;

/// The blocks that a node held a moment ago, in its log or sealed, for other loops to read.
///
/// @param ranges every unbroken run of heights, in order
/// @param newest the highest certificate among those blocks
/// @param durableHeight the highest height that is synced together with its certificate
/// @param damageCount how often damage was found since the start
public record Holdings(
        List<HeightRange> ranges,
        @Nullable Certificate<Commit> newest,
        long durableHeight,
        long sizeBytes,
        long damageCount) {
    static final Holdings NONE = new Holdings(List.of(), null, 0, 0, 0);

    /// The height up to which every block since the genesis is held and synced.
    public long completeHeight() {
        if (ranges.isEmpty() || ranges.getFirst().first() > 1) return 0;
        return Math.min(ranges.getFirst().last(), durableHeight);
    }
}
