package meridian.gateway.tally;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import meridian.gateway.iso.Verdict;

/// Counts how one bank's payments by message end at this gateway. A thousand banks can each give any reason, so the
/// number of series is bounded: what finds no room is counted with no counterparty, and at last with no reason.
/// Any thread may call it.
public final class MessageTally {
    public static final int OTHER_BANKS = -1;

    /// For series with no counterparty, beside those that have one. The gateway's own reasons are fewer.
    static final int MOST_REASONS = 96;

    /// A series that has stood still for this long gives way to a new one.
    static final Duration IDLE = Duration.ofHours(1);

    public enum Direction {
        SENT,
        RECEIVED
    }

    public record Series(Direction direction, int counterparty, Verdict verdict) {}

    /// A series, with the time since it last counted.
    public record Reading(Series series, long count, Duration age) {}

    /// Is told as series come and go.
    public interface Display {
        void show(Series series, LongSupplier count);

        void hide(Series series);
    }

    private static final class Count {
        final LongAdder total = new LongAdder();
        volatile long lastNanos;
        long atLastSweep = -1;
    }

    /// Paid ones have a room of their own, so that they cannot keep a failure out.
    private enum Room {
        PAID,
        FAILED,
        UNNAMED
    }

    private final Map<Series, Count> counts = new ConcurrentHashMap<>();
    private final int[] used = new int[Room.values().length];
    private final int mostNamed;
    private final LongSupplier nanoTime;
    private final Display display;
    private final PollWatch polls;
    private long sweptNanos;

    /// Has room for `mostNamed` series with a counterparty of what is paid, and as many of the rest.
    public MessageTally(int mostNamed, LongSupplier nanoTime, Display display) {
        this.mostNamed = mostNamed;
        this.nanoTime = nanoTime;
        this.display = display;
        polls = new PollWatch(nanoTime);
        sweptNanos = nanoTime.getAsLong();
        for (Direction direction : Direction.values()) {
            var _ = open(new Series(direction, OTHER_BANKS, Verdict.PAID));
        }
    }

    /// One that nobody looks at.
    public static MessageTally unseen() {
        return new MessageTally(0, () -> 0, new Display() {
            @Override
            public void show(Series series, LongSupplier count) {}

            @Override
            public void hide(Series series) {}
        });
    }

    public PollWatch polls() {
        return polls;
    }

    public void sent(int payee, Verdict verdict) {
        count(new Series(Direction.SENT, payee, verdict));
    }

    public void received(int payer, Verdict verdict) {
        polls.expect();
        count(new Series(Direction.RECEIVED, payer, verdict));
    }

    private void count(Series series) {
        Count known = counts.get(series);
        Count count = known == null ? nearestTo(series) : known;
        count.lastNanos = nanoTime.getAsLong();
        count.total.increment();
    }

    /// Of the series that have counted anything.
    public List<Reading> readings() {
        var readings = new ArrayList<Reading>();
        counts.forEach((series, count) -> {
            long total = count.total.sum();
            long lastNanos = count.lastNanos;
            if (total > 0) readings.add(new Reading(series, total, Duration.ofNanos(nanoTime.getAsLong() - lastNanos)));
        });
        return readings;
    }

    private synchronized Count nearestTo(Series wanted) {
        if (!fits(wanted)) sweep();
        if (fits(wanted)) return open(wanted);
        var unnamed = new Series(wanted.direction, OTHER_BANKS, wanted.verdict);
        if (fits(unnamed)) return open(unnamed);
        return open(new Series(wanted.direction, OTHER_BANKS, new Verdict(wanted.verdict.status(), "", "other")));
    }

    private boolean fits(Series series) {
        Room room = roomOf(series);
        return used[room.ordinal()] < (room == Room.UNNAMED ? MOST_REASONS : mostNamed) || counts.containsKey(series);
    }

    private static Room roomOf(Series series) {
        if (series.counterparty == OTHER_BANKS) return Room.UNNAMED;
        return series.verdict.status().equals(Verdict.PAID.status()) ? Room.PAID : Room.FAILED;
    }

    private Count open(Series series) {
        return counts.computeIfAbsent(series, _ -> {
            var count = new Count();
            used[roomOf(series).ordinal()]++;
            display.show(series, count.total::sum);
            return count;
        });
    }

    private void sweep() {
        long nowNanos = nanoTime.getAsLong();
        if (nowNanos - sweptNanos < IDLE.toNanos()) return;
        sweptNanos = nowNanos;
        counts.forEach((series, count) -> {
            long total = count.total.sum();
            boolean isIdle = total == count.atLastSweep && roomOf(series) != Room.UNNAMED;
            count.atLastSweep = total;
            if (!isIdle) return;
            counts.remove(series);
            used[roomOf(series).ordinal()]--;
            display.hide(series);
        });
    }
}
