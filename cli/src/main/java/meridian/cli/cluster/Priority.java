package meridian.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import meridian.cli.cluster.ClusterFile.Entry;

/// Each role's share of a host that is short of CPU.
final class Priority {
    static final int BACKGROUND = 19;

    /// A gateway process talks to every member for each of its banks, which an even share of the CPU cannot carry.
    /// Nor could it refuse an overload in time, while the nodes work on what it has let in.
    private static final int YIELDING_NODE = 7;

    /// A host's watchers together weigh as much as this many members.
    private static final double WATCHERS_WEIGHT = 2.5;

    private static final double WEIGHT_PER_STEP = 1.25;
    private static final int SESSION_TRIES = 20;
    private static final Duration SESSION_RETRY = Duration.ofMillis(25);

    private Priority() {}

    /// A standby may be seated at any moment, and an ordinary user cannot take a niceness back, so it runs as a member
    /// does. Watchers give way together: a lone one that gave way as far as one of forty would hardly run at all.
    static int niceness(Cluster cluster, Entry process) {
        if (process.kind() == ProcessKind.GATEWAY) return 0;
        List<Entry> neighbours = cluster.processesOn(process.host());
        int node = Machine.current().isStarvedBy(neighbours.size()) ? YIELDING_NODE : 0;
        if (process.kind() != ProcessKind.WATCHER) return node;
        long watchers = neighbours.stream()
                .filter(other -> other.kind() == ProcessKind.WATCHER)
                .count();
        long steps = Math.round(Math.log(watchers / WATCHERS_WEIGHT) / Math.log(WEIGHT_PER_STEP));
        return Math.clamp(node + steps, node, BACKGROUND);
    }

    /// What the process adds to its [#niceness] by itself, once its start is over.
    ///
    /// @param neighbours the host's processes, this one included
    static int lateNiceness(ProcessKind kind, List<ProcessKind> neighbours, Machine machine) {
        boolean crowdsAGateway = kind != ProcessKind.GATEWAY
                && neighbours.contains(ProcessKind.GATEWAY)
                && !machine.isRoomyFor(neighbours.size());
        return crowdsAGateway && !machine.isStarvedBy(neighbours.size()) ? YIELDING_NODE : 0;
    }

    static void yieldSession(Process background) throws InterruptedException {
        for (int i = 0; i < SESSION_TRIES && !applyToSession(BACKGROUND, background.pid()); i++) {
            Thread.sleep(SESSION_RETRY);
        }
    }

    /// Linux may share the CPU between sessions first, and each of our processes has its own, so `nice` alone would
    /// do nothing. The kernel lets an ordinary user change ten sessions a second, so callers repeat this.
    ///
    /// @return whether the session now has that niceness
    static boolean applyToSession(int niceness, long pid) {
        if (niceness == 0) return true;
        Path group = Path.of("/proc", Long.toString(pid), "autogroup");
        try {
            String current = Files.readString(group).strip();
            if (current.endsWith(" nice " + niceness)) return true;
            // Until the child has left our session, this file stands for the user's whole terminal.
            if (current.equals(Files.readString(Path.of("/proc/self/autogroup")).strip())) return false;
            Files.writeString(group, Integer.toString(niceness));
            return true;
        } catch (IOException unsupportedOrTooSoon) {
            return false;
        }
    }
}
