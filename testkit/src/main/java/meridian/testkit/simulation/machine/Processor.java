package meridian.testkit.simulation.machine;

/// A machine's cores. Work is free until they are limited. From then on it holds up the task that does it, and the
/// threads that are busy share the cores equally, as under an operating system's time slices.
public final class Processor {
    private final Scheduler scheduler;
    private final Tally tally = new Tally();
    private Costs costs = Costs.FREE;
    private double cores = Double.POSITIVE_INFINITY;
    private double stretch = 1;

    Processor(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /// The count may be a fraction, for a core that is shared with another machine.
    public void limit(double coreCount, Costs ofWork) {
        cores = coreCount;
        costs = ofWork;
    }

    public boolean isLimited() {
        return cores < Double.POSITIVE_INFINITY;
    }

    public Tally tally() {
        return tally;
    }

    public Costs costs() {
        return costs;
    }

    /// Charges the running task for this much time on a core.
    public void work(long nanos) {
        tally.add(Tally.Deed.WORK_NANOS, nanos);
        scheduler.block((long) (nanos * stretch));
    }

    /// A task begins, beside the other threads that are busy.
    void share(int busyThreads) {
        stretch = Math.max(1, busyThreads / cores);
    }
}
