package meridian.client.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import meridian.transport.loop.SpareThreads;
import org.jspecify.annotations.Nullable;

/// Runs tasks one at a time and in order, on a thread that it has only meanwhile. A task that hangs holds up only
/// those behind it.
public final class Chores implements Executor {
    private static final Executor THREADS = SpareThreads.named("gateway-store");
    private static final ScheduledExecutorService CLOCK = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("gateway-store-clock").daemon().factory());

    // Guarded by this.
    private final Queue<Runnable> waiting = new ArrayDeque<>();
    private boolean hasThread;
    private boolean isClosed;

    /// Drops the task after [#endWith].
    @Override
    public void execute(Runnable task) {
        offer(task);
    }

    /// Says whether the task will run.
    synchronized boolean offer(Runnable task) {
        if (isClosed) return false;
        waiting.add(task);
        if (!hasThread) THREADS.execute(this::work);
        hasThread = true;
        return true;
    }

    public Future<?> after(long millis, Runnable task) {
        return CLOCK.schedule(() -> execute(task), millis, MILLISECONDS);
    }

    /// Runs this after what is waiting, and then nothing more.
    synchronized void endWith(Runnable last) {
        if (!offer(last)) throw new IllegalStateException("it has ended already");
        isClosed = true;
    }

    private void work() {
        try {
            for (Runnable task; (task = next()) != null; ) task.run();
        } catch (RuntimeException | Error failure) {
            THREADS.execute(this::work);
            throw failure;
        }
    }

    private synchronized @Nullable Runnable next() {
        hasThread = !waiting.isEmpty();
        return waiting.poll();
    }
}
