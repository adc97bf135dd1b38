package meridian.replica.catchup;

import java.time.Duration;
import meridian.protocol.vote.Commit;
import meridian.replica.follower.FollowerStatus;

/// The highest commit that this node has seen a valid certificate for. No peer's word can raise it.
record Target(long epoch, long height, long timeMillis) {
    static final Target NONE = new Target(0, 0, 0);

    private static final long FAR_MILLIS = Duration.ofSeconds(2).toMillis();

    Target raisedTo(Commit certified) {
        return isBelow(certified) ? new Target(certified.epoch(), certified.height(), certified.timeMillis()) : this;
    }

    /// After a restart, a later epoch may have a lower height.
    boolean isBelow(Commit commit) {
        return commit.epoch() == epoch ? commit.height() > height : commit.epoch() > epoch;
    }

    boolean isFarAheadOf(Commit commit) {
        return height > commit.height() && timeMillis - commit.timeMillis() > FAR_MILLIS;
    }

    boolean isFarAheadOf(FollowerStatus status) {
        return height > status.certifiedHeight() && timeMillis - status.certifiedTimeMillis() > FAR_MILLIS;
    }
}
