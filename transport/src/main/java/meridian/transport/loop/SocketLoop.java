package meridian.transport.loop;

import io.netty.channel.EventLoop;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import meridian.protocol.port.Loop;
import meridian.transport.io.IoThreads;

/// A loop on a socket thread of its own. Connections that live on [#thread] send and deliver without waking another
/// thread, which in a virtual machine can take milliseconds. The price is that a long task holds them up too.
///
/// The sockets get their turn when the mailbox is empty, and before any timer. So work that goes on and on should
/// continue from a timer.
public final class SocketLoop implements Loop, AutoCloseable {
    private final IoThreads owner;
    private final EventLoop thread;
    private final Consumer<Throwable> onFailure;
    private volatile boolean ended;

    /// The loop ends at its first uncaught exception, and hands that to `onFailure`.
    public SocketLoop(String name, Consumer<Throwable> onFailure) {
        owner = new IoThreads(name, 1);
        thread = owner.next();
        this.onFailure = onFailure;
    }

    public EventLoop thread() {
        return thread;
    }

    @Override
    public void post(Runnable task) {
        if (ended) return;
        IoThreads.execute(thread, () -> run(task));
    }

    @Override
    public void after(long delayNanos, Runnable task) {
        try {
            var _ = thread.schedule(() -> run(task), delayNanos, TimeUnit.NANOSECONDS);
        } catch (RejectedExecutionException _) {
            // The loop is closed, and drops its timers.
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

    private void run(Runnable task) {
        if (ended) return;
        try {
            task.run();
        } catch (RuntimeException | Error failure) {
            ended = true;
            onFailure.accept(failure);
        }
    }

    /// Drops what is waiting, closes the thread's connections, and returns once the task in progress has ended. No
    /// task of this loop may call it.
    @Override
    public void close() {
        ended = true;
        owner.close();
    }
}
