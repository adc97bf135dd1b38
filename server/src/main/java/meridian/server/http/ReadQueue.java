package meridian.server.http;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import meridian.protocol.flow.TokenBucket;
import org.jspecify.annotations.Nullable;

/// Keeps all reads together to a part of one socket thread, so that writes always find it soon. Reads beyond that
/// wait, and each party's reads of each route take turns. As an executor, it charges a task to that part. Confined to
/// its thread, but for [#execute].
///
/// Reads that are pipelined behind a waiting one share its turn or its refusal. If each were decoded only to wait in
/// its place, a storm would have the collector copy every one of them.
final class ReadQueue implements Executor {
    private static final long NANOS_PER_SECOND = 250_000_000;

    /// So a write finds at most a millisecond of reads ahead of it.
    private static final Duration BURST = Duration.ofMillis(4);

    /// No step takes longer by itself, so the rest was a pause of the whole thread.
    private static final long LONGEST_STEP_NANOS = 2_000_000;

    /// A burst of reads may wait this long.
    private static final long PATIENCE_NANOS = 2_000_000_000L;

    /// A line that has not been empty in that time is no burst, and its callers are refused sooner.
    private static final long STORM_PATIENCE_NANOS = 150_000_000;

    /// Of each turn. Refusals are not charged to the reads' part, or a storm would leave none of it for answers.
    private static final long REFUSING_NANOS = 500_000;

    /// At most so many follow one read, and only for so long.
    static final int MOST_FOLLOWERS = 31;

    private static final long FOLLOWING_NANOS = 500_000;

    private record Asker(Party party, String route) {}

    private record Read(long sinceNanos, Runnable start, Runnable refuse) {}

    private record Line(long sinceNanos, ArrayDeque<Read> reads) {}

    /// A read whose wait is ending.
    private record Leader(Asker asker, boolean isRefused, long sinceNanos) {}

    private final EventLoop thread;
    private final LongSupplier clock;
    private final TokenBucket time;
    private final SequencedMap<Asker, Line> lines = new LinkedHashMap<>();
    private @Nullable Leader leader;
    private int followers;
    private boolean isPlanned;

    ReadQueue(EventLoop thread, LongSupplier clock) {
        this.thread = thread;
        this.clock = clock;
        time = new TokenBucket(NANOS_PER_SECOND, BURST, clock.getAsLong());
    }

    /// Runs one of the two, and says whether it has already. If not, that may go on to offer what is pipelined.
    boolean offer(Party party, String route, Runnable start, Runnable refuse) {
        long now = clock.getAsLong();
        var asker = new Asker(party, route);
        if (leader != null
                && leader.asker.equals(asker)
                && now - leader.sinceNanos < FOLLOWING_NANOS
                && followers++ < MOST_FOLLOWERS) {
            (leader.isRefused ? refuse : start).run();
            return true;
        }
        if (!isPlanned && time.hasTokens(now)) {
            charged(start);
            return true;
        }
        if (!isPlanned) plan(now);
        lines.computeIfAbsent(asker, _ -> new Line(now, new ArrayDeque<>()))
                .reads
                .add(new Read(now, start, refuse));
        return false;
    }

    @Override
    public void execute(Runnable task) {
        thread.execute(() -> charged(task));
    }

    private void charged(Runnable task) {
        long began = clock.getAsLong();
        task.run();
        long now = clock.getAsLong();
        time.take(Math.min(now - began, LONGEST_STEP_NANOS), now);
    }

    /// It waits for more than one read's time, since each waking costs too.
    private void plan(long now) {
        long nanos = Math.min(time.nanosUntilTokens(now), STORM_PATIENCE_NANOS / 4) + BURST.toNanos() / 4;
        isPlanned = true;
        var _ = thread.schedule(this::turn, nanos, TimeUnit.NANOSECONDS);
    }

    private void turn() {
        long now = clock.getAsLong();
        new LinkedHashMap<>(lines).forEach((asker, line) -> refuseOverdue(asker, line, now));
        while (!lines.isEmpty() && time.hasTokens(clock.getAsLong())) {
            var next = lines.pollFirstEntry();
            Read read = next.getValue().reads.remove();
            if (!next.getValue().reads.isEmpty()) lines.put(next.getKey(), next.getValue());
            charged(() -> lead(next.getKey(), false, read.start));
        }
        isPlanned = false;
        if (!lines.isEmpty()) plan(clock.getAsLong());
    }

    /// The last is kept, or a storm would pass for a new burst.
    private void refuseOverdue(Asker asker, Line line, long now) {
        if (now - line.sinceNanos < PATIENCE_NANOS) return;
        while (line.reads.size() > 1
                && now - line.reads.element().sinceNanos > STORM_PATIENCE_NANOS
                && clock.getAsLong() - now < REFUSING_NANOS) lead(asker, true, line.reads.remove().refuse);
    }

    private void lead(Asker asker, boolean isRefused, Runnable outcome) {
        leader = new Leader(asker, isRefused, clock.getAsLong());
        followers = 0;
        outcome.run();
        leader = null;
    }
}
