package meridian.transport.network;

import java.lang.System.Logger.Level;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.Lane;
import org.jspecify.annotations.Nullable;

/// Our way to one node: a dialler for each lane. The node counts as connected while its votes lane is. A gateway sends
/// its batches again on hearing of a connection, so it hears only once they have a lane, and whenever that reopens.
final class RemoteNode {
    static final Duration FORGET_AFTER = Duration.ofSeconds(10);

    private static final System.Logger LOG = System.getLogger(RemoteNode.class.getName());

    private final Endpoint endpoint;
    private final Peer.Node peer;
    private final List<Dialler> lanes;

    private final Set<Lane> openLanes = ConcurrentHashMap.newKeySet();

    private volatile @Nullable String problem;
    private volatile @Nullable InetAddress reachedAt;
    private volatile long usedNanos = System.nanoTime();

    RemoteNode(Endpoint endpoint, Peer.Node peer) {
        this.endpoint = endpoint;
        this.peer = peer;
        this.lanes = Arrays.stream(Lane.values())
                .map(lane -> new Dialler(endpoint, this, lane))
                .toList();
    }

    Peer.Node peer() {
        return peer;
    }

    /// Why the last attempt to reach it failed, or null if it did not.
    @Nullable
    String problem() {
        return problem;
    }

    /// Which of its name's addresses last worked.
    @Nullable
    InetAddress reachedAt() {
        return reachedAt;
    }

    void reached(@Nullable InetAddress address) {
        reachedAt = address;
    }

    void send(Lane lane, ByteBuffer frame) {
        if (!isUrgent()) usedNanos = System.nanoTime();
        lanes.get(lane.ordinal()).send(frame);
    }

    /// Whether its connections only cost pings. Everyone tries many watchers while searching for a source, and keeping
    /// all those connections would make their number grow with the square of the nodes.
    boolean isForgotten() {
        return !isUrgent() && System.nanoTime() - usedNanos >= FORGET_AFTER.toNanos();
    }

    boolean isUrgent() {
        Directory directory = endpoint.directory();
        return directory.isUrgent(peer) && directory.isUrgent(endpoint.self());
    }

    void open(Lane lane) {
        lanes.get(lane.ordinal()).open();
    }

    /// A new connection takes three round trips, so the lanes that a payment could wait for are opened early.
    void inUse() {
        open(Lane.VOTES);
        if (isUrgent()) open(Lane.DATA);
    }

    void hurry() {
        lanes.forEach(Dialler::hurry);
    }

    void moved() {
        lanes.forEach(Dialler::moved);
    }

    /// The node has dialled in, so it is up and will probably want an answer.
    void dialledIn(long session) {
        lanes.forEach(lane -> lane.dropUnless(session));
        hurry();
        open(Lane.VOTES);
    }

    void laneUp(Lane lane) {
        openLanes.add(lane);
        if (lane == Lane.VOTES) {
            if (problem != null) LOG.log(Level.INFO, "connected to " + peer.name());
            problem = null;
        }
        boolean sendsBatches = endpoint.self() instanceof Peer.Gateway && isUrgent();
        if (sendsBatches && lane == Lane.VOTES) open(Lane.DATA);
        Set<Lane> needed = sendsBatches ? Set.of(Lane.VOTES, Lane.DATA) : Set.of(Lane.VOTES);
        if (needed.contains(lane) && openLanes.containsAll(needed))
            endpoint.receiver().connected(peer);
    }

    void laneDown(Lane lane, String reason) {
        openLanes.remove(lane);
        if (lane != Lane.VOTES) {
            LOG.log(Level.DEBUG, () -> "lost the " + lane + " lane to " + peer.name() + ": " + reason);
            return;
        }
        String previous = problem;
        problem = reason;
        if (previous == null) endpoint.receiver().disconnected(peer);
        if (previous == null || !codeOf(previous).equals(codeOf(reason))) {
            LOG.log(Level.WARNING, "cannot reach " + peer.name() + ": " + reason);
        }
    }

    private static String codeOf(String reason) {
        return reason.substring(0, reason.indexOf(':'));
    }
}
