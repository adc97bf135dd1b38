package meridian.client.host;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import meridian.transport.loop.SocketLoop;
import meridian.transport.loop.SocketThread;
import meridian.transport.network.NetworkThreads;

/// Puts a process's gateways in groups. Those of a group share the connections that payments take, so a node gets one
/// packet from several and sends them one. Each has its own thread, since its disk may hang. Thread-safe.
final class Groups implements AutoCloseable {
    /// With more, the first to sign would wait too long for the last.
    private static final int GATEWAYS_PER_GROUP = 8;

    /// One gateway's loop, and the threads for its network.
    record Place(SocketLoop loop, NetworkThreads lanes) {}

    private record Group(SocketThread thread, NetworkThreads lanes) {}

    /// For benchmarks: the nodes then see what they would if every bank ran its own process. It is off otherwise,
    /// since it costs them a packet for each bank. See `journal/benchmark.md`.
    private final boolean hasOwnConnections = Boolean.getBoolean("meridian.ownConnections");

    private final NetworkThreads threads = new NetworkThreads();
    private final List<Group> groups = new ArrayList<>();

    /// The place is free again once its loop has ended.
    synchronized Place join(String name, Consumer<Throwable> onFailure) {
        Group group = groups.stream()
                .filter(each -> each.thread.loopCount() < GATEWAYS_PER_GROUP)
                .findFirst()
                .orElseGet(this::addGroup);
        NetworkThreads lanes = hasOwnConnections ? threads.withUrgentLanesOn(group.thread) : group.lanes;
        return new Place(group.thread.newLoop(name, onFailure), lanes);
    }

    private Group addGroup() {
        var thread = new SocketThread("gateways-" + groups.size(), true);
        groups.add(new Group(thread, threads.withUrgentLanesOn(thread)));
        return groups.getLast();
    }

    @Override
    public synchronized void close() {
        groups.forEach(group -> group.thread.close());
        threads.close();
    }
}
