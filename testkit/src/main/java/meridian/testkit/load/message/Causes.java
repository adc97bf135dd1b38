package meridian.testkit.load.message;

import java.util.Map;
import java.util.TreeMap;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import tools.jackson.databind.node.ObjectNode;

/// Counts by cause the payments that a call left open, or that timed out. Any thread may add to it.
final class Causes implements Writable {
    private static final int MAX_CAUSE_BYTES = 1000;

    private final Map<String, Long> counts = new TreeMap<>();

    synchronized void add(String cause, long payments) {
        counts.merge(cause, payments, Long::sum);
    }

    /// Adds what another host wrote.
    void addAll(Reader other) {
        for (int left = other.u32(); left > 0; left--) add(other.text(MAX_CAUSE_BYTES), other.u64());
    }

    @Override
    public synchronized void write(Writer out) {
        out.list(counts.entrySet(), (each, count) -> each.text(count.getKey()).u64(count.getValue()));
    }

    synchronized void addTo(ObjectNode json) {
        counts.forEach(json::put);
    }
}
