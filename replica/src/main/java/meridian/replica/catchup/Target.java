package meridian.replica.catchup;

import java.time.Duration;
import meridian.protocol.vote.Commit;
import meridian.replica.follower.FollowerStatus;
import meridian.replica.timing.Span;
import meridian.replica.timing.Timing;

/// The highest commit that this node has seen a valid certificate for. No peer's word can raise it.
///
/// @param overdueHeight one that has been known to be certified for at least [#FAR]
record Target(long epoch, long height, long timeMillis, long overdueHeight) {
    static final Target NONE = new Target(0, 0, 0, 0);

    static final Duration FAR = Duration.ofSeconds(2);

    Target raisedTo(Commit certified) {
        if (!isBelow(certified)) return this;
        long overdue = Math.min(overdueHeight, certified.height());
        return new Target(certified.epoch(), certified.height(), certified.timeMillis(), overdue);
    }

    /// @param earlier what the target was at least [#FAR] ago
    Target after(Target earlier) {
        return new Target(epoch, height, timeMillis, Math.min(height, earlier.height));
    }

    /// After a restart, a later epoch may have a lower height.
    boolean isBelow(Commit commit) {
        return commit.epoch() == epoch ? commit.height() > height : commit.epoch() > epoch;
    }

    boolean isFarAheadOf(Commit commit) {
        return isFarAheadOf(commit.height(), commit.timeMillis());
    }

    boolean isFarAheadOf(FollowerStatus status) {
        return isFarAheadOf(status.certifiedHeight(), status.certifiedTimeMillis());
    }

    /// How long so many blocks took. Wrong clocks can hold ledger time still, and each then counts for the usual
    /// interval.
    static long millisFor(long blocks, long ledgerMillis) {
        return ledgerMillis == 0 ? blocks * Timing.DEFAULT.millis(Span.BLOCK_INTERVAL) : ledgerMillis;
    }

    private boolean isFarAheadOf(long otherHeight, long otherMillis) {
        if (otherMillis == timeMillis && otherHeight < overdueHeight) return true;
        return height > otherHeight && millisFor(height - otherHeight, timeMillis - otherMillis) > FAR.toMillis();
    }
}
