package meridian.replica.membership;

import java.time.Duration;
import java.util.function.Consumer;
import meridian.protocol.port.Loop;
import meridian.replica.timing.Timing;

/// Tries whether this node could store what a member must: a sync of its signing record, and the blocks that it has
/// executed. A standby syncs no votes, so nothing else would show that before it has a seat. The disk is tried only
/// while somebody asks. Confined to the membership loop.
final class DiskProbe {
    private static final long FRESH_NANOS = Duration.ofSeconds(1).toNanos();

    /// A block takes five syncs at most to reach the block log.
    private static final long LONGEST_NANOS = 5 * Timing.HUNG_SYNC_NANOS;

    private enum Stage {
        IDLE,
        SIGNING_RECORD,
        BLOCK_LOG
    }

    private final Loop loop;
    private final Consumer<Runnable> afterSync;
    private final RecentDelays samples = new RecentDelays(Duration.ofSeconds(3));
    private volatile long durableHeight;
    private Stage stage = Stage.IDLE;
    private long beganNanos;
    private long awaitedHeight;
    private long syncNanos;
    private long goodUntilNanos;
    private long loggingHeight;
    private long loggingSinceNanos;
    private long loggedInNanos;
    private long sampledNanos;
    private boolean isSampling;

    /// @param afterSync see [VotingKeys#afterSync]
    DiskProbe(Loop loop, Consumer<Runnable> afterSync) {
        this.loop = loop;
        this.afterSync = afterSync;
        this.goodUntilNanos = this.loggingSinceNanos = loop.nanoTime();
        this.sampledNanos = loop.nanoTime() - FRESH_NANOS;
    }

    /// Any thread may call it.
    void durable(long height) {
        durableHeight = height;
    }

    /// Call it at every tick. A trial counts until the next should have ended.
    void look(long executedHeight) {
        if (durableHeight >= loggingHeight) {
            loggedInNanos = Math.min(loop.nanoTime() - loggingSinceNanos, LONGEST_NANOS);
            loggingHeight = executedHeight;
            loggingSinceNanos = loop.nanoTime();
        }
        if (stage != Stage.BLOCK_LOG || durableHeight < awaitedHeight) return;
        stage = Stage.IDLE;
        long tookNanos = loop.nanoTime() - beganNanos;
        if (tookNanos <= LONGEST_NANOS) goodUntilNanos = loop.nanoTime() + FRESH_NANOS + tookNanos;
    }

    /// Whether the disk has lately passed. This begins the next trial, so the first answer is no.
    boolean passes(long executedHeight) {
        if (stage == Stage.IDLE) {
            stage = Stage.SIGNING_RECORD;
            beganNanos = loop.nanoTime();
            awaitedHeight = executedHeight;
            afterSync.accept(() -> loop.post(this::synced));
        }
        return goodUntilNanos - loop.nanoTime() > 0;
    }

    /// Whether a block has waited far longer for the block log than the one before. This takes no trial.
    boolean isLogOverdue() {
        return loop.nanoTime() - loggingSinceNanos > FRESH_NANOS + 2 * loggedInNanos;
    }

    /// How long a vote would have waited for the disk in the last trial.
    long syncNanos() {
        return syncNanos;
    }

    /// The median of the last few syncs of the signing record, or the age of the one under way if that is more.
    /// This begins a sync once a second.
    long sampledSyncNanos() {
        long nowNanos = loop.nanoTime();
        if (!isSampling && nowNanos - sampledNanos >= FRESH_NANOS) {
            isSampling = true;
            sampledNanos = nowNanos;
            afterSync.accept(() -> loop.post(this::sampled));
        }
        return Math.max(samples.percentileNanos(50), isSampling ? nowNanos - sampledNanos : 0);
    }

    private void sampled() {
        samples.add(loop.nanoTime() - sampledNanos, loop.nanoTime());
        isSampling = false;
    }

    private void synced() {
        syncNanos = loop.nanoTime() - beganNanos;
        stage = Stage.BLOCK_LOG;
    }
}
