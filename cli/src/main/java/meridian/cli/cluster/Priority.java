package meridian.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.node.SpareLabel;

/// When a host is short of CPU, the nodes that nobody waits for give way.
final class Priority {
    static final int BACKGROUND = 19;

    /// A gateway process talks to every member for each of its banks, which an even share of the CPU cannot carry.
    private static final int STARVED_NODE = 7;

    /// A host's watchers together weigh as much as this many members.
    private static final double WATCHERS_WEIGHT = 2.5;

    private static final double WEIGHT_PER_STEP = 1.25;
    private static final int MIN_CORES_TO_DIVIDE = 8;
    private static final int SESSION_TRIES = 20;
    private static final Duration SESSION_RETRY = Duration.ofMillis(25);

    private Priority() {}

    /// A standby may be seated at any moment, and an ordinary user cannot take a niceness back, so it runs as a member
    /// does. Watchers give way together: a lone one that gave way as far as one of forty would hardly run at all.
    static int niceness(Cluster cluster, Entry process) {
        if (process.kind() == ProcessKind.GATEWAY) return 0;
        List<Entry> neighbours = cluster.processesOn(process.host());
        int node = Machine.current().isStarvedBy(neighbours.size()) ? STARVED_NODE : 0;
        if (process.kind() != ProcessKind.WATCHER) return node;
        if (runsWhenIdle(cluster, process)) return BACKGROUND;
        long watchers = count(neighbours, ProcessKind.WATCHER);
        long steps = Math.round(Math.log(watchers / WATCHERS_WEIGHT) / Math.log(WEIGHT_PER_STEP));
        return Math.clamp(node + steps, node, BACKGROUND);
    }

    /// Whether it is one of more watchers than their host has cores, beside members. They would always keep every core
    /// busy, and each of a transfer's many hand-offs would wait for one's time slice, whatever its niceness.
    static boolean runsWhenIdle(Cluster cluster, Entry process) {
        List<Entry> neighbours = cluster.processesOn(process.host());
        int cores = Machine.current().cores();
        return process.kind() == ProcessKind.WATCHER
                && cores >= MIN_CORES_TO_DIVIDE
                && count(neighbours, ProcessKind.WATCHER) > cores
                && count(neighbours, ProcessKind.CORE) > 0;
    }

    private static long count(List<Entry> processes, ProcessKind kind) {
        return processes.stream().filter(process -> process.kind() == kind).count();
    }

    /// Whether the process sets its own niceness while it starts: see [meridian.server.process.Rush].
    static boolean joinsTheRush(Cluster cluster, Entry process) {
        List<Entry> neighbours = cluster.processesOn(process.host());
        Machine machine = Machine.current();
        return !machine.isRoomyFor(neighbours.size())
                && !machine.isStarvedBy(neighbours.size())
                && process.kind() != ProcessKind.WATCHER
                && neighbours.stream()
                        .map(Entry::kind)
                        .anyMatch(kind -> kind == ProcessKind.CORE || kind == ProcessKind.STANDBY);
    }

    /// Whether it is a node that had no seat, on a host where banks' gateways would wait for its start-up.
    static boolean startsLast(Cluster cluster, Entry process) {
        return joinsTheRush(cluster, process) && SpareLabel.isIn(cluster.dataOf(process));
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
