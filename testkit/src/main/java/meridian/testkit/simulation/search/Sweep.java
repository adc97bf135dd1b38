package meridian.testkit.simulation.search;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.function.Consumer;

/// Runs a range of seeds on several threads. The seeds share nothing, so the result does not depend on how many.
public final class Sweep {
    /// A seed takes about a second. One that takes this long is in an endless loop, and its thread is given up.
    private static final Duration STUCK = Duration.ofMinutes(5);

    private static final Duration REPORT_INTERVAL = Duration.ofMillis(100);

    /// The counts of the seeds that passed, and the failures by seed.
    public record Result(Counts passed, SortedMap<Long, AssertionError> failures) {}

    private record Job(long seed, long startedNanos) {}

    private final List<Plot> plots;
    private final long endSeed;
    private final int maxFailures;
    private final SortedMap<Long, AssertionError> failures = new TreeMap<>();
    private final ConcurrentMap<Thread, Job> jobs = new ConcurrentHashMap<>();
    private Counts passed = Counts.NONE;
    private long nextSeed;

    /// Plans a sweep.
    ///
    /// @param maxFailures no further seed is begun after this many have failed
    public Sweep(List<Plot> plots, long firstSeed, long seeds, int maxFailures) {
        this.plots = List.copyOf(plots);
        this.nextSeed = firstSeed;
        this.endSeed = firstSeed + seeds;
        this.maxFailures = maxFailures;
    }

    public Result run(int threads, Consumer<Result> progress) throws InterruptedException {
        List<Thread> workers = new ArrayList<>();
        for (int i = 0; i < threads; i++)
            workers.add(Thread.ofPlatform().daemon().name("seeds-" + i).start(this::work));
        for (Thread worker : workers) {
            while (!worker.join(REPORT_INTERVAL) && !isStuck(worker)) progress.accept(result());
        }
        return result();
    }

    private void work() {
        for (long seed = take(); seed < endSeed; seed = take()) {
            jobs.put(Thread.currentThread(), new Job(seed, System.nanoTime()));
            try {
                passed(play(seed));
            } catch (AssertionError failure) {
                failed(seed, failure);
            } catch (RuntimeException | Error e) {
                failed(seed, new AssertionError("seed " + seed + " could not be set up: " + e, e));
            }
        }
    }

    private Counts play(long seed) {
        return plots.stream().map(plot -> plot.run(seed)).reduce(Counts.ONE_SEED, Counts::plus);
    }

    private boolean isStuck(Thread worker) {
        Job job = jobs.get(worker);
        if (job == null || System.nanoTime() - job.startedNanos < STUCK.toNanos()) return false;
        var failure = new AssertionError("seed " + job.seed + " does not end");
        failure.setStackTrace(worker.getStackTrace());
        failed(job.seed, failure);
        return true;
    }

    private synchronized long take() {
        return failures.size() >= maxFailures ? endSeed : nextSeed++;
    }

    private synchronized void passed(Counts counts) {
        passed = passed.plus(counts);
    }

    private synchronized void failed(long seed, AssertionError failure) {
        failures.put(seed, failure);
    }

    private synchronized Result result() {
        return new Result(passed, new TreeMap<>(failures));
    }
}
