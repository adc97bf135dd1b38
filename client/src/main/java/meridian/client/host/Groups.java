package meridian.client.host;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import meridian.transport.loop.SharedThreads;
import meridian.transport.loop.SocketLoop;
import meridian.transport.loop.SocketThread;
import meridian.transport.network.NetworkThreads;

/// Puts a process's gateways in groups. Those of a group share the connections that payments take, so a node gets one
/// packet from several and sends them one. Their loops run on the thread of those connections. Thread-safe.
final class Groups implements AutoCloseable {
    /// With more busy gateways, the first to sign would wait too long for the last.
    private static final int FEW = 8;

    /// A process with very many banks has mostly quiet ones, of which only so many often share a packet.
    private static final int MANY = 32;

    /// One gateway's loop, the threads for its network, and the loops of its group.
    record Place(SocketLoop loop, NetworkThreads lanes, List<SocketLoop> group) {
        boolean isCrowded() {
            return group.size() > FEW;
        }
    }

    /// @param laterLanes for those that join once it has a few, who share the connections for questions too
    private record Group(SocketThread thread, NetworkThreads lanes, NetworkThreads laterLanes, List<SocketLoop> loops) {
        int size() {
            loops.removeIf(SocketLoop::hasEnded);
            return loops.size();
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
        Group group = groupWithRoom();
        NetworkThreads lanes = group.size() < FEW ? group.lanes : group.laterLanes;
        if (hasOwnConnections) lanes = threads.withUrgentLanesOn(group.thread).sharingQuestions();
        group.loops.add(group.thread.newLoop(name, onFailure));
        group.loops.getLast().keepInStepWith(group.loops.getFirst());
        return new Place(group.loops.getLast(), lanes, group.loops);
    }

    /// Groups grow past a few only once their threads could fill half of the cores.
    private Group groupWithRoom() {
        int cores = Runtime.getRuntime().availableProcessors();
        int most = hasOwnConnections || groups.size() < Math.max(MANY / FEW, cores / 2) ? FEW : MANY;
        return groups.stream()
                .min(Comparator.comparingInt(Group::size))
                .filter(group -> group.size() < most)
                .orElseGet(this::addGroup);
    }

    private Group addGroup() {
        SocketThread thread = urgent.next();
        NetworkThreads lanes = threads.withUrgentLanesOn(thread);
        groups.add(new Group(thread, lanes, lanes.sharingQuestions(), new CopyOnWriteArrayList<>()));
        return groups.getLast();
    }

    @Override
    public synchronized void close() {
        urgent.close();
        threads.close();
    }
}
