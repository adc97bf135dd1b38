package meridian.replica.pool;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import meridian.protocol.committee.Peer;
import meridian.protocol.wire.Bytes;

/// Acts that execution would accept and that no executed block carries yet. Their senders repeat them, so
/// forgetting one costs only time.
public final class ActPool {
    private static final int MAX_ACTS = 64;
    private static final int MAX_PER_SENDER = 4;

    /// An act, who first offered it, since when it has waited, and the lowest height at which it may be ordered.
    public record Waiting(Bytes act, Peer sender, long sinceNanos, long firstHeight) {}

    private final Map<Bytes, Waiting> waiting = new LinkedHashMap<>();

    public void add(Bytes act, Peer sender, long nowNanos, long firstHeight) {
        long fromSender = waiting.values().stream()
                .filter(other -> other.sender().equals(sender))
                .count();
        if (waiting.size() < MAX_ACTS && fromSender < MAX_PER_SENDER) {
            waiting.putIfAbsent(act, new Waiting(act, sender, nowNanos, firstHeight));
        }
    }

    /// The oldest first.
    public List<Waiting> waiting() {
        return List.copyOf(waiting.values());
    }

    public void remove(Collection<Bytes> acts) {
        acts.forEach(waiting::remove);
    }

    /// The sender is gone, and may come back wanting something else.
    public void forget(Peer sender) {
        waiting.values().removeIf(each -> each.sender().equals(sender));
    }

    public void clear() {
        waiting.clear();
    }
}
