package meridian.replica.catchup;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.FollowMessage.SnapshotOffer;

/// Which snapshots the peers say that they hold. None of it is proved. On the snapshot loop.
final class SnapshotMarket {
    private final Context context;
    private final Shunned shunned;
    private final Map<Peer.Node, List<SnapshotOffer>> offers = new HashMap<>();

    SnapshotMarket(Context context, Shunned shunned) {
        this.context = context;
        this.shunned = shunned;
    }

    void offered(Peer.Node peer, List<SnapshotOffer> snapshots) {
        offers.put(peer, snapshots);
    }

    /// The peers to fetch a snapshot from, members last.
    List<Peer.Node> holders(long height) {
        return suppliers().stream().filter(peer -> offers(peer, height)).toList();
    }

    /// The core and standby nodes that have answered with no snapshot.
    List<Peer.Node> emptyHanded() {
        return suppliers().stream()
                .filter(peer -> context.mayHoldSeat(peer) && List.of().equals(offers.get(peer)))
                .toList();
    }

    /// Whether f+1 core or standby nodes offer it, of which one is honest. One that is shunned counts: it is often this
    /// node that was slow.
    boolean isWidelyHeld(long height) {
        return offers.keySet().stream()
                        .filter(peer -> context.mayHoldSeat(peer) && offers(peer, height))
                        .count()
                > context.faults();
    }

    /// The height of the newest wanted snapshot among those that are most widely held.
    Optional<Long> best(Predicate<SnapshotOffer> wanted) {
        return suppliers().stream()
                .flatMap(peer -> offersOf(peer).stream())
                .distinct()
                .filter(wanted)
                .map(SnapshotOffer::height)
                .max(Comparator.comparingLong(this::support).thenComparing(Comparator.naturalOrder()));
    }

    /// Any number of watchers may lie, so theirs counts for nothing.
    private long support(long height) {
        return Math.min(holders(height).stream().filter(context::mayHoldSeat).count(), context.faults() + 1);
    }

    private List<Peer.Node> suppliers() {
        return context.sources(true).stream()
                .filter(peer -> !shunned.contains(peer))
                .sorted(Comparator.comparing(context::isInOffice))
                .toList();
    }

    private boolean offers(Peer.Node peer, long height) {
        return offersOf(peer).stream().anyMatch(offer -> offer.height() == height);
    }

    private List<SnapshotOffer> offersOf(Peer.Node peer) {
        return offers.getOrDefault(peer, List.of());
    }
}
