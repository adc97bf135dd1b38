package meridian.cli.consortium;

import com.google.auto.service.AutoService;
import java.io.IOException;
import java.util.List;
import meridian.cli.CommandFailure;
import meridian.cli.CommandGroup;
import meridian.cli.Subcommand;
import meridian.cli.cluster.Cluster;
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
    private interface Job {
        void run() throws IOException, InterruptedException;
    }

    @Command(
            name = "rotate-key",
            description = "Replace a key while payments flow. If it is interrupted, run it again.")
    void rotateKey(
            @Mixin BankOption bank,
            @Mixin Carriage carriage,
            @Mixin Carriage.Sequel sequel,
            @Mixin KeyPlace place,
            @Option(
                            names = "--keep-old",
                            description =
                                    "Leave the old key in force, until a spare gateway in another folder has the new one.")
                    boolean keepsOld,
            @Parameters(paramLabel = "KIND", description = "payment, gateway, treasury or governance")
                    Change.KeyKind kind)
            throws IOException, InterruptedException {
        var rotation = new KeyRotation(bank.open(), place);
        if (sequel.isAskedFor(carriage)) rotation.takeUp(kind);
        else if (carriage.isByFile()) rotation.signInto(carriage, kind);
        else orByFile(() -> rotation.rotate(kind, keepsOld));
    }

    @Command(
            name = "revoke-key",
            description = "Revoke a payment, gateway or treasury key at once. 'meridian roster banks' lists them.")
    void revokeKey(@Mixin BankOption bank, @Mixin Carriage carriage, @Parameters(paramLabel = "PUBLIC_KEY") String key)
            throws IOException, InterruptedException {
        OwnBank own = bank.open();
        PublicKey revoked = PublicKey.fromHex(key);
        Bank listed = OwnNodes.bestKnownRoster(own.cluster()).bankNamed(own.name());
        if (listed != null && listed.suspended()) {
            throw new CommandFailure(own.name()
                    + " is suspended, so the key cannot pay; before it is reinstated, have the banks enact 'meridian propose revoke-key "
                    + own.name() + " " + key + "'");
        }
        orByFile(() -> {
            if (!carriage.isByFile()) new KeyRotation(own, new KeyPlace()).replaceIfOnlyWayIn(revoked);
            carriage.carry(own, new Change.RevokeKey(own.name(), revoked));
        });
        // Or a rotation by file would put it in force again.
        for (var kind : List.of(Change.KeyKind.PAYMENT, Change.KeyKind.GATEWAY, Change.KeyKind.TREASURY))
            new ChangingKey(own.keyFile(kind)).abandon(revoked);
    }

    @Command(
            name = "rotate-node-key",
            description = "Replace a node's identity key, and restart the node if it is running.")
    void rotateNodeKey(
            @Mixin BankOption bank,
            @Mixin Carriage carriage,
            @Mixin Carriage.Sequel sequel,
            @Mixin KeyPlace place,
            @Parameters(paramLabel = "NODE") String node)
            throws IOException, InterruptedException {
        OwnBank own = bank.owning(node);
        if (sequel.isAskedFor(carriage)) new NodeChanges(own, node).takeUpIdentity();
        else if (carriage.isByFile()) NodeChanges.signIdentityInto(carriage, own, node, place);
        else orByFile(() -> new NodeChanges(own, node).rotateIdentity(place));
    }

    @Command(
            description =
                    "Change the address at which the others reach a node, and restart it there if its port changes.")
    void move(
            @Mixin BankOption bank,
            @Mixin Carriage carriage,
            @Mixin Carriage.Sequel sequel,
            @Parameters(paramLabel = "NODE") String node,
            @Parameters(paramLabel = "HOST:PORT") String address)
            throws IOException, InterruptedException {
        OwnBank own = bank.owning(node);
        Address to = Address.parse(address);
        if (sequel.isAskedFor(carriage)) {
            new NodeChanges(own, node).takeUpAddress(to);
        } else if (carriage.isByFile()) {
            carriage.carry(own, new Change.MoveNode(node, to));
            Carriage.Sequel.announce("in the node's folder");
        } else {
            orByFile(() -> new NodeChanges(own, node).move(to));
        }
    }

    @Command(name = "hand-over", description = "Rest a node for maintenance, and wait until a standby has its seat.")
    void handOver(@Mixin BankOption bank, @Mixin Carriage carriage, @Parameters(paramLabel = "NODE") String node)
            throws IOException, InterruptedException {
        OwnBank own = bank.owning(node);
        orByFile(() -> carriage.carry(own, new Change.RestNode(node, true)));
        if (carriage.isByFile()) return;
        try (var nodes = new OwnNodes(own.cluster())) {
            nodes.awaitHandOver(node);
        }
    }

    @Command(description = "Return a rested node to service, as a standby.")
    void resume(@Mixin BankOption bank, @Mixin Carriage carriage, @Parameters(paramLabel = "NODE") String node)
            throws IOException, InterruptedException {
        orByFile(() -> carriage.carry(bank.owning(node), new Change.RestNode(node, false)));
    }

    @Command(
            name = "remove-node",
            description = "Remove one of your standbys or watchers, which revokes its keys and stops it.")
    void removeNode(
            @Mixin BankOption bank,
            @Mixin Carriage carriage,
            @Mixin Carriage.Sequel sequel,
            @Parameters(paramLabel = "NODE") String node)
            throws IOException, InterruptedException {
        if (!carriage.isByFile() && Cluster.existsIn(bank.dir.dir()) && RemovedNodes.has(bank.dir.open(), node)) return;
        OwnBank own = bank.owning(node);
        if (sequel.isAskedFor(carriage)) {
            var _ = Carriage.Sequel.require(own, roster -> roster.node(node) == null);
            RemovedNodes.drop(own.cluster(), own.cluster().node(node));
        } else if (carriage.isByFile()) {
            carriage.carry(own, new Change.RemoveNode(node));
            Carriage.Sequel.announce("in the node's folder");
        } else {
            orByFile(() -> new NodeChanges(own, node).remove());
        }
    }

    /// A bank may have no node left, as after a break-in, which is when it most needs these acts.
    private static void orByFile(Job job) throws IOException, InterruptedException {
        try {
            job.run();
        } catch (OwnNodes.NoneServes e) {
            throw new CommandFailure(e.getMessage() + ", or add --out FILE and have any other bank enact that", e);
        }
    }
}
