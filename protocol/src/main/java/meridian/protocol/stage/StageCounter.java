package meridian.protocol.stage;

import java.util.EnumMap;
import java.util.List;

/// Adds up the time that operations spend in one process's stages. Thread-safe.
public final class StageCounter {
    private final List<Stage> stages;

    /// A long would overflow within a day of full load.
    private final double[] nanos;

    private long operations;

    public StageCounter(List<Stage> stages) {
        this.stages = stages;
        nanos = new double[stages.size()];
    }

    /// Counts operations that went through the stages together.
    ///
    /// @param endNanos when each stage ended. One that ended before an earlier stage did takes no time
    public synchronized void add(int count, long startNanos, long... endNanos) {
        operations += count;
        long reachedNanos = startNanos;
        for (int stage = 0; stage < endNanos.length; stage++) {
            long tookNanos = Math.max(0, endNanos[stage] - reachedNanos);
            nanos[stage] += (double) tookNanos * count;
            reachedNanos += tookNanos;
        }
    }

    /// Adds a stage that ended later to operations that are already counted.
    public synchronized void extend(Stage stage, int count, long tookNanos) {
        nanos[stages.indexOf(stage)] += (double) tookNanos * count;
    }

    public synchronized StageTotals totals() {
        var seconds = new EnumMap<Stage, Double>(Stage.class);
        for (int stage = 0; stage < nanos.length; stage++) seconds.put(stages.get(stage), nanos[stage] / 1e9);
        return new StageTotals(operations, seconds);
    }
}
