package meridian.testkit.simulation.machine;

import java.util.ArrayDeque;
import java.util.Collection;
import meridian.protocol.port.Loop;

/// A thread with a mailbox. It takes a random moment to wake, so loops interleave differently with each seed, and a
/// task that blocks on the disk holds up only its own loop.
final class SimLoop implements Loop {

    private final SimProcess process;
    private final Scheduler scheduler;
    private final ArrayDeque<Runnable> mailbox = new ArrayDeque<>();
    private final Runnable runNext = this::runNext;
    private final Runnable wake;
    private boolean awake;
    private long busyUntilNanos;

    SimLoop(SimProcess process) {
        this.process = process;
        this.scheduler = process.machine().scheduler();
        this.wake = () -> process.run(runNext);
    }

    @Override
    public void post(Runnable task) {
        if (scheduler.isBlocked()) after(0, task);
        else enqueue(task);
    }

    @Override
    public void after(long delayNanos, Runnable task) {
        scheduler.at(Math.addExact(scheduler.nowNanos(), Math.max(0, delayNanos)), () -> enqueue(task));
    }

    @Override
    public long nanoTime() {
        return process.nanoTime();
    }

    @Override
    public long wallMillis() {
        return process.machine().wallMillis();
    }

    @Override
    public long wallNanos() {
        return process.machine().wallNanos();
    }

    @Override
    public long unsteppedNanos() {
        return process.machine().unsteppedNanos();
    }

    @Override
    public long busyTickNanos() {
        return process.machine().busyTickNanos();
    }

    /// Takes a task that lasts this long.
    void holdUp(long nanos) {
        post(() -> busyUntilNanos = scheduler.nowNanos() + nanos);
    }

    boolean isBusy() {
        return awake || busyUntilNanos > scheduler.nowNanos();
    }

    Collection<Runnable> waiting() {
        return mailbox;
    }

    private void enqueue(Runnable task) {
        if (!process.isAlive()) return;
        mailbox.add(task);
        if (awake) return;
        awake = true;
        scheduler.at(
                Math.max(
                        busyUntilNanos, scheduler.nowNanos() + process.machine().drawWakeNanos()),
                wake);
    }

    private void runNext() {
        Processor processor = process.machine().processor();
        if (processor.isLimited()) processor.share(process.busyLoops());
        mailbox.remove().run();
        busyUntilNanos = Math.max(
                busyUntilNanos, scheduler.nowNanos() + process.machine().taskNanos());
        awake = !mailbox.isEmpty();
        if (awake) scheduler.at(busyUntilNanos, wake);
    }
}
