package meridian.transport.network;

import io.netty.channel.EventLoop;
import java.util.List;
import meridian.protocol.message.Lane;
import meridian.transport.io.IoThreads;
import meridian.transport.loop.SocketThread;
import org.jspecify.annotations.Nullable;

/// The I/O threads of a process, which any number of networks may share. Receivers check signatures on them, so each
/// lane has its own, and so have gateways, watchers and strangers: a vote waits for none of those.
public final class NetworkThreads implements AutoCloseable {
    private final SocketThread votes;
    private final SocketThread gateways;
    private final IoThreads data;
    private final IoThreads bulk;
    private final IoThreads queries;
    private final IoThreads watchers;
    private final IoThreads lobby;
    private final @Nullable EventLoop urgent;
    private final SharedConnections onUrgent = new SharedConnections();

    /// Sized to this machine.
    public NetworkThreads() {
        this(Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 2));
    }

    /// @param width the number of threads for questions, and for watchers. The data lane gets twice as many
    public NetworkThreads(int width) {
        votes = new SocketThread("io-votes");
        gateways = new SocketThread("io-gateways");
        data = new IoThreads("io-data", 2 * width);
        bulk = new IoThreads("io-bulk", 1);
        queries = new IoThreads("io-queries", width);
        watchers = new IoThreads("io-watchers", width);
        lobby = new IoThreads("io-lobby", 2 * width);
        urgent = null;
    }

    private NetworkThreads(NetworkThreads shared, EventLoop urgent) {
        votes = shared.votes;
        gateways = shared.gateways;
        data = shared.data;
        bulk = shared.bulk;
        queries = shared.queries;
        watchers = shared.watchers;
        lobby = shared.lobby;
        this.urgent = urgent;
    }

    /// The same threads, but with the lanes that a payment waits for on this one, where the gateways that are given
    /// the result share their connections. Only the original is closed.
    public NetworkThreads withUrgentLanesOn(SocketThread thread) {
        return new NetworkThreads(this, thread.eventLoop());
    }

    /// The thread of the votes lanes between nodes.
    public SocketThread votes() {
        return votes;
    }

    /// The thread of the gateways' votes lanes, which carry their results.
    public SocketThread gateways() {
        return gateways;
    }

    SharedConnections sharedOn(EventLoop thread) {
        return thread.equals(urgent) ? onUrgent : new SharedConnections();
    }

    EventLoop next(Lane lane, boolean toGateway) {
        if (urgent != null && (lane == Lane.VOTES || lane == Lane.DATA)) return urgent;
        return switch (lane) {
            case VOTES -> (toGateway ? gateways : votes).eventLoop();
            case DATA -> data.next();
            case BULK -> bulk.next();
            case QUERIES -> queries.next();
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
        List.of(lobby, data, bulk, queries, watchers).forEach(IoThreads::close);
        gateways.close();
        votes.close();
    }
}
