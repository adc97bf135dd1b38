package meridian.replica.follower;

import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Commit;
import org.jspecify.annotations.Nullable;

/// Where the pipeline stood a moment ago.
///
/// @param certified the highest commit that was both computed here and certified; missing until a state is loaded
/// @param operationCount all operations up to `executedHeight`
/// @param work the [Work] up to `executedHeight`
/// @param roster as of `executedHeight`
/// @param isAtPeak whether the ledger was at a [Peak] at `executedHeight`
public record FollowerStatus(
        Phase phase,
        long executedHeight,
        @Nullable Commit certified,
        long operationCount,
        long work,
        Roster roster,
        boolean isAtPeak,
        @Nullable Divergence divergence) {
    public enum Phase {
        /// Loading a snapshot and replaying the blocks after it.
        LOADING,
        /// Has neither a snapshot nor the opening balances, and waits for a state transfer.
        STATELESS,
        FOLLOWING,
        DIVERGED
    }

    static FollowerStatus without(Phase phase, Roster roster) {
        return new FollowerStatus(phase, 0, null, 0, 0, roster, false, null);
    }

    public boolean isFollowing() {
        return phase == Phase.FOLLOWING;
    }

    public long certifiedHeight() {
        return certified == null ? 0 : certified.height();
    }

    public long certifiedTimeMillis() {
        return certified == null ? 0 : certified.timeMillis();
    }
}
