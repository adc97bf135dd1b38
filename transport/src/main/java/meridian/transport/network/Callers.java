package meridian.transport.network;

import io.netty.channel.Channel;
import java.lang.System.Logger.Level;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.Lane;
import org.jspecify.annotations.Nullable;

/// The peers that have dialled in, and the bound on how many streams each may hold. Thread-safe.
final class Callers {
    private static final System.Logger LOG = System.getLogger(Callers.class.getName());
    private static final int SESSIONS_PER_BANK = 8;

    /// One, and its dead predecessor until that is noticed.
    private static final int CONNECTIONS_PER_NODE_LANE = 2;

    private static final long LOG_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(5);

    private record NodeLane(Peer.Node node, Lane lane) {}

    private final Endpoint endpoint;
    private final Function<Peer.Node, RemoteNode> remoteNodes;
    private final Map<Peer.Gateway, RemoteGateway> gateways = new ConcurrentHashMap<>();
    private final Map<NodeLane, Deque<Stream>> nodes = new HashMap<>();
    private final AtomicLong refusals = new AtomicLong();
    private long nextLogNanos = System.nanoTime();

    Callers(Endpoint endpoint, Function<Peer.Node, RemoteNode> remoteNodes) {
        this.endpoint = endpoint;
        this.remoteNodes = remoteNodes;
    }

    @Nullable
    RemoteGateway gateway(Peer.Gateway peer) {
        return gateways.get(peer);
    }

    synchronized List<Peer.Node> nodes() {
        return nodes.keySet().stream().map(NodeLane::node).toList();
    }

    long refusals() {
        return refusals.get();
    }

    Stream.Owner owner(Lane lane, Channel channel, Runnable onAuthenticated) {
        return new Stream.Owner() {
            private @Nullable Peer peer;

            @Override
            public void opened(Stream stream, Hello hello) {
                switch (hello.sender()) {
                    case Peer.Node node -> addNode(new NodeLane(node, lane), stream, hello.session());
                    case Peer.Gateway gateway -> addGateway(gateway, lane, stream, channel);
                }
                peer = hello.sender();
                onAuthenticated.run();
            }

            @Override
            public void closed(Stream stream, String reason) {
                switch (peer) {
                    case null -> turnedAway(channel, reason);
                    case Peer.Node node -> removeNode(new NodeLane(node, lane), stream);
                    case Peer.Gateway gateway -> removeGateway(gateway, lane, stream);
                }
                if (peer != null && (reason.startsWith("malformed") || reason.startsWith("greedy")))
                    warn("cut off " + endpoint.directory().nameOf(peer) + ": " + reason);
            }
        };
    }

    private synchronized void addNode(NodeLane key, Stream stream, long session) {
        stream.welcome();
        Deque<Stream> held = nodes.computeIfAbsent(key, _ -> new ArrayDeque<>());
        held.add(stream);
        if (held.size() > CONNECTIONS_PER_NODE_LANE) held.remove().close("replaced: the node dialled again");
        remoteNodes.apply(key.node).dialledIn(session);
    }

    private synchronized void removeNode(NodeLane key, Stream stream) {
        Deque<Stream> held = nodes.get(key);
        if (held != null && held.remove(stream) && held.isEmpty()) nodes.remove(key);
    }

    /// The receiver is told under the lock, so that it hears of one gateway's comings and goings in order.
    private synchronized void addGateway(Peer.Gateway peer, Lane lane, Stream stream, Channel channel) {
        if (!gateways.containsKey(peer) && sessionsOf(peer.bank()) >= SESSIONS_PER_BANK) {
            throw new Refusal(
                    "too_many_gateways",
                    endpoint.directory().roster().bank(peer.bank()).name() + " has " + SESSIONS_PER_BANK + " already");
        }
        stream.welcome();
        gateways.computeIfAbsent(peer, _ -> new RemoteGateway(endpoint)).attach(lane, stream, channel.eventLoop());
        if (lane == Lane.VOTES) endpoint.receiver().connected(peer);
    }

    private synchronized void removeGateway(Peer.Gateway peer, Lane lane, Stream stream) {
        RemoteGateway gateway = gateways.get(peer);
        if (gateway == null || !gateway.detach(lane, stream)) return;
        if (gateway.isGone()) gateways.remove(peer);
        if (lane == Lane.VOTES && endpoint.isRunning()) endpoint.receiver().disconnected(peer);
    }

    private long sessionsOf(int bank) {
        return gateways.keySet().stream().filter(peer -> peer.bank() == bank).count();
    }

    private void turnedAway(Channel channel, String reason) {
        if (reason.startsWith("closed")) return;
        refusals.incrementAndGet();
        warn("refused " + channel.remoteAddress() + ": " + reason);
    }

    /// Anyone can provoke these, so they must not be able to fill the disk.
    private synchronized void warn(String message) {
        if (System.nanoTime() - nextLogNanos < 0) return;
        nextLogNanos = System.nanoTime() + LOG_PAUSE_NANOS;
        LOG.log(Level.WARNING, message);
    }
}
