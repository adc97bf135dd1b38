package meridian.replica.ledger;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/// Steps that run in order, behind the thread that adds them. Another core takes them if one is free, and that thread
/// does whatever is left when it needs the result. So it never waits for a helper that has not begun.
final class Handoff {
    private final Parallel parallel;
    private final Queue<Runnable> steps = new ConcurrentLinkedQueue<>();
    /// Guarded by the monitor. It stays set if a step throws.
    private boolean isInStep;

    Handoff(Parallel parallel) {
        this.parallel = parallel;
    }

    void add(Runnable step) {
        steps.add(step);
    }

    /// Wakes the helper for the steps so far.
    void offer() {
        parallel.offer(this::finish);
    }

    /// Returns once every step so far has run, here or elsewhere.
    synchronized void finish() {
        if (isInStep) throw new IllegalStateException("a step has failed on another thread");
        for (Runnable step; (step = steps.poll()) != null; ) {
            isInStep = true;
            step.run();
            isInStep = false;
        }
    }
}
