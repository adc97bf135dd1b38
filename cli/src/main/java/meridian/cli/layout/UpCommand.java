package meridian.cli.layout;

import com.google.auto.service.AutoService;
import java.io.IOException;
import java.util.List;
import meridian.cli.CommandFailure;
import meridian.cli.Subcommand;
import meridian.cli.Terminal;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterOption;
import meridian.cli.cluster.Machine;
import meridian.cli.cluster.Ports;
import meridian.cli.cluster.Processes;
import meridian.cli.cluster.Startup;
import meridian.cli.layout.Placement.Spot;
import meridian.protocol.roster.Address;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@AutoService(Subcommand.class)
@Command(name = "up", description = "Create a cluster on this machine, or reopen it, and wait until it is serving.")
public final class UpCommand implements Subcommand {
    private static final int CORES_PER_GATEWAY = 8;
    private static final int MAX_DEFAULT_GATEWAYS = 4;

    @Mixin
    ClusterOption dir = new ClusterOption();

    @Mixin
    SandboxOptions options = new SandboxOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        Cluster cluster = Cluster.existsIn(dir.dir()) ? reopen() : create();
        new Startup(cluster).bringUp(cluster.localProcesses());
        Terminal.out()
                .printf(
                        "%s and the gateways of %s are serving; see %s%n",
                        counted(cluster.nodes().size(), "node"),
                        counted(cluster.gateways().size(), "bank"),
                        dir.dir().resolve("cluster.json"));
        return 0;
    }

    private Cluster create() throws IOException {
        Size size = options.size(Math.clamp(Machine.current().cores() / CORES_PER_GATEWAY, 1, MAX_DEFAULT_GATEWAYS));
        Placement placement = Placement.of(size, options.basePort(), _ -> List.of(Placement.LOOPBACK));
        // The ports go into the genesis, so find a clash while another base port can still be chosen.
        for (Spot process : placement.all()) {
            requireFree(process.peers());
            requireFree(process.http());
        }
        Opening opening = options.opening(size);
        Terminal.note("Creating a ledger of " + opening.state().accounts() + " accounts in " + dir.dir());
        return Sandbox.create(dir.dir(), placement, opening, options.drill());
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

    private static String counted(int count, String noun) {
        return count + " " + noun + (count == 1 ? "" : "s");
    }
}
