package meridian.client.core;

import java.util.Queue;
import meridian.protocol.port.Loop;

/// A loop whose clock stands still. Its tasks, delayed or not, wait in the queue until the test runs them.
public record StoppedLoop(Queue<Runnable> tasks) implements Loop {
    @Override
    public void post(Runnable task) {
        tasks.add(task);
    }

    @Override
    public void after(long delayNanos, Runnable task) {
        tasks.add(task);
    }

    @Override
    public long nanoTime() {
        return 0;
    }

    @Override
    public long wallMillis() {
        return 0;
    }
}
