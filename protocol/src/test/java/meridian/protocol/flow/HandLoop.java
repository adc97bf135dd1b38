package meridian.protocol.flow;

import java.util.Comparator;
import java.util.PriorityQueue;
import meridian.protocol.port.Loop;

/// A loop and a clock that a test turns by hand.
final class HandLoop implements Loop {
    private record Task(long dueNanos, long number, Runnable body) {}

    private final PriorityQueue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::number));
    private long posted;
    long nowNanos;

    void runAll() {
        while (!tasks.isEmpty()) {
            Task next = tasks.remove();
            nowNanos = Math.max(nowNanos, next.dueNanos);
            next.body.run();
        }
    }

    boolean isIdle() {
        return tasks.isEmpty();
    }

    @Override
    public void post(Runnable task) {
        after(0, task);
    }

    @Override
    public synchronized void after(long delayNanos, Runnable task) {
        tasks.add(new Task(nowNanos + delayNanos, posted++, task));
    }

    @Override
    public long nanoTime() {
        return nowNanos;
    }

    @Override
    public long wallMillis() {
        return 0;
    }
}
