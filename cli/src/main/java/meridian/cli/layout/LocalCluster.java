package meridian.cli.layout;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import meridian.cli.CommandFailure;
import meridian.cli.Terminal;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterOption;
import meridian.cli.cluster.Machine;
import meridian.cli.cluster.Ports;
import meridian.cli.cluster.Processes;
import meridian.cli.layout.Placement.Spot;
import meridian.protocol.roster.Address;
import picocli.CommandLine.Mixin;

/// The folder and the options of `up`, as a picocli `@Mixin`.
public final class LocalCluster {
    private static final int CORES_PER_GATEWAY = 8;
    private static final int MAX_DEFAULT_GATEWAYS = 4;

    /// So many fit in the heap that a gateway process gets on a shared host.
    private static final int MAX_DEFAULT_BANKS_PER_GATEWAY = 250;

    @Mixin
    ClusterOption dir = new ClusterOption();

    @Mixin
    SandboxOptions options = new SandboxOptions();

    public Path dir() {
        return dir.dir();
    }

    public Cluster createOrReopen() throws IOException {
        return Cluster.existsIn(dir.dir()) ? reopen() : create();
    }

    private Cluster create() throws IOException {
        Size size = options.size(defaultGateways());
        Placement placement = Placement.of(size, options.basePort(), _ -> List.of(Placement.LOOPBACK), Map.of());
        // The ports go into the genesis, so find a clash while another base port can still be chosen.
        for (Spot process : placement.all()) {
            requireFree(process.peers());
            requireFree(process.http());
        }
        Opening opening = options.opening(size, dir.dir());
        Terminal.note("Creating a ledger of " + opening.state().accounts() + " accounts in " + dir.dir());
        return Sandbox.create(dir.dir(), placement, opening, options);
    }

    private int defaultGateways() {
        int byCores = Math.clamp(Machine.current().cores() / CORES_PER_GATEWAY, 1, MAX_DEFAULT_GATEWAYS);
        return Math.max(byCores, Math.ceilDiv(options.banks(), MAX_DEFAULT_BANKS_PER_GATEWAY));
    }

    private Cluster reopen() throws IOException {
        Cluster cluster = dir.open();
        options.requireMatch(cluster);
        if (options.drill == null || options.drill() == cluster.file().drill()) return cluster;
        var processes = new Processes(cluster);
        if (cluster.nodes().stream().anyMatch(node -> processes.find(node).isPresent())) {
            throw new CommandFailure("running nodes cannot change their build; run 'meridian down' first");
        }
        var changed = new Cluster(cluster.dir(), cluster.file().withDrill(options.drill()));
        changed.save();
        return changed;
    }

    private static void requireFree(Address address) {
        if (Ports.isFree(address.port())) return;
        throw new CommandFailure("port " + address.port() + " is in use or not allowed; choose another --base-port");
    }
}
