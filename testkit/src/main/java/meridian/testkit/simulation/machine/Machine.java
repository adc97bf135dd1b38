package meridian.testkit.simulation.machine;

import java.time.Duration;
import java.time.Instant;

/// What outlives the processes of one host: its name, site, wall clock and speed.
public final class Machine {
    /// The wall clock of every correct machine when a simulation begins.
    public static final long START_MILLIS =
            Instant.parse("2027-01-04T08:00:00Z").toEpochMilli();

    private static final long USUAL_WAKE_NANOS = 50_000;
    /// Even an empty task takes time, so a loop that keeps posting to itself cannot stop the clock.
    private static final long USUAL_TASK_NANOS = 1_000;

    private final String name;
    private final int site;
    private final Scheduler scheduler;
    private final Dice dice;
    private final Processor processor;
    private long busyTickNanos;
    private long clockErrorMillis;
    private long clockStepMillis;
    private long taskNanos = USUAL_TASK_NANOS;
    private long longestWakeNanos = USUAL_WAKE_NANOS;

    public Machine(String name, int site, Scheduler scheduler, Dice dice) {
        this.name = name;
        this.site = site;
        this.scheduler = scheduler;
        this.dice = dice;
        this.processor = new Processor(scheduler);
    }

    public String name() {
        return name;
    }

    public int site() {
        return site;
    }

    public Scheduler scheduler() {
        return scheduler;
    }

    public Dice dice() {
        return dice;
    }

    public Processor processor() {
        return processor;
    }

    /// Puts the wall clock this far from the true time, ahead or behind. No process sees a step, as after a long drift.
    public void setClockError(Duration error) {
        clockErrorMillis = error.toMillis();
    }

    /// Makes the wall clock jump to this far beyond its error, in a step that a process can see.
    public void setClockStep(Duration step) {
        clockStepMillis = step.toMillis();
    }

    /// Makes each sleeping loop take up to this long to wake, as on an overloaded host.
    public void slowDown(Duration longestWake) {
        longestWakeNanos = Math.max(1, longestWake.toNanos());
    }

    /// Makes every task take this long, so that a loop can fall behind its mailbox.
    public void setTaskCost(Duration cost) {
        taskNanos = Math.max(USUAL_TASK_NANOS, cost.toNanos());
    }

    /// Has its loops say that their process is busy: see [meridian.protocol.port.Loop#busyTickNanos].
    public void setBusyTick(Duration tick) {
        busyTickNanos = tick.toNanos();
    }

    long busyTickNanos() {
        return busyTickNanos;
    }

    public void restoreSpeed() {
        taskNanos = USUAL_TASK_NANOS;
        longestWakeNanos = USUAL_WAKE_NANOS;
    }

    long wallMillis() {
        return wallNanos() / 1_000_000;
    }

    long wallNanos() {
        return unsteppedNanos() + clockStepMillis * 1_000_000;
    }

    long unsteppedNanos() {
        return (START_MILLIS + clockErrorMillis) * 1_000_000 + scheduler.nowNanos();
    }

    long taskNanos() {
        return taskNanos;
    }

    long drawWakeNanos() {
        return dice.nextLong(longestWakeNanos);
    }

    @Override
    public String toString() {
        return name;
    }
}
