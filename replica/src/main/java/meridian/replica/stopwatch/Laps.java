package meridian.replica.stopwatch;

import java.util.NavigableMap;
import java.util.TreeMap;
import meridian.protocol.stage.Stage;
import meridian.protocol.stage.StageCounter;
import meridian.protocol.stage.StageTotals;
import org.jspecify.annotations.Nullable;

/// When each uncertified block ended each of its stages at this member.
final class Laps {
    private static final int OUTCOME = Stage.AT_MEMBER.indexOf(Stage.OUTCOME);

    private static final class Lap {
        final long startNanos;
        final @Nullable Long[] endNanos = new Long[Stage.AT_MEMBER.size()];
        int operations;

        Lap(long startNanos) {
            this.startNanos = startNanos;
        }
    }

    private final NavigableMap<Long, Lap> byHeight = new TreeMap<>();
    private final StageCounter counter = new StageCounter(Stage.AT_MEMBER);

    /// A block that is proposed again after a view change replaces the first, whose time then counts as the pool's.
    void proposed(long height, long pooledNanos, long proposedNanos) {
        var lap = new Lap(pooledNanos);
        lap.endNanos[0] = proposedNanos;
        byHeight.put(height, lap);
    }

    void holds(long height, int operations) {
        Lap lap = byHeight.get(height);
        if (lap != null) lap.operations = operations;
    }

    /// What ends a stage for a block ends it for the block's ancestors too.
    void ended(Stage stage, long height, long nowNanos) {
        int index = Stage.AT_MEMBER.indexOf(stage);
        for (Lap lap : byHeight.headMap(height, true).reversed().values()) {
            if (lap.endNanos[index] != null) return;
            lap.endNanos[index] = nowNanos;
        }
    }

    /// Only some blocks get a voted OUTCOME, so this says nothing of ancestors.
    void vouched(long height, long nowNanos) {
        Lap lap = byHeight.get(height);
        if (lap != null) lap.endNanos[OUTCOME] = nowNanos;
    }

    /// The others may certify a block without this member. The stage that it was still in is then its last.
    void certified(long height, long nowNanos) {
        var finished = byHeight.headMap(height, true);
        for (Lap lap : finished.values()) {
            long[] endNanos = new long[lap.endNanos.length];
            for (int stage = 0; stage < endNanos.length; stage++) {
                Long end = lap.endNanos[stage];
                endNanos[stage] = end != null ? end : stage == OUTCOME ? lap.startNanos : nowNanos;
            }
            counter.add(lap.operations, lap.startNanos, endNanos);
        }
        finished.clear();
    }

    void clear() {
        byHeight.clear();
    }

    StageTotals totals() {
        return counter.totals();
    }
}
