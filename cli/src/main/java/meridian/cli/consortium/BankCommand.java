package meridian.cli.consortium;

import com.google.auto.service.AutoService;
import java.io.IOException;
import meridian.cli.CommandFailure;
import meridian.cli.CommandGroup;
import meridian.cli.Subcommand;
import meridian.cli.Terminal;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterOption;
import meridian.cli.cluster.RemovedNodes;
import meridian.protocol.act.Change;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.roster.Address;
import meridian.protocol.roster.Bank;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@AutoService(Subcommand.class)
@Command(name = "bank", description = "Change your own bank's keys and nodes, which needs nobody's approval.")
public final class BankCommand extends CommandGroup {

    @Command(
            name = "rotate-key",
            description = "Replace a key while payments flow. If it is interrupted, run it again.")
    void rotateKey(
            @Mixin BankOption bank,
            @Option(
                            names = "--keep-old",
                            description =
                                    "Leave the old key in force, until a spare gateway in another folder has the new one.")
                    boolean keepsOld,
            @Parameters(paramLabel = "KIND", description = "payment, gateway, treasury or governance")
                    Change.KeyKind kind)
            throws IOException, InterruptedException {
        new KeyRotation(bank.open()).rotate(kind, keepsOld);
    }

    @Command(
            name = "revoke-key",
            description = "Revoke a payment, gateway or treasury key at once. 'meridian roster banks' lists them.")
    void revokeKey(@Mixin BankOption bank, @Parameters(paramLabel = "PUBLIC_KEY") String key)
            throws IOException, InterruptedException {
        OwnBank own = bank.open();
        Bank listed = OwnNodes.bestKnownRoster(own.cluster()).bankNamed(own.name());
        if (listed != null && listed.suspended()) {
            throw new CommandFailure(own.name()
                    + " is suspended, so the key cannot pay; before it is reinstated, have the banks enact 'meridian propose revoke-key "
                    + own.name() + " " + key + "'");
        }
        own.enact(new Change.RevokeKey(own.name(), PublicKey.fromHex(key)));
    }

    @Command(
            name = "rotate-node-key",
            description = "Replace a node's identity key, and restart the node if it is running.")
    void rotateNodeKey(@Mixin ClusterOption dir, @Parameters(paramLabel = "NODE") String node)
            throws IOException, InterruptedException {
        new NodeChanges(dir.open(), node).rotateIdentity();
    }

    @Command(
            description =
                    "Change the address at which the others reach a node, and restart it there if its port changes.")
    void move(
            @Mixin ClusterOption dir,
            @Parameters(paramLabel = "NODE") String node,
            @Parameters(paramLabel = "HOST:PORT") String address)
            throws IOException, InterruptedException {
        new NodeChanges(dir.open(), node).move(Address.parse(address));
    }

    @Command(name = "hand-over", description = "Rest a node for maintenance, and wait until a standby has its seat.")
    void handOver(@Mixin ClusterOption dir, @Parameters(paramLabel = "NODE") String node)
            throws IOException, InterruptedException {
        OwnBank.owning(dir.open(), node).enact(new Change.RestNode(node, true));
        try (var nodes = new OwnNodes(dir.open())) {
            if (!nodes.awaitRoster(roster -> !roster.isSeated(node))) {
                throw new CommandFailure(
                        node + " keeps its seat until a standby is ready, so leave it running; see 'meridian status'");
            }
        }
        Terminal.note(node + " holds no seat, and takes none until 'meridian bank resume " + node + "'");
    }

    @Command(description = "Return a rested node to service, as a standby.")
    void resume(@Mixin ClusterOption dir, @Parameters(paramLabel = "NODE") String node)
            throws IOException, InterruptedException {
        OwnBank.owning(dir.open(), node).enact(new Change.RestNode(node, false));
    }

    @Command(
            name = "remove-node",
            description = "Remove one of your standbys or watchers, which revokes its keys and stops it.")
    void removeNode(@Mixin ClusterOption dir, @Parameters(paramLabel = "NODE") String node)
            throws IOException, InterruptedException {
        Cluster cluster = dir.open();
        if (!RemovedNodes.has(cluster, node)) new NodeChanges(cluster, node).remove();
    }
}
