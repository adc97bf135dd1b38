package meridian.testkit.simulation.machine;

import java.time.Duration;
import java.util.PriorityQueue;

/// Simulated time. Events run one at a time, earliest first, and in the order scheduled when their times are equal.
public final class Scheduler {
    private record Event(long atNanos, long sequence, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return atNanos != other.atNanos
                    ? Long.compare(atNanos, other.atNanos)
                    : Long.compare(sequence, other.sequence);
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private long nowNanos;
    private long blockedNanos;
    private long scheduled;
    private long steps;

    /// The time as the running event sees it, which includes all that it has waited for.
    public long nowNanos() {
        return nowNanos + blockedNanos;
    }

    /// Makes the running event wait, as for a sync: whatever it sends or posts from here on happens that much later.
    public void block(long nanos) {
        blockedNanos += nanos;
    }

    boolean isBlocked() {
        return blockedNanos > 0;
    }

    /// Runs the action at once, or, if the running event has waited, when the others have caught up with it.
    public void whenUnblocked(Runnable action) {
        if (isBlocked()) at(nowNanos(), action);
        else action.run();
    }

    public void at(long atNanos, Runnable action) {
        events.add(new Event(Math.max(atNanos, nowNanos()), scheduled++, action));
    }

    public void after(Duration delay, Runnable action) {
        at(nowNanos() + delay.toNanos(), action);
    }

    /// Runs the next event that is due by the deadline. With none, moves the time to the deadline and returns false.
    public boolean step(long deadlineNanos) {
        Event next = events.peek();
        blockedNanos = 0;
        if (next == null || next.atNanos > deadlineNanos) {
            nowNanos = Math.max(nowNanos, deadlineNanos);
            return false;
        }
        events.remove();
        nowNanos = next.atNanos;
        steps++;
        next.action.run();
        blockedNanos = 0;
        return true;
    }

    public long steps() {
        return steps;
    }
}
