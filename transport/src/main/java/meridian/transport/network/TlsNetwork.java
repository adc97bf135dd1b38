package meridian.transport.network;

import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import meridian.protocol.chain.Limits;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Signer;
import meridian.protocol.message.Lane;
import meridian.protocol.message.Message;
import meridian.protocol.message.Messages;
import meridian.protocol.port.Network;
import meridian.protocol.port.Receiver;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Roster;
import meridian.transport.io.IoThreads;
import org.jspecify.annotations.Nullable;

/// The network of one node, or of one bank's gateway.
///
/// - Sending never blocks. Messages to one peer on one lane arrive in order, except across a reconnect. They are
///   dropped when the lane's queue is full or the peer cannot be reached.
/// - Messages are decoded on an I/O thread, which calls the receiver directly.
/// - The receiver hears at once when a peer's process dies, and after about 3 s when the peer falls silent.
public final class TlsNetwork implements Network, AutoCloseable {
    private final Endpoint endpoint;
    private final Map<Peer.Node, RemoteNode> nodes = new ConcurrentHashMap<>();
    private final Callers callers;
    private final EventLoop loopback;
    private final @Nullable Acceptor acceptor;
    private volatile Predicate<Peer.Node> wanted = _ -> true;

    private TlsNetwork(Endpoint endpoint, @Nullable InetSocketAddress listen) {
        this.endpoint = endpoint;
        this.callers = new Callers(endpoint, this::node);
        this.loopback = endpoint.threads().next(Lane.VOTES);
        this.acceptor = listen == null ? null : new Acceptor(endpoint, callers, listen);
    }

    /// Takes the port at once, but turns peers away until [#start].
    ///
    /// @throws meridian.transport.process.StartupException if it cannot listen
    public static TlsNetwork forNode(
            NetworkThreads threads,
            Hash ledger,
            String name,
            Signer identity,
            Roster roster,
            InetSocketAddress listen) {
        var self = new Peer.Node(name);
        return new TlsNetwork(
                new Endpoint(ledger, self, newSession(), new TlsIdentity(identity), threads, new Directory(roster)),
                listen);
    }

    public static TlsNetwork forGateway(NetworkThreads threads, Hash ledger, int bank, Signer identity, Roster roster) {
        long session = newSession();
        var self = new Peer.Gateway(bank, session);
        return new TlsNetwork(
                new Endpoint(ledger, self, session, new TlsIdentity(identity), threads, new Directory(roster)), null);
    }

    private static long newSession() {
        return new SecureRandom().nextLong() & Long.MAX_VALUE;
    }

    /// Starts to connect. What was sent before has been waiting.
    public void start(Receiver receiver) {
        endpoint.start(receiver);
        nodes.values().forEach(RemoteNode::hurry);
    }

    /// Has it dial only these nodes, and those that have dialled in. Any other is as one that cannot be reached.
    public void dialOnly(Predicate<Peer.Node> these) {
        wanted = these;
    }

    /// Has a gateway's handshakes wait for those of other banks' writers while this holds, which it may only under
    /// version 3 of the rules. It is asked on any thread.
    public TlsNetwork yieldingWhile(BooleanSupplier isSpare) {
        endpoint.yieldWhile(isSpare);
        return this;
    }

    /// The core and standby nodes that have a connection to this one.
    public Set<Peer.Node> urgentCallers() {
        return callers.nodes().stream().filter(endpoint.directory()::isUrgent).collect(Collectors.toSet());
    }

    /// Follows a change of the roster: cuts off revoked keys, and redials nodes that have moved.
    public synchronized void update(Roster roster) {
        var next = new Directory(roster);
        Directory previous = endpoint.directory();
        if (next.equals(previous)) return;
        endpoint.pin(next);
        nodes.forEach((peer, node) -> {
            if (!Objects.equals(previous.addressOf(peer), next.addressOf(peer))) node.moved();
            node.hurry(); // A refusal may have been the old roster's doing.
        });
    }

    @Override
    public List<Peer.Node> knownNodes() {
        return endpoint.directory().roster().nodes().stream().map(Node::peer).toList();
    }

    @Override
    public void send(Peer to, Message message) {
        route(to, message, encode(message));
    }

    @Override
    public void broadcast(Collection<? extends Peer> to, Message message) {
        if (to.isEmpty()) return;
        ByteBuffer frame = encode(message);
        for (Peer peer : to) route(peer, message, frame);
    }

    private static ByteBuffer encode(Message message) {
        ByteBuffer frame = Frames.of(out -> Messages.write(out, message));
        if (frame.limit() - Frames.HEADER_BYTES > Limits.MESSAGE_BYTES) {
            throw new IllegalArgumentException(message.getClass().getName() + " is over the size limit");
        }
        return frame;
    }

    private void route(Peer to, Message message, ByteBuffer frame) {
        if (to.equals(self())) {
            IoThreads.execute(loopback, () -> {
                if (endpoint.isRunning()) endpoint.receiver().receive(to, message);
            });
        } else if (to instanceof Peer.Node peer && (nodes.containsKey(peer) || mayDial(peer))) {
            node(peer).send(message.lane(), frame);
        } else {
            RemoteGateway gateway = to instanceof Peer.Gateway peer ? callers.gateway(peer) : null;
            if (gateway != null) gateway.send(message.lane(), frame);
            else endpoint.traffic(message.lane()).droppedMessages.increment();
        }
    }

    private boolean mayDial(Peer.Node peer) {
        return isListed(peer) && wanted.test(peer);
    }

    private boolean isListed(Peer peer) {
        return endpoint.directory().lists(peer);
    }

    private RemoteNode node(Peer.Node peer) {
        RemoteNode known = nodes.get(peer);
        return known != null ? known : nodes.computeIfAbsent(peer, _ -> new RemoteNode(endpoint, peer));
    }

    /// How others know this process.
    public Peer self() {
        return endpoint.self();
    }

    /// For each node that cannot be reached, the reason, led by a stable code such as `wrong_genesis`.
    public SortedMap<String, String> problems() {
        var problems = new TreeMap<String, String>();
        nodes.forEach((peer, node) -> {
            String problem = node.problem();
            if (problem != null && isListed(peer)) problems.put(peer.name(), problem);
        });
        return problems;
    }

    public Traffic traffic(Lane lane) {
        return endpoint.traffic(lane);
    }

    public int connectionCount() {
        return endpoint.connectionCount();
    }

    /// How many callers have been turned away.
    public long refusals() {
        return callers.refusals();
    }

    /// How many connections were closed because their peer held most of the shared buffers.
    long evictions() {
        return endpoint.evictions();
    }

    /// Leaves the threads running, since they may be shared.
    @Override
    public void close() {
        endpoint.close();
        if (acceptor != null) acceptor.close();
    }
}
