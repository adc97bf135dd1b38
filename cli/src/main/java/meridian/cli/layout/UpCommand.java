package meridian.cli.layout;

import com.google.auto.service.AutoService;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import meridian.cli.CommandFailure;
import meridian.cli.Subcommand;
import meridian.cli.Terminal;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.ClusterOption;
import meridian.cli.cluster.ConfirmedRoster;
import meridian.cli.cluster.Machine;
import meridian.cli.cluster.Ports;
import meridian.cli.cluster.Processes;
import meridian.cli.cluster.Startup;
import meridian.cli.consortium.Registration;
import meridian.cli.layout.Placement.Spot;
import meridian.protocol.proof.RosterFile;
import meridian.protocol.roster.Address;
import meridian.protocol.roster.Roster;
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

    private int passedOver;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Cluster cluster = Cluster.existsIn(dir.dir()) ? reopen() : create();
        new Startup(cluster).bringUp(cluster.localProcesses(), waiting -> passOverUnlisted(cluster, waiting));
        Registration.keepUpInSandbox(cluster);
        Terminal.out()
                .printf(
                        "%s and the gateways of %s are serving; see %s%n",
                        counted(cluster.nodes().size() - passedOver, "node"),
                        counted(cluster.gateways().size(), "bank"),
                        dir.dir().resolve("cluster.json"));
        return 0;
    }

    /// No peer admits a node that was removed, or is only proposed.
    private List<Entry> passOverUnlisted(Cluster cluster, List<Entry> waiting) {
        if (!cluster.nodes().containsAll(waiting)) return List.of();
        try {
            Roster roster = ConfirmedRoster.ask(cluster).map(RosterFile::roster).orElse(null);
            List<Entry> unlisted = waiting.stream()
                    .filter(node -> roster != null && roster.node(node.name()) == null)
                    .toList();
            unlisted.forEach(node -> Terminal.note(node
                    + " is not in the ledger's roster; unless its proposal is still open, 'meridian bank remove-node "
                    + node + "' takes it out of this folder"));
            passedOver += unlisted.size();
            if (unlisted.isEmpty()) LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
            return unlisted;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Cluster create() throws IOException {
        Size size = options.size(Math.clamp(Machine.current().cores() / CORES_PER_GATEWAY, 1, MAX_DEFAULT_GATEWAYS));
        Placement placement = Placement.of(size, options.basePort(), _ -> List.of(Placement.LOOPBACK), Map.of());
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
