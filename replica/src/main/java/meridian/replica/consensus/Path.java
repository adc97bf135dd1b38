package meridian.replica.consensus;

import java.util.List;
import meridian.protocol.crypto.Hash;
import meridian.protocol.wire.Bytes;
import meridian.replica.pool.Heads;
import org.jspecify.annotations.Nullable;

/// The way from just above the last executed block towards some target.
///
/// @param links as far as they are whole and valid
/// @param complete whether they reach the target
/// @param lacking the blocks beyond them whose batches are worth fetching
/// @param gap the header that is missing, if the way is not known
public record Path(
        Executed root,
        List<Link> links,
        boolean complete,
        List<Link> lacking,
        @Nullable Gap gap) {
    private static final int MAX_DOUBTFUL_BYTES = 1 << 20;

    /// A missing header, and whether a quorum or an opening vouches for it or for a descendant.
    public record Gap(Hash block, long height, boolean vouched) {}

    static Path unknown(Executed root, @Nullable Gap gap) {
        return new Path(root, List.of(), false, List.of(), gap);
    }

    public long height() {
        return root.height() + links.size();
    }

    public Hash block() {
        return links.isEmpty() ? root.block() : links.getLast().hash();
    }

    public long timeMillis() {
        return links.isEmpty() ? root.timeMillis() : links.getLast().header.timeMillis();
    }

    public List<Bytes> acts() {
        return links.stream().flatMap(link -> link.header.acts().stream()).toList();
    }

    /// The heads that execution will reach at the end of the links.
    public Heads heads() {
        Heads heads = root.heads();
        for (Link link : links) {
            if (link.heads == null) {
                link.doubtfulBytes = link.header.actBytes();
                link.heads =
                        heads.after(link.whole(), root.keyInForce(), batch -> link.doubtfulBytes += batch.sizeBytes());
            }
            heads = link.heads;
        }
        return heads;
    }

    /// Only execution can judge padding, and it follows the votes. So above this height a voter backs only empty blocks
    /// until it has executed more, and a leader proposes no others.
    public long lastHeightWithRoom() {
        var _ = heads();
        long doubtfulBytes = 0;
        for (Link link : links) {
            doubtfulBytes += link.doubtfulBytes;
            if (doubtfulBytes > MAX_DOUBTFUL_BYTES) return link.height();
        }
        return Long.MAX_VALUE;
    }
}
