package meridian.testkit.load.check;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/// Counts what was wrong, and describes the first few.
public final class Findings {
    private static final int MAX_EXAMPLES = 5;

    private final List<String> examples = new ArrayList<>();
    private long count;
    private long timedOut;

    public void add(Supplier<String> description) {
        if (count++ < MAX_EXAMPLES) examples.add(description.get());
    }

    void addTimedOut() {
        timedOut++;
    }

    /// Messages that ended in a certified rejection because their limit passed, which is not wrong.
    public long timedOut() {
        return timedOut;
    }

    public long count() {
        return count;
    }

    public List<String> examples() {
        return List.copyOf(examples);
    }
}
