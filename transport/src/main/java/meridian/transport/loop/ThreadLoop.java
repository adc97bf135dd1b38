package meridian.transport.loop;

import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import meridian.transport.process.Fatal;

/// A loop on a thread of its own. It sleeps when it has nothing to do, and a post wakes it only if it is asleep.
///
/// A timer that falls due joins the back of the mailbox. So after a pause, a timeout never overtakes the waiting
/// message that would have made it needless, and a full mailbox cannot starve the timers.
public final class ThreadLoop implements RunningLoop {
    /// Keeps deadlines comparable by subtraction.
    private static final long MAX_DELAY_NANOS = Long.MAX_VALUE / 4;

    private static final long NO_TASK = -1;

    private record Timer(long dueNanos, long sequence, Runnable task) {}

    private final Queue<Runnable> mailbox = new ConcurrentLinkedQueue<>();
    private final PriorityQueue<Timer> timers =
            new PriorityQueue<>(Comparator.comparingLong(Timer::dueNanos).thenComparingLong(Timer::sequence));
    private final AtomicBoolean asleep = new AtomicBoolean();
    private final AtomicLong busyNanos = new AtomicLong();
    private final AtomicLong taskNanos = new AtomicLong(NO_TASK);
    private final long originNanos = System.nanoTime();
    private final Thread thread;
    private long timersSet;
    private volatile boolean closed;

    /// A loop whose first uncaught exception stops the process.
    public ThreadLoop(String name) {
        this(name, Fatal::stop);
    }

    /// A loop that ends at its first uncaught exception, and hands that to `onFailure`.
    public ThreadLoop(String name, Thread.UncaughtExceptionHandler onFailure) {
        thread = Thread.ofPlatform()
                .name(name)
                .daemon()
                .uncaughtExceptionHandler(onFailure)
                .unstarted(this::run);
        thread.start();
    }

    @Override
    public void post(Runnable task) {
        if (closed) return;
        mailbox.add(task);
        if (asleep.get() && asleep.compareAndSet(true, false)) LockSupport.unpark(thread);
    }

    @Override
    public void after(long delayNanos, Runnable task) {
        long dueNanos = elapsedNanos() + Math.clamp(delayNanos, 0, MAX_DELAY_NANOS);
        if (inLoop()) timers.add(new Timer(dueNanos, timersSet++, task));
        else post(() -> timers.add(new Timer(dueNanos, timersSet++, task)));
    }

    @Override
    public long busyNanos() {
        return busyNanos.get();
    }

    @Override
    public Duration still() {
        long sinceNanos = taskNanos.get();
        return Duration.ofNanos(sinceNanos == NO_TASK ? 0 : elapsedNanos() - sinceNanos);
    }

    private void run() {
        try {
            long nowNanos = elapsedNanos();
            while (!closed) nowNanos = step(nowNanos);
        } finally {
            closed = true;
        }
    }

    private long step(long startNanos) {
        while (!timers.isEmpty() && timers.element().dueNanos <= startNanos) mailbox.add(timers.remove().task);
        Runnable task = mailbox.poll();
        if (task == null) {
            sleep(timers.isEmpty() ? MAX_DELAY_NANOS : timers.element().dueNanos - startNanos);
            return elapsedNanos();
        }
        taskNanos.lazySet(startNanos);
        task.run();
        taskNanos.lazySet(NO_TASK);
        long endNanos = elapsedNanos();
        busyNanos.lazySet(busyNanos.getPlain() + endNanos - startNanos);
        return endNanos;
    }

    private void sleep(long nanos) {
        asleep.set(true);
        // A post either sees the flag and wakes us, or came before it and is seen here.
        if (mailbox.isEmpty()) LockSupport.parkNanos(this, nanos);
        asleep.set(false);
    }

    private long elapsedNanos() {
        return System.nanoTime() - originNanos;
    }

    private boolean inLoop() {
        return Thread.currentThread().equals(thread);
    }

    @Override
    public void stop() {
        closed = true;
        LockSupport.unpark(thread);
    }

    @Override
    public void close() {
        stop();
        if (inLoop()) return;
        try {
            thread.join();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
