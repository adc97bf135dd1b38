package meridian.replica.membership;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/// How late one member has been in the last two seconds, beyond what its distance explains.
///
/// Most of that shows in its heartbeats, which no liar can hold up. They come unevenly if it lacks CPU or its link
/// loses packets, and they say what its syncs take. Only a member that cannot execute or fetch the blocks in time may
/// beat evenly, so the lag of its results counts too.
final class Gait {
    private static final Duration WINDOW = Duration.ofSeconds(2);

    /// A longer gap counts as this, and in the member's [Outages].
    private static final long LONGEST_GAP_NANOS = WINDOW.toNanos();

    /// The syncs that a member states include the wait in its queues, which echoes a stall for twice its length.
    /// After one this long they are left out meanwhile, so that it counts once.
    private static final long LONG_STALL_NANOS = Duration.ofMillis(200).toNanos();

    /// A smaller difference is not worth an epoch.
    private static final long NOTICEABLE_NANOS = Duration.ofMillis(20).toNanos();

    /// Banks wait for a member's bad moments, so those count. A lying leader can give its results bad moments, so of
    /// those only a steady lag does.
    private static final int BAD_MOMENTS = 90;

    private static final int STEADY = 50;
    private static final int MISSED_BEATS = 3;
    private static final int LOOKS_AVERAGED = 16;

    private final long intervalNanos;
    private final RecentDelays beats = new RecentDelays(WINDOW);
    private final RecentDelays roundTrips = new RecentDelays(WINDOW);
    private final RecentDelays lags = new RecentDelays(WINDOW);
    private @Nullable Long beatNanos;
    private @Nullable Long stallEchoEndNanos;
    private long latenessNanos;
    private long usualLatenessNanos;

    /// @param interval the pause between two of its beats
    Gait(Duration interval) {
        intervalNanos = interval.toNanos();
    }

    /// The one measure for members and standbys alike. The factor keeps the chance differences on machines that are
    /// all crowded from counting.
    static boolean limps(long latenessNanos, long othersNanos) {
        return latenessNanos > NOTICEABLE_NANOS + 2 * othersNanos;
    }

    /// A beat that comes late stands for those that were due meanwhile too.
    void beat(long arrivedNanos, long syncNanos) {
        long lateNanos =
                beatNanos == null ? 0 : Math.clamp(arrivedNanos - beatNanos - intervalNanos, 0, LONGEST_GAP_NANOS);
        beatNanos = arrivedNanos;
        if (lateNanos >= LONG_STALL_NANOS) stallEchoEndNanos = arrivedNanos + 2 * lateNanos;
        long diskNanos = stallEchoEndNanos != null && arrivedNanos - stallEchoEndNanos < 0 ? 0 : syncNanos;
        do {
            beats.add(lateNanos + diskNanos, arrivedNanos);
            lateNanos -= intervalNanos;
        } while (lateNanos > 0);
    }

    void roundTrip(long nanos, long nowNanos) {
        roundTrips.add(nanos, nowNanos);
    }

    /// Its results trail this node's by so much more than its syncs explain.
    void lag(long nanos, long nowNanos) {
        lags.add(nanos, nowNanos);
    }

    long roundTripNanos() {
        return roundTrips.percentileNanos(STEADY);
    }

    /// @param longestTripNanos the longest round trip that passes for distance
    /// @param explainedLagNanos the lag that the committee's distances may cause
    void look(long longestTripNanos, long explainedLagNanos, long nowNanos) {
        beats.expire(nowNanos);
        roundTrips.expire(nowNanos);
        lags.expire(nowNanos);
        long tripNanos = roundTripNanos();
        latenessNanos = Math.max(
                beats.percentileNanos(BAD_MOMENTS),
                Math.max(
                        tripNanos > longestTripNanos ? tripNanos : 0,
                        lags.percentileNanos(STEADY) - explainedLagNanos));
        usualLatenessNanos += (latenessNanos - usualLatenessNanos) / LOOKS_AVERAGED;
    }

    /// Whether it has missed its last few beats.
    boolean hasFallenSilent(long nowNanos) {
        return beatNanos != null && nowNanos - beatNanos > MISSED_BEATS * intervalNanos;
    }

    boolean isKnown() {
        return !beats.isEmpty();
    }

    /// As of the last look.
    long latenessNanos() {
        return latenessNanos;
    }

    /// The mean of the last looks.
    long usualLatenessNanos() {
        return usualLatenessNanos;
    }
}
