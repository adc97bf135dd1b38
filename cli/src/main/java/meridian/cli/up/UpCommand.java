package meridian.cli.up;

import com.google.auto.service.AutoService;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import meridian.cli.Subcommand;
import meridian.cli.Terminal;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.ConfirmedRoster;
import meridian.cli.cluster.Startup;
import meridian.cli.consortium.Registration;
import meridian.cli.layout.LocalCluster;
import meridian.protocol.proof.RosterFile;
import meridian.protocol.roster.Roster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@AutoService(Subcommand.class)
@Command(name = "up", description = "Create a cluster on this machine, or reopen it, and wait until it is serving.")
public final class UpCommand implements Subcommand {
    @Mixin
    LocalCluster local = new LocalCluster();

    private int passedOver;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Cluster cluster = local.createOrReopen();
        new Startup(cluster).bringUp(cluster.localProcesses(), waiting -> passOverUnlisted(cluster, waiting));
        Registration.keepUpInSandbox(cluster);
        Terminal.out()
                .printf(
                        "%s and the gateways of %s are serving; see %s%n",
                        counted(cluster.nodes().size() - passedOver, "node"),
                        counted(cluster.gateways().size(), "bank"),
                        local.dir().resolve("cluster.json"));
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

    private static String counted(int count, String noun) {
        return count + " " + noun + (count == 1 ? "" : "s");
    }
}
