package meridian.transport.network;

import io.netty.channel.Channel;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import meridian.protocol.committee.Peer;
import meridian.protocol.flow.TokenBucket;
import meridian.protocol.message.Lane;
import org.jspecify.annotations.Nullable;

/// The peers that have dialled in, and the bound on how many streams each may hold. Thread-safe. Callers may come by
/// the thousand, on threads that include those of ordering and results, so the nodes and each bank have their own lock.
final class Callers {
    private static final System.Logger LOG = System.getLogger(Callers.class.getName());
    private static final int SESSIONS_PER_BANK = 8;

    /// One, and its dead predecessor until that is noticed.
    private static final int CONNECTIONS_PER_NODE_LANE = 2;

    private static final int LOG_PAUSE_SECONDS = 5;

    private record NodeLane(Peer.Node node, Lane lane) {}

    private final Endpoint endpoint;
    private final Function<Peer.Node, RemoteNode> remoteNodes;
    private final Map<Peer.Gateway, RemoteGateway> gateways = new ConcurrentHashMap<>();
    private final Map<Integer, Set<Peer.Gateway>> sessionsByBank = new ConcurrentHashMap<>();
    private final Map<NodeLane, Deque<Stream>> nodes = new HashMap<>();
    private final AtomicLong refusals = new AtomicLong();
    private final TokenBucket warnings = new TokenBucket(1, Duration.ofNanos(1), System.nanoTime());

    Callers(Endpoint endpoint, Function<Peer.Node, RemoteNode> remoteNodes) {
        this.endpoint = endpoint;
        this.remoteNodes = remoteNodes;
    }

    @Nullable
    RemoteGateway gateway(Peer.Gateway peer) {
        return gateways.get(peer);
    }

    List<Peer.Node> nodes() {
        synchronized (nodes) {
            return nodes.keySet().stream().map(NodeLane::node).toList();
        }
    }

    long refusals() {
        return refusals.get();
    }

    Stream.Owner owner(Lane lane, Channel channel, Consumer<Peer> onAuthenticated) {
        return new Stream.Owner() {
            private @Nullable Peer peer;

            @Override
            public void opened(Stream stream, Hello hello) {
                switch (hello.sender()) {
                    case Peer.Node node -> addNode(new NodeLane(node, lane), stream, hello.session());
                    case Peer.Gateway gateway -> addGateway(gateway, lane, stream, channel);
                }
                peer = hello.sender();
                onAuthenticated.accept(hello.sender());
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

    private void addNode(NodeLane key, Stream stream, long session) {
        synchronized (nodes) {
            stream.welcome();
            Deque<Stream> held = nodes.computeIfAbsent(key, _ -> new ArrayDeque<>());
            held.add(stream);
            if (held.size() > CONNECTIONS_PER_NODE_LANE) held.remove().close("replaced: the node dialled again");
            remoteNodes.apply(key.node).dialledIn(session);
        }
    }

    private void removeNode(NodeLane key, Stream stream) {
        synchronized (nodes) {
            Deque<Stream> held = nodes.get(key);
            if (held != null && held.remove(stream) && held.isEmpty()) nodes.remove(key);
        }
    }

    /// The receiver is told under the bank's lock, so that it hears of one gateway's comings and goings in order.
    private void addGateway(Peer.Gateway peer, Lane lane, Stream stream, Channel channel) {
        Set<Peer.Gateway> sessions = sessionsOf(peer.bank());
        synchronized (sessions) {
            if (!sessions.contains(peer) && sessions.size() >= SESSIONS_PER_BANK) {
                String bank = endpoint.directory().roster().bank(peer.bank()).name();
                throw new Refusal("too_many_gateways", bank + " has " + SESSIONS_PER_BANK + " already");
            }
            stream.welcome();
            sessions.add(peer);
            gateways.computeIfAbsent(peer, _ -> new RemoteGateway(endpoint)).attach(lane, stream, channel.eventLoop());
            if (lane == Lane.VOTES) endpoint.receiver().connected(peer);
        }
    }

    private void removeGateway(Peer.Gateway peer, Lane lane, Stream stream) {
        Set<Peer.Gateway> sessions = sessionsOf(peer.bank());
        synchronized (sessions) {
            RemoteGateway gateway = gateways.get(peer);
            if (gateway == null || !gateway.detach(lane, stream)) return;
            if (gateway.isGone()) {
                gateways.remove(peer);
                sessions.remove(peer);
            }
            if (lane == Lane.VOTES && endpoint.isRunning()) endpoint.receiver().disconnected(peer);
        }
    }

    private Set<Peer.Gateway> sessionsOf(int bank) {
        return sessionsByBank.computeIfAbsent(bank, _ -> new HashSet<>());
    }

    private void turnedAway(Channel channel, String reason) {
        if (reason.startsWith("closed")) return;
        refusals.incrementAndGet();
        warn("refused " + channel.remoteAddress() + ": " + reason);
    }

    /// Anyone can provoke these, so they must not be able to fill the disk.
    private void warn(String message) {
        if (warnings.tryTake(LOG_PAUSE_SECONDS, System.nanoTime())) LOG.log(Level.WARNING, message);
    }
}
