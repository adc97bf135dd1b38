package meridian.replica.catchup;

import org.jspecify.annotations.Nullable;

/// What a state transfer costs this node, as the work that it could have replayed in that time.
///
/// No constant can say that for a starved node or a slow link. If a transfer takes longer than the peers take to offer
/// a newer state, each would make the next look worthwhile. So after a transfer, replay gets as long as that took, and
/// what it gains is the price of the next.
final class TransferPrice {
    private record Fetched(long height, long work, long tookNanos, long endedNanos) {}

    private record Trial(long fromWork, long untilNanos) {}

    private @Nullable Fetched fetched;
    private @Nullable Trial trial;
    private long work;

    void fetched(long height, long stateWork, long tookNanos, long nowNanos) {
        fetched = new Fetched(height, stateWork, tookNanos, nowNanos);
        trial = null;
    }

    /// Call now and then while the node has a state.
    void look(long executedHeight, long executedWork, long nowNanos) {
        if (fetched != null && executedHeight < fetched.height()) {
            // The old state is still replaying, so this time is no cost of the transfer.
            fetched = new Fetched(fetched.height(), fetched.work(), fetched.tookNanos(), nowNanos);
        } else if (fetched != null) {
            trial = new Trial(fetched.work(), nowNanos + fetched.tookNanos() + (nowNanos - fetched.endedNanos()));
            fetched = null;
        } else if (trial != null && nowNanos - trial.untilNanos() >= 0) {
            work = executedWork - trial.fromWork();
            trial = null;
        }
    }

    /// The node has caught up. What it measured may not hold for the next time that it is behind.
    void forget() {
        fetched = null;
        trial = null;
        work = 0;
    }

    /// Whether the last state has yet to be loaded, or replay has yet to have its turn.
    boolean isBeingMeasured() {
        return fetched != null || trial != null;
    }

    /// Zero until it has been measured.
    long work() {
        return work;
    }
}
