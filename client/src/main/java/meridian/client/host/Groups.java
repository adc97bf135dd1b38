package meridian.client.host;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import meridian.transport.loop.SharedThreads;
import meridian.transport.loop.SocketLoop;
import meridian.transport.loop.SocketThread;
import meridian.transport.network.NetworkThreads;

/// Puts a process's gateways in groups. Those of a group share the connections that payments take, so a node gets one
/// packet from several and sends them one. Their loops run on the thread of those connections. Thread-safe.
final class Groups implements AutoCloseable {
    /// With more, the first to sign would wait too long for the last.
    private static final int GATEWAYS_PER_GROUP = 8;

    /// One gateway's loop, and the threads for its network.
    record Place(SocketLoop loop, NetworkThreads lanes) {}

    private record Group(SocketThread thread, NetworkThreads lanes, List<SocketLoop> loops) {
        boolean hasRoom() {
            loops.removeIf(SocketLoop::hasEnded);
            return loops.size() < GATEWAYS_PER_GROUP;
        }
    }

    /// For benchmarks: the nodes then see what they would if every bank ran its own process. It is off otherwise,
    /// since it costs them a packet for each bank. See `journal/benchmark.md`.
    private final boolean hasOwnConnections = Boolean.getBoolean("meridian.ownConnections");

    private final NetworkThreads threads = new NetworkThreads();
    private final SharedThreads urgent =
            new SharedThreads("gateways", Runtime.getRuntime().availableProcessors());
    private final List<Group> groups = new ArrayList<>();

    /// The place is free again once its loop has ended.
    synchronized Place join(String name, Consumer<Throwable> onFailure) {
        Group group = groups.stream().filter(Group::hasRoom).findFirst().orElseGet(this::addGroup);
        NetworkThreads lanes = hasOwnConnections ? threads.withUrgentLanesOn(group.thread) : group.lanes;
        group.loops.add(group.thread.newLoop(name, onFailure));
        group.loops.getLast().keepInStepWith(group.loops.getFirst());
        return new Place(group.loops.getLast(), lanes);
    }

    private Group addGroup() {
        SocketThread thread = urgent.next();
        groups.add(new Group(thread, threads.withUrgentLanesOn(thread), new ArrayList<>()));
        return groups.getLast();
    }

    @Override
    public synchronized void close() {
        urgent.close();
        threads.close();
    }
}
