package meridian.replica.follower;

import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import org.jspecify.annotations.Nullable;

/// This node's own execution contradicts a certificate. Either its memory or build is faulty, or a quorum has lied.
///
/// @param certificate of this height or of a later one whose history holds it; missing if none is at hand
/// @param own missing if the node found only that the state after several blocks is wrong
/// @param forkEpoch if the certificate is of another branch, the epoch in which this node's own went on. Otherwise 0
public record Divergence(
        long height,
        @Nullable Certificate<Commit> certificate,
        @Nullable Commit own,
        long forkEpoch) {
    public Divergence(long height, @Nullable Certificate<Commit> certificate, @Nullable Commit own) {
        this(height, certificate, own, 0);
    }

    public String describe() {
        return "this node's own result differs from the certified one at or before height " + height;
    }
}
