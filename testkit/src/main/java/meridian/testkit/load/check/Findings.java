package meridian.testkit.load.check;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// Counts what was wrong, and describes the first few. Any thread may add to it.
public final class Findings implements Writable {
    private static final int MAX_EXAMPLES = 5;
    private static final int MAX_EXAMPLE_CHARS = 1000;

    private final List<String> examples = new ArrayList<>();
    private long count;

    public synchronized void add(Supplier<String> description) {
        if (count++ >= MAX_EXAMPLES) return;
        String text = description.get();
        examples.add(text.substring(0, Math.min(text.length(), MAX_EXAMPLE_CHARS)));
    }

    public void addAll(Findings other) {
        addAll(other.count(), other.examples());
    }

    /// Adds what another host wrote.
    public void addAll(Reader other) {
        addAll(other.u64(), other.list(MAX_EXAMPLES, each -> each.text(4 * MAX_EXAMPLE_CHARS)));
    }

    private synchronized void addAll(long more, List<String> described) {
        described.forEach(example -> add(() -> example));
        count += more - described.size();
    }

    @Override
    public synchronized void write(Writer out) {
        out.u64(count).list(examples, Writer::text);
    }

    public synchronized long count() {
        return count;
    }

    public synchronized List<String> examples() {
        return List.copyOf(examples);
    }
}
