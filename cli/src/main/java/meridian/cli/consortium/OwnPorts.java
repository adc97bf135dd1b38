package meridian.cli.consortium;

import java.io.IOException;
import java.net.URI;
import meridian.cli.CommandFailure;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.Ports;
import meridian.node.NodeSettings;
import meridian.protocol.roster.Address;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Roster;

/// The ports that the processes of a folder need, also while they are stopped.
public final class OwnPorts {
    private OwnPorts() {}

    /// Fails if another process has the port, or is set to use it.
    ///
    /// @param taker the name of the process that is to listen there
    public static void requireFree(Cluster cluster, String taker, int port) throws IOException {
        Roster roster = OwnNodes.bestKnownRoster(cluster);
        for (Entry process : cluster.localProcesses()) {
            boolean isTaken = URI.create(process.url()).getPort() == port
                    || (!process.name().equals(taker) && listensOn(cluster, roster, process, port));
            if (isTaken) throw new CommandFailure(process + " has the port " + port);
        }
        Ports.requireFree(port);
    }

    private static boolean listensOn(Cluster cluster, Roster roster, Entry process, int port) {
        if (!cluster.nodes().contains(process)) return false;
        Address listen = NodeSettings.read(cluster.settingsOf(process)).listen();
        if (listen != null) return listen.port() == port;
        Node listed = roster.node(process.name());
        return listed != null && listed.address().port() == port;
    }
}
