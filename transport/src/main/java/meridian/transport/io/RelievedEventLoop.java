package meridian.transport.io;

import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.ThreadPerTaskExecutor;
import io.netty.util.internal.ThreadExecutorMap;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/// A socket thread that also takes turns at work which may hang. The thread lets go of the sockets for each turn, and
/// if it does not come back in time, another thread takes them over. See `journal/hosting-banks.md`.
///
/// To Netty a turn is foreign code on a foreign thread, so nothing that it does can race with the relief.
public final class RelievedEventLoop extends SingleThreadIoEventLoop {
    /// After this long at tasks, or at turns, the sockets are read again.
    private static final long ROUND_NANOS = 500_000;

    private static final long PATIENCE_NANOS = 10_000_000;

    private record Unhurried(Runnable task, long sinceNanos) {}

    private final Queue<Runnable> turns = new ConcurrentLinkedQueue<>();
    private final Queue<Unhurried> unhurried = new ConcurrentLinkedQueue<>();
    private final CompletableFuture<Void> lastRoundEnded = new CompletableFuture<>();
    private final Executor threads;

    /// Odd during a turn. Whoever makes it even again has the sockets.
    private final AtomicLong steps = new AtomicLong();

    /// The thread that has the sockets just now.
    private volatile @Nullable Thread holder;

    // Confined to the thread that watches.
    private long watchedSteps;

    /// @param threads starts each task at once
    public RelievedEventLoop(String name, Executor threads) {
        super(null, new ThreadPerTaskExecutor(new DefaultThreadFactory(name, true)), IoThreads.handlers());
        this.threads = threads;
    }

    /// Runs after the sockets have next been read. Any thread may call it.
    public void takeTurn(Runnable turn) {
        turns.add(turn);
        wakeup(inEventLoop());
    }

    /// Runs a task that cannot hang, once no turn is waiting or it has waited long. Any thread may call it.
    public void whenFree(Runnable task) {
        unhurried.add(new Unhurried(task, System.nanoTime()));
        wakeup(inEventLoop());
    }

    /// Gives the sockets to another thread if the turn that was under way at the last call still is.
    public void relieveIfHeldUp() {
        long now = steps.get();
        if (now == watchedSteps && now % 2 == 1 && steps.compareAndSet(now, now + 1)) handOver();
        watchedSteps = now;
    }

    @Override
    public boolean inEventLoop(Thread thread) {
        return thread.equals(holder);
    }

    @Override
    protected boolean hasTasks() {
        return super.hasTasks() || !turns.isEmpty() || !unhurried.isEmpty();
    }

    /// Netty's own thread only begins and ends, since it must not be the one that hangs.
    @Override
    protected void run() {
        holder = Thread.currentThread();
        ioHandler().initialize();
        holder = null;
        handOver();
        try {
            lastRoundEnded.join();
        } finally {
            holder = Thread.currentThread();
        }
        do {
            ioHandler().prepareToDestroy();
        } while (!confirmShutdown());
    }

    private void handOver() {
        threads.execute(ThreadExecutorMap.apply((Runnable) this::serve, this));
    }

    private void serve() {
        holder = Thread.currentThread();
        try {
            while (!isShuttingDown()) {
                runIo();
                runAllTasks(ROUND_NANOS);
                runUnhurried();
                if (!runTurns()) return;
                runAllTasks(ROUND_NANOS);
            }
            lastRoundEnded.complete(null);
        } catch (RuntimeException | Error failure) {
            lastRoundEnded.completeExceptionally(failure);
        }
    }

    private void runUnhurried() {
        for (Unhurried next; (next = unhurried.peek()) != null; unhurried.remove()) {
            if (!turns.isEmpty() && System.nanoTime() - next.sinceNanos < PATIENCE_NANOS) return;
            safeExecute(next.task);
        }
    }

    /// Says whether this thread still has the sockets.
    private boolean runTurns() {
        long startNanos = System.nanoTime();
        for (Runnable turn; System.nanoTime() - startNanos < ROUND_NANOS && (turn = turns.poll()) != null; ) {
            holder = null;
            long step = steps.incrementAndGet();
            safeExecute(turn);
            if (!steps.compareAndSet(step, step + 1)) return false;
            holder = Thread.currentThread();
        }
        return true;
    }
}
