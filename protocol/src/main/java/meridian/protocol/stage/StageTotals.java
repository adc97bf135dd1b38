package meridian.protocol.stage;

import java.util.EnumMap;
import java.util.Map;

/// Some certified operations, and the time that all of them together spent in each stage.
public record StageTotals(long operations, Map<Stage, Double> seconds) {
    public static final StageTotals NONE = new StageTotals(0, Map.of());

    public double secondsIn(Stage stage) {
        return seconds.getOrDefault(stage, 0.0);
    }

    /// For one operation. Zero if there was none.
    public double meanSecondsIn(Stage stage) {
        return operations <= 0 ? 0 : secondsIn(stage) / operations;
    }

    public StageTotals plus(StageTotals other) {
        return combined(other, 1);
    }

    public StageTotals since(StageTotals earlier) {
        return combined(earlier, -1);
    }

    private StageTotals combined(StageTotals other, int sign) {
        var sums = new EnumMap<Stage, Double>(Stage.class);
        for (Stage stage : Stage.values()) sums.put(stage, secondsIn(stage) + sign * other.secondsIn(stage));
        return new StageTotals(operations + sign * other.operations, sums);
    }
}
