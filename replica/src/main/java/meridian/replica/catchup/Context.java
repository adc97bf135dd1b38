package meridian.replica.catchup;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.FollowMessage;
import meridian.protocol.proof.Anchor;
import meridian.protocol.proof.Handover;
import meridian.replica.follower.Follower;
import meridian.replica.follower.FollowerSettings;
import meridian.replica.follower.FollowerStatus;
import meridian.replica.follower.SkippedAudit;
import meridian.replica.port.Platform;
import meridian.replica.storage.ChainView;
import meridian.replica.storage.StoredBlock;

/// What every part of catching up needs to know about its own node. Any loop may use it.
final class Context {
    private static final int FOLLOWER_BANDWIDTH_FACTOR = 3;

    private final Platform platform;
    private final Follower follower;
    private final SkippedAudit skipped;
    private volatile Consumer<List<StoredBlock>> inspector = _ -> {};
    private volatile RelayTree tree;

    Context(Platform platform, Follower follower) {
        this.platform = platform;
        this.follower = follower;
        this.skipped = new SkippedAudit(platform, follower);
        this.tree = new RelayTree(follower.status().roster());
    }

    Platform platform() {
        return platform;
    }

    Follower follower() {
        return follower;
    }

    SkippedAudit skipped() {
        return skipped;
    }

    void inspectWith(Consumer<List<StoredBlock>> check) {
        inspector = check;
    }

    void inspect(List<StoredBlock> certified) {
        inspector.accept(certified);
    }

    FollowerSettings settings() {
        return follower.settings();
    }

    FollowerStatus status() {
        return follower.status();
    }

    Peer.Node self() {
        return new Peer.Node(follower.name());
    }

    RelayTree tree() {
        RelayTree latest = tree.updated(status().roster());
        tree = latest;
        return latest;
    }

    /// Every node to draw on, the most preferred first: see [RelayTree#sourcesFor]. An empty or old disk has an old
    /// roster,
    /// whose nodes may all be gone, so those that only the network knows come last.
    List<Peer.Node> sources(boolean bulk) {
        var sources = new LinkedHashSet<>(tree().sourcesFor(self(), bulk));
        sources.addAll(platform.network().knownNodes());
        sources.remove(self());
        return List.copyOf(sources);
    }

    boolean isMember() {
        return tree().isMember(self());
    }

    /// Whether the peer is one of those among which at most f lie. A node that is far behind has an old roster, so the
    /// handovers say who the members are now.
    boolean mayHoldSeat(Peer.Node peer) {
        return tree().mayVote(peer) || isInOffice(peer);
    }

    boolean isInOffice(Peer.Node peer) {
        return follower.epochs().current().seatOf(peer.name()) != Committee.NO_SEAT;
    }

    int faults() {
        return follower.epochs().current().faults();
    }

    long epoch() {
        return follower.epochs().epoch();
    }

    long patienceNanos() {
        return settings().patience().toNanos();
    }

    long bulkBytesPerSecond() {
        return settings().bulkBytesPerSecond() * (isMember() ? 1 : FOLLOWER_BANDWIDTH_FACTOR);
    }

    /// One message's worth of what a peer in `epoch` lacks.
    List<Handover> handoversFrom(long epoch) {
        return follower.epochs().pageFrom(epoch);
    }

    /// Proves a stored height to a peer, from the restart above it if there is one.
    Optional<Anchor> anchor(ChainView chain, long height) {
        return chain.anchor(height, follower.epochs());
    }

    void send(Peer.Node to, FollowMessage message) {
        platform.network().send(to, message);
    }
}
