package meridian.transport.loop;

import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;

/// A loop on a [SocketThread], or on a thread of its own while that is crowded.
///
/// The sockets are read after each short turn, and before any timer. So a peer's backlog keeps no other peer's message
/// out of a fair mailbox, and after a pause a timeout does not overtake the message that makes it needless.
public final class SocketLoop implements RunningLoop {
    /// After this long, the sockets and the other loops get the thread.
    private static final long TURN_NANOS = 500_000;

    static final long LONG_TURN_NANOS = 2_000_000;

    /// A loop with this many long turns in a second may be waiting for its disk, and leaves a shared thread for a
    /// second. Any loop has a few, when its thread loses the core.
    private static final int MANY_LONG_TURNS = 8;

    /// So does a loop that has not emptied its mailbox for this long. While the sockets keep the thread busy it gets
    /// few turns, so its load looks light however far it falls behind.
    private static final long BEHIND_NANOS = 100_000_000;

    private static final long SECOND_NANOS = 1_000_000_000;

    private final Queue<Runnable> mailbox = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean turnPlanned = new AtomicBoolean();
    private final ReentrantLock inTurn = new ReentrantLock();
    private final AtomicLong busyNanos = new AtomicLong();
    private final AtomicLong movedNanos = new AtomicLong();
    private final Runnable turn = this::turn;
    private final Runnable turnsAway = this::turnsAway;
    private final String name;
    private final SocketThread home;
    private final Consumer<Throwable> onFailure;
    private volatile boolean isAway;
    private volatile boolean ended;
    private volatile long slowNanos = System.nanoTime() - SECOND_NANOS;
    private long countedFromNanos = slowNanos;
    private int longTurns;
    private long wokenNanos;
    private volatile long beatNanos = System.nanoTime();
    private long reviewedBusyNanos;
    private double load;

    SocketLoop(String name, SocketThread home, Consumer<Throwable> onFailure) {
        this.name = name;
        this.home = home;
        this.onFailure = onFailure;
    }

    @Override
    public void post(Runnable task) {
        if (ended) return;
        mailbox.add(task);
        planTurn();
    }

    @Override
    public void postUnhurried(Runnable task) {
        home.whenFree(() -> post(task));
    }

    @Override
    public void after(long delayNanos, Runnable task) {
        home.schedule(delayNanos, () -> post(task));
    }

    /// On a shared thread it keeps to a beat, so a single pause may be shorter or longer by half.
    @Override
    public void every(Duration pause, Runnable task) {
        long nanos = pause.toNanos();
        long lateNanos = home.isShared() ? Math.floorMod(nanoTime() - beatNanos + nanos / 2, nanos) - nanos / 2 : 0;
        after(nanos - lateNanos, () -> {
            task.run();
            every(pause, task);
        });
    }

    @Override
    public long busyTickNanos() {
        return Crew.OF_PROCESS.tickNanos();
    }

    /// The periodic tasks of both then share a wake-up, and what they send shares a packet.
    public void keepInStepWith(SocketLoop other) {
        beatNanos = other.beatNanos;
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

    /// The part of the time for which it would keep a thread from others, over about the last five calls. All loops
    /// are busy for a moment after a pause of the ledger, and leaving just then would only prolong it.
    double takeLoad(long spanNanos) {
        long recentNanos = busyNanos() - reviewedBusyNanos;
        reviewedBusyNanos += recentNanos;
        load += ((double) recentNanos / spanNanos - load) / 5;
        return System.nanoTime() - slowNanos < SECOND_NANOS ? 1 : load;
    }

    boolean isAway() {
        return isAway;
    }

    void setAway(boolean away) {
        isAway = away;
    }

    public boolean hasEnded() {
        return ended;
    }

    private void planTurn() {
        if (turnPlanned.get()) return;
        long nowNanos = System.nanoTime();
        movedNanos.lazySet(nowNanos);
        if (!turnPlanned.compareAndSet(false, true)) return;
        wokenNanos = nowNanos;
        if (isAway) home.runAway(turnsAway);
        else home.run(turn);
    }

    private void turn() {
        if (!runTasks()) return;
        if (isAway) home.runAway(turnsAway);
        else home.runAfterSockets(turn);
    }

    private void turnsAway() {
        boolean hasMore = true;
        while (hasMore) hasMore = runTasks();
    }

    /// Says whether the caller must see to another turn.
    private boolean runTasks() {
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
        if (spentNanos > LONG_TURN_NANOS && home.isShared()) tookLong(startNanos + spentNanos);
        if (ended) return false;
        if (!mailbox.isEmpty()) {
            if (startNanos - wokenNanos > BEHIND_NANOS && home.isShared()) leave(startNanos + spentNanos);
            return true;
        }
        // A post either sees this and plans a turn, or came before it and is seen here.
        turnPlanned.set(false);
        if (!mailbox.isEmpty()) planTurn();
        return false;
    }

    private void tookLong(long nowNanos) {
        if (nowNanos - countedFromNanos > SECOND_NANOS) {
            countedFromNanos = nowNanos;
            longTurns = 0;
        }
        if (++longTurns >= MANY_LONG_TURNS) leave(nowNanos);
    }

    private void leave(long nowNanos) {
        slowNanos = nowNanos;
        isAway = true;
    }

    @Override
    public String toString() {
        return name;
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
    }
}
