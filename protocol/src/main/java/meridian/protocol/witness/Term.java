package meridian.protocol.witness;

import meridian.protocol.port.Loop;

/// A loop, for as long as one witness is in use. Its tasks and timers do nothing after that.
public final class Term implements Loop {
    private final Loop loop;
    private volatile boolean isOver;

    public Term(Loop loop) {
        this.loop = loop;
    }

    public void end() {
        isOver = true;
    }

    @Override
    public void post(Runnable task) {
        loop.post(() -> run(task));
    }

    @Override
    public void after(long delayNanos, Runnable task) {
        loop.after(delayNanos, () -> run(task));
    }

    @Override
    public long nanoTime() {
        return loop.nanoTime();
    }

    @Override
    public long wallMillis() {
        return loop.wallMillis();
    }

    private void run(Runnable task) {
        if (!isOver) task.run();
    }
}
