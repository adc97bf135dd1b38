package meridian.protocol.port;

/// A share of another loop, with the same thread and clocks, whose tasks and timers all pass through one guard.
public abstract class GuardedLoop implements Loop {
    protected final Loop shared;

    protected GuardedLoop(Loop shared) {
        this.shared = shared;
    }

    /// Runs a task whose turn has come, or drops it.
    protected abstract void run(Runnable task);

    @Override
    public final void post(Runnable task) {
        shared.post(() -> run(task));
    }

    @Override
    public final void after(long delayNanos, Runnable task) {
        shared.after(delayNanos, () -> run(task));
    }

    @Override
    public final long nanoTime() {
        return shared.nanoTime();
    }

    @Override
    public final long wallMillis() {
        return shared.wallMillis();
    }

    @Override
    public final long wallNanos() {
        return shared.wallNanos();
    }

    @Override
    public final long busyTickNanos() {
        return shared.busyTickNanos();
    }
}
