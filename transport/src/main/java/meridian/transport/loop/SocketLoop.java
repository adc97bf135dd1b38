package meridian.transport.loop;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import meridian.transport.io.IoThreads;

/// A loop on a [SocketThread], or on a thread of its own while that is crowded.
///
/// The sockets are read after each short turn, and before any timer. So a peer's backlog keeps no other peer's message
/// out of a fair mailbox, and after a pause a timeout does not overtake the message that makes it needless.
public final class SocketLoop implements RunningLoop {
    /// After this long, the sockets and the other loops get the thread.
    private static final long TURN_NANOS = 500_000;

    private final Queue<Runnable> mailbox = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean turnPlanned = new AtomicBoolean();
    private final ReentrantLock inTurn = new ReentrantLock();
    private final AtomicLong busyNanos = new AtomicLong();
    private final AtomicLong movedNanos = new AtomicLong();
    private final Runnable turn = this::turn;
    private final EventLoop shared;
    private final IoThreads own;
    private final Consumer<Throwable> onFailure;
    private volatile EventLoop thread;
    private volatile boolean ended;
    private long reviewedBusyNanos;

    SocketLoop(String name, EventLoop shared, Consumer<Throwable> onFailure) {
        this.shared = shared;
        this.onFailure = onFailure;
        own = new IoThreads(name, 1);
        thread = shared;
    }

    @Override
    public void post(Runnable task) {
        if (ended) return;
        mailbox.add(task);
        planTurn();
    }

    @Override
    public void after(long delayNanos, Runnable task) {
        schedule(delayNanos, () -> post(task));
    }

    private void schedule(long delayNanos, Runnable task) {
        try {
            var _ = thread.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
        } catch (RejectedExecutionException _) {
            // The loop is closed, and drops its timers.
        }
    }

    @Override
    public long busyNanos() {
        return busyNanos.get();
    }

    /// A turn that its thread never gets to counts too.
    @Override
    public Duration still() {
        if (ended || !turnPlanned.get()) return Duration.ZERO;
        return Duration.ofNanos(System.nanoTime() - movedNanos.get());
    }

    long takeRecentBusyNanos() {
        long recentNanos = busyNanos() - reviewedBusyNanos;
        reviewedBusyNanos += recentNanos;
        return recentNanos;
    }

    boolean isAway() {
        return !thread.equals(shared);
    }

    void setAway(boolean away) {
        thread = away ? own.next() : shared;
    }

    boolean hasEnded() {
        return ended;
    }

    private void planTurn() {
        if (turnPlanned.get()) return;
        movedNanos.lazySet(System.nanoTime());
        if (turnPlanned.compareAndSet(false, true)) IoThreads.execute(thread, turn);
    }

    private void turn() {
        long startNanos = System.nanoTime();
        movedNanos.lazySet(startNanos);
        long spentNanos = 0;
        inTurn.lock();
        try {
            for (Runnable task; !ended && spentNanos < TURN_NANOS && (task = mailbox.poll()) != null; ) {
                task.run();
                spentNanos = System.nanoTime() - startNanos;
            }
        } catch (RuntimeException | Error failure) {
            ended = true;
            onFailure.accept(failure);
        } finally {
            inTurn.unlock();
        }
        busyNanos.addAndGet(spentNanos);
        if (ended) return;
        if (!mailbox.isEmpty()) {
            schedule(0, turn); // Unlike a task, a timer waits until the sockets have been read.
            return;
        }
        // A post either sees this and plans a turn, or came before it and is seen here.
        turnPlanned.set(false);
        if (!mailbox.isEmpty()) planTurn();
    }

    @Override
    public void stop() {
        ended = true;
    }

    /// No task of this loop may call it.
    @Override
    public void close() {
        stop();
        inTurn.lock();
        try {
            mailbox.clear();
        } finally {
            inTurn.unlock();
        }
        own.close();
    }
}
