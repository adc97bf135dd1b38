package meridian.cli.consortium;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import meridian.cli.CommandFailure;
import meridian.cli.Terminal;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.Ports;
import meridian.cli.cluster.Processes;
import meridian.cli.cluster.Startup;
import meridian.cli.layout.BankFolder;
import meridian.node.NodeSettings;
import meridian.protocol.act.Change;
import meridian.protocol.act.ProvenKey;
import meridian.protocol.crypto.Signer;
import meridian.protocol.json.Json;
import meridian.protocol.roster.Address;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Roster;
import meridian.transport.process.DurableFiles;

/// Changes a node's identity key or address, on the ledger and in its files.
///
/// Peers hang up on the old one the moment that they execute the act, perhaps before this node has the block. So the
/// node switches in any case, and goes back if the ledger turns out not to know the new one.
final class NodeChanges {
    private static final Duration BEFORE_CUT_OFF = Duration.ofSeconds(3);

    private interface Edit {
        void make() throws IOException;
    }

    private final Cluster cluster;
    private final OwnBank own;
    private final Entry node;

    NodeChanges(Cluster cluster, String name) throws IOException {
        this.cluster = cluster;
        this.own = OwnBank.owning(cluster, name);
        this.node = cluster.node(name);
    }

    void rotateIdentity() throws IOException, InterruptedException {
        var key = new ChangingKey(NodeSettings.read(cluster.settingsOf(node)).identityKey());
        key.undo();
        Signer fresh = key.next();
        switchOver(
                new Change.ReplaceNodeKey(node.name(), ProvenKey.of(fresh, node.name(), own.domain())),
                listed -> listed.identityKey().equals(fresh.key()),
                key::adoptOnTrial,
                key::undo);
        key.confirm();
    }

    /// A node that was set to listen on another port than it advertises, as behind a proxy, is left as it is.
    void move(Address to) throws IOException, InterruptedException {
        Path file = cluster.settingsOf(node);
        byte[] before = Files.readAllBytes(file);
        Address from =
                OwnNodes.stateOf(cluster).roster().requireNode(node.name()).address();
        Address listen = Objects.requireNonNullElse(NodeSettings.read(file).listen(), from);
        var change = new Change.MoveNode(node.name(), to);
        Address next = BankFolder.listening(to);
        if (!listen.equals(BankFolder.listening(from)) || listen.equals(next)) {
            own.enact(change);
            return;
        }
        byte[] after = Json.toBytes(Json.parse(before).asObject().put("listen", next.toString()));
        if (to.port() != listen.port()) requireFree(to.port());
        switchOver(
                change,
                listed -> listed.address().equals(to),
                () -> DurableFiles.replace(file, after),
                () -> DurableFiles.replace(file, before));
    }

    /// Once the ledger has the address, a node that cannot listen there could not hear of its move back.
    private static void requireFree(int port) {
        if (!Ports.isFree(port)) throw new CommandFailure("port " + port + " is in use or not allowed");
    }

    private void switchOver(Change.Own change, Predicate<Node> isDone, Edit edit, Edit undo)
            throws IOException, InterruptedException {
        Predicate<Roster> isInForce = roster -> isDone.test(roster.requireNode(node.name()));
        boolean wasRunning = new Processes(cluster).find(node).isPresent();
        if (wasRunning) new Processes(cluster).requireRestartable(node);
        try (var nodes = new OwnNodes(cluster)) {
            boolean isPrinted = !isInForce.test(OwnNodes.stateOf(cluster).roster())
                    && nodes.enactWithin(BEFORE_CUT_OFF, own.signed(change));
            edit.make();
            if (wasRunning) restart();
            if (nodes.awaitRoster(isInForce)) {
                if (!isPrinted) Terminal.out().println("in force: " + change.describe());
                return;
            }
        }
        undo.make();
        if (wasRunning) restart();
        throw new CommandFailure("the ledger has not taken the change; see 'meridian status', and run this again");
    }

    private void restart() throws IOException, InterruptedException {
        new Processes(cluster).stop(List.of(node));
        new Startup(cluster).startListening(List.of(node));
    }
}
