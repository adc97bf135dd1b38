package meridian.replica.liveness;

import meridian.replica.timing.Span;
import meridian.replica.timing.Timing;
import org.jspecify.annotations.Nullable;

/// A planned stop. The member asks to be skipped and passes on any turn, but votes until no turn can reach it.
public final class Leaving {
    private final Timing timing;
    private boolean hasBegun;
    private boolean hasOutlastedAView;
    private @Nullable Long freeNanos;

    public Leaving(Timing timing) {
        this.timing = timing;
    }

    public void begin() {
        hasBegun = true;
    }

    public boolean hasBegun() {
        return hasBegun;
    }

    public void viewEnded() {
        hasOutlastedAView = hasBegun;
    }

    /// A stop ends one view at most. Members that still do not vote in the next would not in any other.
    public boolean mayEndAView() {
        return hasBegun && !hasOutlastedAView;
    }

    /// Whether the others will not miss it. The leader may learn that a quorum skips it a heartbeat later than it does,
    /// and have named it just before.
    ///
    /// @param isFree whether a quorum skips it, and its last block is final
    public boolean isOver(boolean isFree, long roundTripNanos, long nowNanos) {
        if (!isFree) freeNanos = null;
        else if (freeNanos == null) freeNanos = nowNanos;
        return freeNanos != null && nowNanos - freeNanos >= timing.nanos(Span.HEARTBEAT_INTERVAL) + roundTripNanos;
    }
}
