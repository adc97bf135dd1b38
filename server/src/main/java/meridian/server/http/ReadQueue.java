package meridian.server.http;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import meridian.protocol.flow.TokenBucket;

/// Keeps all reads together to a part of one socket thread, so that writes always find it soon. Reads beyond that
/// wait, and each party's reads of each route take turns. As an executor, it charges a task to that part. Confined to
/// its thread, but for [#execute].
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

    private record Asker(Party party, String route) {}

    private record Read(long sinceNanos, Runnable start, Runnable refuse) {}

    private record Line(long sinceNanos, ArrayDeque<Read> reads) {}

    private final EventLoop thread;
    private final TokenBucket time = new TokenBucket(NANOS_PER_SECOND, BURST, System.nanoTime());
    private final SequencedMap<Asker, Line> lines = new LinkedHashMap<>();

    ReadQueue(EventLoop thread) {
        this.thread = thread;
    }

    /// Runs `start` if a read need not wait, and says whether it did.
    boolean tryStart(Runnable start) {
        if (!lines.isEmpty() || !time.hasTokens(System.nanoTime())) return false;
        charged(start);
        return true;
    }

    /// Runs one of the two later.
    void await(Party party, String route, Runnable start, Runnable refuse) {
        long now = System.nanoTime();
        if (lines.isEmpty()) plan(now);
        lines.computeIfAbsent(new Asker(party, route), _ -> new Line(now, new ArrayDeque<>()))
                .reads
                .add(new Read(now, start, refuse));
    }

    @Override
    public void execute(Runnable task) {
        thread.execute(() -> charged(task));
    }

    private void charged(Runnable task) {
        long began = System.nanoTime();
        task.run();
        long now = System.nanoTime();
        time.take(Math.min(now - began, LONGEST_STEP_NANOS), now);
    }

    /// It waits for more than one read's time, since each waking costs too.
    private void plan(long now) {
        long nanos = Math.min(time.nanosUntilTokens(now), STORM_PATIENCE_NANOS / 4) + BURST.toNanos() / 4;
        var _ = thread.schedule(this::turn, nanos, TimeUnit.NANOSECONDS);
    }

    private void turn() {
        long now = System.nanoTime();
        lines.values().forEach(line -> refuseOverdue(line, now));
        while (!lines.isEmpty() && time.hasTokens(System.nanoTime())) {
            var next = lines.pollFirstEntry();
            Read read = next.getValue().reads.remove();
            if (!next.getValue().reads.isEmpty()) lines.put(next.getKey(), next.getValue());
            charged(read.start);
        }
        if (!lines.isEmpty()) plan(System.nanoTime());
    }

    /// The last is kept, or a storm would pass for a new burst.
    private static void refuseOverdue(Line line, long now) {
        if (now - line.sinceNanos < PATIENCE_NANOS) return;
        while (line.reads.size() > 1 && now - line.reads.element().sinceNanos > STORM_PATIENCE_NANOS)
            line.reads.remove().refuse.run();
    }
}
