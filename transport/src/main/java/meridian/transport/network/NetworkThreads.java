package meridian.transport.network;

import io.netty.channel.EventLoop;
import java.util.List;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.Lane;
import meridian.transport.io.IoThreads;
import meridian.transport.loop.SocketThread;
import org.jspecify.annotations.Nullable;

/// The I/O threads of a process, which any number of networks may share. Receivers check signatures on them, so each
/// lane has its own, and so have gateways, watchers and strangers: a vote waits for none of those.
public final class NetworkThreads implements AutoCloseable {
    /// So many banks' results are written by the thread that makes them, which saves a hand-off. One thread writes
    /// about
    /// 50,000 frames a second, and a bank takes at most about 500.
    private static final int BANKS_WITHOUT_HAND_OFF = 32;

    private final SocketThread votes;
    private final SocketThread gateways;
    private final IoThreads results;
    private final IoThreads data;
    private final IoThreads bulk;
    private final IoThreads queries;
    private final IoThreads watchers;
    private final IoThreads lobby;
    private final @Nullable EventLoop urgent;
    private final @Nullable EventLoop asking;
    private final SharedConnections onUrgent;
    private final SharedConnections onBulk;
    private final SharedConnections onAsking = new SharedConnections();

    /// Sized to this machine.
    public NetworkThreads() {
        this(usualWidth());
    }

    /// @param width the number of threads for questions, and for watchers. Data and results each get twice as many
    public NetworkThreads(int width) {
        votes = new SocketThread("io-votes");
        gateways = new SocketThread("io-gateways");
        results = new IoThreads("io-results", 2 * width);
        data = new IoThreads("io-data", 2 * width);
        bulk = new IoThreads("io-bulk", 1);
        queries = new IoThreads("io-queries", width);
        watchers = new IoThreads("io-watchers", width);
        lobby = new IoThreads("io-lobby", 2 * width);
        urgent = null;
        asking = null;
        onUrgent = new SharedConnections();
        onBulk = new SharedConnections();
    }

    private NetworkThreads(
            NetworkThreads shared,
            @Nullable EventLoop urgent,
            SharedConnections onUrgent,
            SharedConnections onBulk,
            @Nullable EventLoop asking) {
        votes = shared.votes;
        gateways = shared.gateways;
        results = shared.results;
        data = shared.data;
        bulk = shared.bulk;
        queries = shared.queries;
        watchers = shared.watchers;
        lobby = shared.lobby;
        this.urgent = urgent;
        this.onUrgent = onUrgent;
        this.onBulk = onBulk;
        this.asking = asking;
    }

    private static int usualWidth() {
        return Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 2);
    }

    /// The same threads, but with the lanes that a payment waits for on this one, where the gateways that are given
    /// the result share their connections. They share those for letters too. Only the original is closed.
    public NetworkThreads withUrgentLanesOn(SocketThread thread) {
        return new NetworkThreads(this, thread.eventLoop(), new SharedConnections(), new SharedConnections(), null);
    }

    /// The same urgent lanes, for gateways that also share their connections for questions, on one of those threads.
    public NetworkThreads sharingQuestions() {
        return new NetworkThreads(this, urgent, onUrgent, onBulk, queries.next());
    }

    /// The thread of the votes lanes between nodes.
    public SocketThread votes() {
        return votes;
    }

    /// The thread of the first banks' votes lanes, which carry their results.
    public SocketThread gateways() {
        return gateways;
    }

    SharedConnections sharedOn(EventLoop thread) {
        if (thread.equals(asking)) return onAsking;
        if (urgent != null && thread.equals(bulk.next())) return onBulk;
        return thread.equals(urgent) ? onUrgent : new SharedConnections();
    }

    /// Whether this gateway's results go out on one of several threads, and not on [#gateways].
    public static boolean isHandedOff(Peer.Gateway gateway) {
        return gateway.bank() >= BANKS_WITHOUT_HAND_OFF;
    }

    EventLoop next(Lane lane, Peer peer) {
        if (lane != Lane.VOTES || !(peer instanceof Peer.Gateway gateway)) return next(lane);
        return isHandedOff(gateway) ? results.next() : gateways.eventLoop();
    }

    EventLoop next(Lane lane) {
        if (urgent != null && (lane == Lane.VOTES || lane == Lane.DATA)) return urgent;
        return switch (lane) {
            case VOTES -> votes.eventLoop();
            case DATA -> data.next();
            case BULK -> bulk.next();
            case QUERIES -> asking != null ? asking : queries.next();
        };
    }

    EventLoop nextForWatcher() {
        return watchers.next();
    }

    /// Where callers stay until they have proved who they are.
    IoThreads lobby() {
        return lobby;
    }

    @Override
    public void close() {
        List.of(lobby, results, data, bulk, queries, watchers).forEach(IoThreads::close);
        gateways.close();
        votes.close();
    }
}
