package meridian.transport.io;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/// The threads on which a gateway process's loops take their turns. See `journal/beat.md`.
///
/// While calls are few, each job gets a thread at once. While they are many, the pool is *on the beat*: a job wakes
/// nobody, and one thread does all that has gathered, and then rests until the next beat. A payment passes a dozen
/// loops, and waking a thread for each costs more than the work, which then runs on cold caches too. Whenever jobs are
/// left waiting, be it behind one that hangs, each beat adds a thread. Any thread may call it.
public final class BeatPool implements Executor {
    public static final BeatPool OF_PROCESS = new BeatPool("pool", Duration.ofMillis(4));

    /// So many calls within a window put it on the beat for a while, and half keep it there. They take about a core.
    static final int MANY_CALLS = 100;

    /// The same where CPU is short, as when their code is still being compiled.
    static final int SEVERAL_CALLS = 16;

    private static final long AFTER_A_TICK_NANOS = 50_000;
    private static final long WINDOW_NANOS = 100_000_000;
    private static final long BUSY_NANOS = 500_000_000;
    private static final long REVIEW_NANOS = 500_000_000;
    private static final int BEATS_IN_A_TICK = 3;

    /// Each job that has waited for so many beats gets a thread, as when many banks wait for one disk.
    private static final int BEATS_OF_A_STALL = 10;

    /// Keeps deadlines comparable by subtraction.
    private static final long MAX_DELAY_NANOS = Long.MAX_VALUE / 4;

    private record Job(Runnable work, long sinceNanos) {}

    private record Timer(long dueNanos, long sequence, Runnable task) {}

    private final long originNanos = System.nanoTime();
    private final BeatLength length;
    private final Executor threads;
    private final Thread clock;
    private final List<Runnable> atEachBeat = new CopyOnWriteArrayList<>();
    private volatile boolean isOnTheBeat;
    private volatile long nextBeatNanos;

    // Guarded by this.
    private final Queue<Job> jobs = new ArrayDeque<>();
    private final Queue<Timer> timers =
            new PriorityQueue<>(Comparator.comparingLong(Timer::dueNanos).thenComparingLong(Timer::sequence));
    private long timersSet;
    private boolean hasRestingThread;
    private boolean isRinging;
    private long windowNanos;
    private int calls;
    private long busyUntilNanos;
    private long reviewedNanos;

    /// It has no thread until it is given work.
    public BeatPool(String name, Duration usualBeat) {
        this(name, new BeatLength(usualBeat, BeatLength::busyPartOfHost));
    }

    BeatPool(String name, BeatLength length) {
        this.length = length;
        threads = Executors.newCachedThreadPool(new DefaultThreadFactory(name, true));
        clock = Thread.ofPlatform().name(name + "-clock").daemon().unstarted(this::keepTime);
    }

    /// Counts a call of the kind that passes many loops.
    public synchronized void noteCall() {
        long now = now();
        if (now - windowNanos > WINDOW_NANOS) {
            windowNanos = now;
            calls = 0;
        }
        if (++calls >= SEVERAL_CALLS / 2 && now - reviewedNanos > REVIEW_NANOS) {
            reviewedNanos = now;
            execute(length::review);
        }
        int many = length.isCpuShort() ? SEVERAL_CALLS : MANY_CALLS;
        if (calls < (isOnTheBeat ? many / 2 : many)) return;
        busyUntilNanos = now + BUSY_NANOS;
        if (isOnTheBeat) return;
        isOnTheBeat = true;
        wakeClock();
    }

    /// See [meridian.protocol.port.Loop#busyTickNanos].
    public long tickNanos() {
        return isOnTheBeat ? BEATS_IN_A_TICK * length.nanos() : 0;
    }

    public boolean isOnTheBeat() {
        return isOnTheBeat;
    }

    /// Jobs may run together, and may block.
    @Override
    public void execute(Runnable job) {
        if (!queues(job)) threads.execute(job);
    }

    /// Runs a task that cannot hang, up to a beat late. Tasks run one at a time, in the order of their times.
    public synchronized void after(long delayNanos, Runnable task) {
        var timer = new Timer(now() + Math.clamp(delayNanos, 0, MAX_DELAY_NANOS), timersSet++, task);
        timers.add(timer);
        if (!isOnTheBeat && timers.element().sequence == timer.sequence) wakeClock();
    }

    /// Runs a task that cannot hang at each beat, and once more when the beat ends.
    void atEachBeat(Runnable task) {
        atEachBeat.add(task);
    }

    void noLongerAtEachBeat(Runnable task) {
        atEachBeat.remove(task);
    }

    private synchronized boolean queues(Runnable job) {
        if (isOnTheBeat) jobs.add(new Job(job, now()));
        return isOnTheBeat;
    }

    private void wakeClock() {
        if (clock.getState() == Thread.State.NEW) clock.start();
        else LockSupport.unpark(clock);
    }

    /// On the beat it only steps in when every other thread is held up.
    private void keepTime() {
        while (true) {
            if (isOnTheBeat) beatIfDue(true);
            else ringTimers();
            LockSupport.parkNanos(this, clocksRestNanos());
        }
    }

    private synchronized long clocksRestNanos() {
        if (isOnTheBeat) return 2 * length.nanos();
        return timers.isEmpty() ? MAX_DELAY_NANOS : timers.element().dueNanos - now();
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

    /// Null if this thread is not needed.
    private @Nullable Runnable nextJob() {
        beatIfDue(true);
        while (true) {
            synchronized (this) {
                if (!jobs.isEmpty()) return jobs.remove().work;
                if (hasRestingThread || !isOnTheBeat) return null;
                hasRestingThread = true;
            }
            LockSupport.parkNanos(this, nextBeatNanos - now());
            synchronized (this) {
                hasRestingThread = false;
            }
            beatIfDue(false);
        }
    }

    /// @param mayNeedHelp false for a thread that has rested, behind which jobs have only gathered
    private void beatIfDue(boolean mayNeedHelp) {
        long now = now();
        if (now < nextBeatNanos) return;
        int helpers;
        synchronized (this) {
            if (now < nextBeatNanos || !isOnTheBeat) return;
            nextBeatNanos = now + untilBeat();
            isOnTheBeat = now < busyUntilNanos;
            if (!isOnTheBeat) wakeClock();
            helpers = !isOnTheBeat ? jobs.size() : mayNeedHelp && !hasRestingThread ? helpersAt(now) : 0;
        }
        // Sockets come first, so that after a pause no timeout overtakes the message that makes it needless.
        atEachBeat.forEach(Runnable::run);
        ringTimers();
        for (int i = 0; i < helpers; i++) threads.execute(this::work);
    }

    /// Beats come just after the wall clock's ticks, so that a timer for one of those is not a beat late.
    private long untilBeat() {
        long beatNanos = length.nanos();
        long wallNanos = ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now());
        return beatNanos - Math.floorMod(wallNanos - AFTER_A_TICK_NANOS, beatNanos);
    }

    private int helpersAt(long now) {
        long beatNanos = length.nanos();
        int stalled = 0;
        for (Job job : jobs) {
            if (now - job.sinceNanos < BEATS_OF_A_STALL * beatNanos) break;
            stalled++;
        }
        return Math.max(stalled, !jobs.isEmpty() && now - jobs.element().sinceNanos > beatNanos ? 1 : 0);
    }

    private void ringTimers() {
        var due = new ArrayList<Runnable>();
        synchronized (this) {
            if (isRinging) return;
            isRinging = true;
            for (long now = now(); !timers.isEmpty() && timers.element().dueNanos <= now; )
                due.add(timers.remove().task);
        }
        due.forEach(Runnable::run);
        synchronized (this) {
            isRinging = false;
        }
    }

    private long now() {
        return System.nanoTime() - originNanos;
    }
}
