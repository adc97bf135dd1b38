package meridian.client.post;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import meridian.protocol.committee.Peer;

/// How far each relay is from this gateway, by how soon it has lately answered a call to listen.
final class Distances {
    /// A smaller difference is noise, and not another site.
    private static final long SAME_PLACE_NANOS = 5_000_000;

    /// A queue only ever adds to a round trip. So a longer one is believed slowly, by this much for each answer.
    private static final long DRIFT_NANOS = 1_000_000;

    private final Map<Peer.Node, Long> roundTripNanos = new HashMap<>();
    private final Set<Peer.Node> timed = new HashSet<>();
    private long askedNanos;

    /// All relays have just been asked.
    void asked(long now) {
        askedNanos = now;
        timed.clear();
    }

    void answered(Peer.Node relay, long arrivedNanos) {
        if (arrivedNanos - askedNanos >= 0 && timed.add(relay))
            roundTripNanos.merge(relay, arrivedNanos - askedNanos, (old, fresh) -> Math.min(old + DRIFT_NANOS, fresh));
    }

    /// Those of the relays that no other is clearly nearer than.
    List<Peer.Node> nearestOf(List<Peer.Node> relays) {
        long leastNanos = relays.stream().mapToLong(this::to).min().orElse(0);
        return relays.stream()
                .filter(relay -> to(relay) - leastNanos <= SAME_PLACE_NANOS)
                .toList();
    }

    private long to(Peer.Node relay) {
        return roundTripNanos.getOrDefault(relay, Long.MAX_VALUE);
    }
}
