package meridian.protocol.port;

import java.time.Duration;

/// A mailbox whose tasks run one at a time, in the order posted, with the clocks that they may read. State belongs
/// to one loop, and loops pass each other immutable values. Every method may be called from any thread.
public interface Loop {
    void post(Runnable task);

    /// Like [#post], but other work may overtake the task for a few milliseconds.
    default void postUnhurried(Runnable task) {
        post(task);
    }

    /// Timers cannot be cancelled: a task checks whether it is still wanted.
    void after(long delayNanos, Runnable task);

    /// Never goes back. Only differences mean anything, and only within one process.
    long nanoTime();

    /// May be wrong and may jump, so it may affect speed but never safety.
    long wallMillis();

    /// The same clock, as finely as the loop can read it.
    default long wallNanos() {
        return wallMillis() * 1_000_000;
    }

    /// Runs as the wall clock does, but takes none of its steps. Only differences mean anything.
    default long unsteppedNanos() {
        return nanoTime();
    }

    /// While its process is busy and its host is short of CPU, work should gather until a [tick][#untilTick] of this
    /// length, or of a multiple. It is zero otherwise.
    default long busyTickNanos() {
        return 0;
    }

    default boolean gathersWork() {
        return busyTickNanos() > 0;
    }

    /// The time until the wall clock's next multiple of this, at which other machines may act too.
    default long untilTick(long tickNanos) {
        return tickNanos - Math.floorMod(wallNanos(), tickNanos);
    }

    default void after(Duration delay, Runnable task) {
        after(delay.toNanos(), task);
    }

    /// Runs the task for as long as the loop lives, with this pause before each run.
    default void every(Duration pause, Runnable task) {
        after(pause, () -> {
            task.run();
            every(pause, task);
        });
    }
}
