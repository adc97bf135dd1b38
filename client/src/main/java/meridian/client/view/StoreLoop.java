package meridian.client.view;

import meridian.client.store.Chores;
import meridian.protocol.port.Loop;

/// The loop of one bank's store. It may wait for the disk, and has a thread only while it has work.
public final class StoreLoop implements Loop {
    private final Chores chores = new Chores();
    private volatile boolean isStopped;

    @Override
    public void post(Runnable task) {
        if (!isStopped) chores.execute(task);
    }

    @Override
    public void after(long delayNanos, Runnable task) {
        if (delayNanos <= 0) post(task);
        else if (!isStopped) {
            var _ = chores.after(Math.ceilDiv(delayNanos, 1_000_000), task);
        }
    }

    @Override
    public long nanoTime() {
        return System.nanoTime();
    }

    @Override
    public long wallMillis() {
        return System.currentTimeMillis();
    }

    /// What has been posted still runs.
    public void stop() {
        isStopped = true;
    }
}
