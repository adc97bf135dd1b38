package meridian.testkit.chaos.check;

import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import meridian.testkit.chaos.history.Promise;

/// How often each promise was put to the test, and how it was broken.
public final class Findings {
    private static final int MAX_EXAMPLES = 8;

    private final long startEpochMillis;
    private final long[] checks = new long[Promise.values().length];
    private final long[] violations = new long[Promise.values().length];
    private final Map<Promise, List<String>> examples = new EnumMap<>(Promise.class);

    Findings(long startEpochMillis) {
        this.startEpochMillis = startEpochMillis;
    }

    boolean require(Promise promise, boolean holds, Supplier<String> otherwise) {
        checks[promise.ordinal()]++;
        if (!holds && violations[promise.ordinal()]++ < MAX_EXAMPLES) {
            examples.computeIfAbsent(promise, _ -> new ArrayList<>()).add(otherwise.get());
        }
        return holds;
    }

    /// The wall-clock time, and the time since the run began.
    String when(long micros) {
        return "%s (%.1f s)".formatted(Instant.ofEpochMilli(startEpochMillis + micros / 1000), micros / 1e6);
    }

    public Set<Promise> broken() {
        return examples.keySet();
    }

    List<String> lines() {
        var lines = new ArrayList<String>();
        lines.add("%-64s %12s %10s".formatted("PROMISE", "CHECKS", "BROKEN"));
        for (Promise promise : Promise.values()) {
            int i = promise.ordinal();
            lines.add("%-64s %12d %10d".formatted(promise.words(), checks[i], violations[i]));
        }
        examples.forEach((promise, all) -> all.forEach(each -> lines.add("BROKEN: " + promise.words() + ": " + each)));
        return lines;
    }
}
