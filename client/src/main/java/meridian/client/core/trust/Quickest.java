package meridian.client.core.trust;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import meridian.protocol.committee.Peer;
import org.jspecify.annotations.Nullable;

/// Which of some nodes answers soonest. A read must wait for the COMMITs of what was certified early, and wins that
/// time back by staying in its own site.
final class Quickest {
    /// Nodes that are closer than this count as equal, so the gateways of one site stay spread over them.
    private static final long MARGIN_NANOS = 4_000_000;

    /// The last two, since any one may have waited for a handshake or a block.
    private record Times(long lastNanos, long earlierNanos) {
        long leastNanos() {
            return Math.min(lastNanos, earlierNanos);
        }
    }

    private final Map<Peer.Node, Times> times = new LinkedHashMap<>();
    private Peer.@Nullable Node chosen;

    Peer.@Nullable Node chosen() {
        return chosen;
    }

    void answered(Peer.Node node, long tookNanos) {
        times.merge(node, new Times(tookNanos, tookNanos), (old, _) -> new Times(tookNanos, old.lastNanos));
        choose();
    }

    /// It is passed over until it has been timed again.
    void failed(Peer.Node node) {
        if (times.remove(node) != null) choose();
    }

    void keepOnly(List<Peer.Node> nodes) {
        if (times.keySet().retainAll(nodes)) choose();
    }

    private void choose() {
        Times current = times.get(chosen);
        if (current == null) chosen = null;
        long toBeatNanos = current == null ? Long.MAX_VALUE : current.leastNanos() - MARGIN_NANOS;
        for (var each : times.entrySet()) {
            if (each.getValue().leastNanos() >= toBeatNanos) continue;
            chosen = each.getKey();
            toBeatNanos = each.getValue().leastNanos() - MARGIN_NANOS;
        }
    }
}
