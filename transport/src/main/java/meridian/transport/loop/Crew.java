package meridian.transport.loop;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/// The threads on which a gateway process's [PoolLoop]s take their turns. See `journal/hand-overs.md`.
///
/// A payment passes a dozen loops, and waking a thread for each costs more than the work. So a job wakes a thread only
/// if none is at work, or if jobs have waited for longer than its patience, be it behind one that hangs. So work
/// gathers only as far as the threads are behind, unless the host is nearly full: see [Gathering]. Any thread may call
/// it.
public final class Crew implements Executor {
    public static final Crew OF_PROCESS = new Crew("pool", Duration.ofMillis(1), Gathering::busyPartOfHost);

    /// Each job that has waited so many times the patience gets a thread, as when many banks wait for one disk.
    private static final int STALL = 40;

    private static final long REVIEW_NANOS = 250_000_000;

    /// Keeps deadlines comparable by subtraction.
    private static final long MAX_DELAY_NANOS = Long.MAX_VALUE / 4;

    private record Job(Runnable work, long sinceNanos) {}

    private record Timer(long dueNanos, long sequence, Runnable task) {}

    private final long originNanos = System.nanoTime();
    private final long patienceNanos;
    private final Gathering gathering;
    private final Executor threads;
    private final Thread clock;
    private final Runnable work = this::work;

    // Guarded by this.
    private final Queue<Job> jobs = new ArrayDeque<>();
    private final Queue<Timer> timers =
            new PriorityQueue<>(Comparator.comparingLong(Timer::dueNanos).thenComparingLong(Timer::sequence));
    private long timersSet;
    private int working;
    private int jobsSinceReview;
    private long reviewedNanos;
    private long alarmNanos = MAX_DELAY_NANOS;

    /// It has no thread until it is given work.
    Crew(String name, Duration patience, DoubleSupplier busyPartOfHost) {
        gathering = new Gathering(busyPartOfHost);
        patienceNanos = patience.toNanos();
        threads = Executors.newCachedThreadPool(new DefaultThreadFactory(name, true));
        clock = Thread.ofPlatform().name(name + "-clock").daemon().unstarted(this::keepTime);
    }

    /// Jobs may run together, and may block.
    @Override
    public void execute(Runnable job) {
        long now = now();
        synchronized (this) {
            jobs.add(new Job(job, now));
            count(now);
            if (working > 0 || restNanos() > 0) {
                setAlarm(now + patienceNanos());
                return;
            }
            working = 1;
        }
        threads.execute(work);
    }

    /// Runs a task that cannot hang. Tasks run one at a time, in the order of their times.
    public synchronized void after(long delayNanos, Runnable task) {
        long dueNanos = now() + Math.clamp(delayNanos, 0, MAX_DELAY_NANOS);
        timers.add(new Timer(dueNanos, timersSet++, task));
        setAlarm(dueNanos);
    }

    /// See [meridian.protocol.port.Loop#busyTickNanos].
    long tickNanos() {
        return gathering.tickNanos();
    }

    /// For how long a thread of this process that has run out of work should rest, before it looks for more.
    public long restNanos() {
        return gathering.restNanos();
    }

    private long patienceNanos() {
        return Math.max(patienceNanos, restNanos() / 2);
    }

    private void count(long now) {
        jobsSinceReview++;
        if (now - reviewedNanos < REVIEW_NANOS) return;
        double perSecond = jobsSinceReview * 1e9 / (now - reviewedNanos);
        jobs.add(new Job(() -> gathering.review(perSecond), now));
        jobsSinceReview = 0;
        reviewedNanos = now;
    }

    /// A wake-up that is nearly as early will do.
    private void setAlarm(long nanos) {
        if (nanos >= alarmNanos - patienceNanos() / 2) return;
        alarmNanos = nanos;
        if (clock.getState() == Thread.State.NEW) clock.start();
        else LockSupport.unpark(clock);
    }

    private void work() {
        for (Runnable job; (job = nextJob()) != null; ) {
            try {
                job.run();
            } catch (RuntimeException | Error failure) {
                Thread.currentThread().getUncaughtExceptionHandler().uncaughtException(Thread.currentThread(), failure);
            }
        }
    }

    private synchronized @Nullable Runnable nextJob() {
        if (!jobs.isEmpty()) return jobs.remove().work;
        working--;
        return null;
    }

    private void keepTime() {
        while (true) {
            takeDue().forEach(Runnable::run);
            for (int helpers = enlistHelpers(); helpers > 0; helpers--) threads.execute(work);
            LockSupport.parkNanos(this, untilAlarm());
        }
    }

    private synchronized List<Runnable> takeDue() {
        alarmNanos = 0;
        var due = new ArrayList<Runnable>();
        for (long now = now(); !timers.isEmpty() && timers.element().dueNanos <= now; ) due.add(timers.remove().task);
        return due;
    }

    private synchronized int enlistHelpers() {
        long now = now();
        int helpers = 0;
        for (Job job : jobs) {
            long limitNanos = helpers > 0 ? STALL * patienceNanos : working > 0 ? patienceNanos() : 0;
            if (now - job.sinceNanos < limitNanos) break;
            helpers++;
        }
        working += helpers;
        return helpers;
    }

    /// While threads are at work it looks once in each patience, and timers share those wake-ups.
    private synchronized long untilAlarm() {
        long now = now();
        alarmNanos = working > 0 || !jobs.isEmpty()
                ? now + patienceNanos()
                : timers.isEmpty() ? MAX_DELAY_NANOS : timers.element().dueNanos;
        return alarmNanos - now;
    }

    private long now() {
        return System.nanoTime() - originNanos;
    }
}
