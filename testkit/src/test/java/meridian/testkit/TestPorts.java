package meridian.testkit;

import meridian.cli.cluster.Ports;

/// Ports for the servers that tests start. Each test JVM has a range of its own, since a port that is free now may
/// belong to another JVM's node that is about to start or restart. `MERIDIAN_BASE_PORT` moves all the ranges.
public final class TestPorts {
    private static final int PORTS_PER_CLUSTER = 40;

    /// A second cluster may begin behind the first, and some tests add nodes just past their cluster's ports.
    private static final int PORTS_PER_FORK = 4 * PORTS_PER_CLUSTER;

    private TestPorts() {}

    /// The first of enough free ports for one small cluster.
    public static int freeBase() {
        int first = Integer.parseInt(System.getenv().getOrDefault("MERIDIAN_BASE_PORT", "15000"));
        int fork = Integer.parseInt(System.getProperty("meridian.test.fork", "1"));
        return Ports.firstFreeRange(first + (fork - 1) * PORTS_PER_FORK, PORTS_PER_CLUSTER);
    }
}
