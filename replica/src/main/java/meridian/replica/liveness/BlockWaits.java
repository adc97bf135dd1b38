package meridian.replica.liveness;

import java.util.HashMap;
import java.util.Map;
import meridian.protocol.committee.Peer;
import meridian.replica.timing.Span;
import meridian.replica.timing.Timing;

/// The longest that a block has lately been awaited under each leader. A wait that came about under more than f
/// leaders did so under an honest one, so no change of leader will shorten it.
final class BlockWaits {
    private record Wait(long nanos, long seenNanos) {}

    private final Timing timing;
    private final Map<Peer.Node, Wait> byLeader = new HashMap<>();

    BlockWaits(Timing timing) {
        this.timing = timing;
    }

    /// A wait of half the longest keeps that in mind.
    void awaited(Peer.Node leader, long nanos, long nowNanos) {
        Wait longest = byLeader.get(leader);
        long longestNanos = longest == null ? 0 : longest.nanos();
        if (nanos > longestNanos / 2) byLeader.put(leader, new Wait(Math.max(nanos, longestNanos), nowNanos));
    }

    /// The longest wait that liars cannot have made up by leading badly.
    long underAnHonestLeaderNanos(int faults, long nowNanos) {
        byLeader.values().removeIf(wait -> nowNanos - wait.seenNanos() > timing.nanos(Span.DEMOTION));
        long[] waits =
                byLeader.values().stream().mapToLong(Wait::nanos).sorted().toArray();
        return waits.length > faults ? waits[waits.length - 1 - faults] : 0;
    }
}
