package meridian.replica.catchup;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import meridian.protocol.committee.Committee;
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
        return suppliers().stream()
                .filter(peer -> offersOf(peer).stream().anyMatch(offer -> offer.height() == height))
                .toList();
    }

    /// Whether so many peers hold it that one of them is likely to be honest.
    boolean isWidelyHeld(long height) {
        return support(height) > context.status().roster().committee().faults();
    }

    /// The height of the newest wanted snapshot among those that are most widely held.
    Optional<Long> best(Predicate<SnapshotOffer> wanted) {
        return suppliers().stream()
                .flatMap(peer -> offersOf(peer).stream())
                .distinct()
                .filter(wanted)
                .map(SnapshotOffer::height)
                .max(Comparator.comparingInt(this::support).thenComparing(Comparator.naturalOrder()));
    }

    private int support(long height) {
        return Math.min(
                holders(height).size(), context.status().roster().committee().faults() + 1);
    }

    /// A node that is far behind has an old roster, so the handovers say who the members are now.
    private List<Peer.Node> suppliers() {
        Committee inOffice = context.follower().epochs().current();
        return context.tree().sourcesFor(context.self(), true).stream()
                .filter(peer -> !shunned.contains(peer))
                .sorted(Comparator.comparing(peer -> inOffice.seatOf(peer.name()) != Committee.NO_SEAT))
                .toList();
    }

    private List<SnapshotOffer> offersOf(Peer.Node peer) {
        return offers.getOrDefault(peer, List.of());
    }
}
