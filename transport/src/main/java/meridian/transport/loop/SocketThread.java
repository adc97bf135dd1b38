package meridian.transport.loop;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import meridian.transport.io.IoThreads;
import meridian.transport.io.RelievedEventLoop;

/// A socket thread that also runs loops. They send and receive on its connections without waking another thread, which
/// in a virtual machine can take milliseconds, and what they send at one moment leaves together.
///
/// The price is that each waits for the others' tasks. So while they keep the thread busy, the heaviest run on threads
/// of their own: see [Lodging].
public final class SocketThread implements AutoCloseable {
    private static final Duration REVIEW_INTERVAL = Duration.ofMillis(100);

    private final EventLoop thread;
    private final ExecutorService spares;
    private final Runnable closing;
    private final Runnable onceShared;
    private final List<SocketLoop> loops = new CopyOnWriteArrayList<>();
    private volatile boolean isShared;
    private long reviewedNanos = System.nanoTime();

    /// For loops that are of no use without each other.
    public SocketThread(String name) {
        var owner = new IoThreads(name, 1);
        spares = SpareThreads.named(name);
        thread = owner.next();
        closing = owner::close;
        onceShared = () -> {};
    }

    /// One of the [SharedThreads].
    SocketThread(String name, Runnable onceShared) {
        spares = SpareThreads.named(name);
        thread = new RelievedEventLoop(name, spares);
        thread.execute(() -> {}); // Netty starts it at its first task, and a turn is none.
        closing = () -> eventLoop().shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
        this.onceShared = onceShared;
    }

    public EventLoop eventLoop() {
        return thread;
    }

    /// The loop ends at its first uncaught exception, and hands that to `onFailure`.
    public synchronized SocketLoop newLoop(String name, Consumer<Throwable> onFailure) {
        var loop = new SocketLoop(name, this, onFailure);
        loops.add(loop);
        if (!isShared && loops.size() > 1) {
            isShared = true;
            onceShared.run();
            long nanos = REVIEW_INTERVAL.toNanos();
            var _ = thread.scheduleWithFixedDelay(this::review, nanos, nanos, TimeUnit.NANOSECONDS);
        }
        return loop;
    }

    boolean isShared() {
        return isShared;
    }

    void run(Runnable turn) {
        if (thread instanceof RelievedEventLoop relieved) relieved.takeTurn(turn);
        else IoThreads.execute(thread, turn);
    }

    void runAfterSockets(Runnable turn) {
        if (thread instanceof RelievedEventLoop relieved) relieved.takeTurn(turn);
        else schedule(0, turn); // Unlike a task, a timer waits until the sockets have been read.
    }

    void whenFree(Runnable task) {
        if (thread instanceof RelievedEventLoop relieved) relieved.whenFree(task);
        else task.run();
    }

    void runAway(Runnable turn) {
        try {
            spares.execute(turn);
        } catch (RejectedExecutionException _) {
            // It is closed, and so is the loop.
        }
    }

    void schedule(long delayNanos, Runnable task) {
        try {
            var _ = thread.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
        } catch (RejectedExecutionException _) {
            // It is closed, and drops its timers.
        }
    }

    void relieveIfHeldUp() {
        if (isShared && thread instanceof RelievedEventLoop relieved) relieved.relieveIfHeldUp();
    }

    /// How many of its loops have not ended.
    public int loopCount() {
        loops.removeIf(SocketLoop::hasEnded);
        return loops.size();
    }

    private void review() {
        long spanNanos = System.nanoTime() - reviewedNanos;
        reviewedNanos += spanNanos;
        List<SocketLoop> live = loops.stream().filter(loop -> !loop.hasEnded()).toList();
        List<Lodging.Lodger> lodgers = live.stream()
                .map(loop -> new Lodging.Lodger(loop.takeLoad(spanNanos), loop.isAway()))
                .toList();
        List<Boolean> away = Lodging.whoIsAway(lodgers);
        for (int i = 0; i < live.size(); i++) live.get(i).setAway(away.get(i));
    }

    /// Closes its loops and its connections.
    @Override
    public void close() {
        loops.forEach(SocketLoop::close);
        closing.run();
        spares.shutdown();
    }
}
