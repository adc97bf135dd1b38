package meridian.server.http;

import meridian.protocol.flow.SharedRoom;
import org.jspecify.annotations.Nullable;

/// Bounds the time that all parties' open writes need together, where a [Backlog] bounds one party's. It is a
/// [SharedRoom], so the largest holder is refused first. Any thread may call it. See `journal/time-as-a-room.md`.
///
/// A write's *weight* is its bytes with their copies, and something for the request. The room is a second or two of
/// each core and two more of the recent rate, so it holds a burst or a stall. The server is
/// *behind* once its answers keep coming late, or soon will. The room is then what a second serves, until nothing has
/// been refused for a while.
final class Workload {
    /// About 160,000 transfers in arrays, or 6,000 in a pacs.008.
    private static final long WEIGHT_OF_A_CORE = 80 << 20;

    private static final int SLOWER_WHEN_COLD = 4;
    private static final long WEIGHT_OF_A_REQUEST = 2 << 10;
    /// Over 32 single transfers. So few cost less than the batch that they share, and refusing some saves no time.
    private static final long ASSURED = 96 << 10;

    /// Fewer may be late for reasons of their own, such as a disk, so a party that holds little does not pay for it.
    private static final int MANY_HOLDERS = 8;

    private static final long LEAST_ROOM = 2 << 20;
    /// So many open writes are no sign of a steep overload. They are about a [Backlog#BURST_BYTES] of single transfers.
    private static final int BURST_WRITES = 6000;

    private static final int BURST_WRITES_OF_A_CORE = 1500;

    private static final double CALM_SECONDS = 2;
    private static final double BEHIND_SECONDS = 1;
    private static final long LATE_NANOS = 1_500_000_000;
    private static final int ANSWERS_IN_THE_MEAN = 16;
    /// What a stall has left is worked off sooner.
    private static final long BEHIND_AFTER_NANOS = 1_000_000_000;
    /// The most that one answer adds to that time, so that neither a stall nor a few slow writes fill it.
    private static final long LONGEST_GAP_NANOS = 100_000_000;

    private static final long CALM_AFTER_NANOS = 2_000_000_000L;

    /// One party's.
    final class Share {
        private long held;

        private Share() {}

        /// Whether a write with so many bytes and copies would find room.
        boolean admits(long bytes, long now) {
            synchronized (Workload.this) {
                boolean mustCatchUp = isBehind(now) && (held > ASSURED || largeHolders >= MANY_HOLDERS);
                long total = mustCatchUp ? roomWhenBehind(now) : roomWhenCalm(now);
                // This gives a lone party four fifths. Half would starve it where every write takes long.
                boolean admits = new SharedRoom(total + held * 3 / 4, Math.max(ASSURED, total / (holders + 1)))
                        .admits(WEIGHT_OF_A_REQUEST + bytes, held, all);
                if (!admits && mustCatchUp) behindNanos = now;
                return admits;
            }
        }

        /// Call it once the body has come, so that a slow one keeps nobody out. Null if it finds no room.
        @Nullable
        Job tryStart(long bytes, long now) {
            synchronized (Workload.this) {
                return admits(bytes, now) ? new Job(this, WEIGHT_OF_A_REQUEST + bytes, now) : null;
            }
        }

        private void add(long weight) {
            holders += Long.signum(held + weight) - Long.signum(held);
            largeHolders += (held + weight > ASSURED ? 1 : 0) - (held > ASSURED ? 1 : 0);
            held += weight;
            all += weight;
        }
    }

    /// One write that has room.
    final class Job {
        private final Share share;
        private final long weight;
        private final long sinceNanos;
        private boolean hasEnded;

        private Job(Share share, long weight, long now) {
            this.share = share;
            this.weight = weight;
            sinceNanos = now;
            share.add(weight);
            open++;
        }

        void answered(long now) {
            synchronized (Workload.this) {
                if (!hasEnded) learn(this, now);
                end();
            }
        }

        void end() {
            synchronized (Workload.this) {
                if (hasEnded) return;
                hasEnded = true;
                share.add(-weight);
                open--;
            }
        }
    }

    private final long roomOfTheCores;
    private final int burstWrites;
    private final RecentRate presentRate;
    private final RecentRate recentRate;
    private final RecentRate answers;
    private final RecentRate peakOfAnswers;
    /// A cold process is several times slower, so it earns its cores' room by serving.
    private long earnedRoom;

    private long all;
    private int open;
    private int holders;
    private int largeHolders;
    private long meanWaitNanos;
    private long answeredNanos;
    private long lateForNanos;
    private long behindNanos;

    Workload(int cores, long now) {
        roomOfTheCores = cores * WEIGHT_OF_A_CORE;
        burstWrites = Math.min(BURST_WRITES, cores * BURST_WRITES_OF_A_CORE);
        earnedRoom = roomOfTheCores / SLOWER_WHEN_COLD;
        presentRate = new RecentRate(1e9, now);
        recentRate = new RecentRate(5e9, now);
        answers = new RecentRate(0.5e9, now);
        peakOfAnswers = new RecentRate(10e9, now);
        answeredNanos = behindNanos = now - CALM_AFTER_NANOS;
    }

    Share newShare() {
        return new Share();
    }

    private void learn(Job job, long now) {
        earnedRoom = Math.min(roomOfTheCores, earnedRoom + job.weight / SLOWER_WHEN_COLD);
        presentRate.add(job.weight, now);
        recentRate.add(job.weight, now);
        answers.add(1, now);
        peakOfAnswers.raiseTo(answers.perSecond(now), now);
        meanWaitNanos += (now - job.sinceNanos - meanWaitNanos) / ANSWERS_IN_THE_MEAN;
        long gapNanos = Math.clamp(now - answeredNanos, 0, LONGEST_GAP_NANOS);
        if (gapNanos > 0) answeredNanos = now;
        lateForNanos = meanWaitNanos > LATE_NANOS ? lateForNanos + gapNanos : 0;
        if (lateForNanos > BEHIND_AFTER_NANOS || isSwamped(now)) behindNanos = now;
    }

    /// A steep overload would be many seconds deep before its answers had been late for long.
    private boolean isSwamped(long now) {
        return meanWaitNanos > Backlog.GRACE_NANOS
                && open > Math.max(burstWrites, Backlog.STALL_SECONDS * peakOfAnswers.perSecond(now));
    }

    private boolean isBehind(long now) {
        return now - behindNanos < CALM_AFTER_NANOS;
    }

    private long roomWhenBehind(long now) {
        return Math.max(LEAST_ROOM, (long) (BEHIND_SECONDS * presentRate.perSecond(now)));
    }

    private long roomWhenCalm(long now) {
        return earnedRoom + (long) (CALM_SECONDS * recentRate.perSecond(now));
    }
}
