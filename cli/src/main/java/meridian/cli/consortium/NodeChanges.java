package meridian.cli.consortium;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import meridian.cli.CommandFailure;
import meridian.cli.Terminal;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.Processes;
import meridian.cli.cluster.RemovedNodes;
import meridian.cli.cluster.Startup;
import meridian.cli.layout.BankFolder;
import meridian.node.NodeSettings;
import meridian.protocol.act.Act;
import meridian.protocol.act.Change;
import meridian.protocol.act.ProvenKey;
import meridian.protocol.crypto.Signer;
import meridian.protocol.json.Json;
import meridian.protocol.roster.Address;
import meridian.replica.membership.MembershipState;
import meridian.transport.process.DurableFiles;

/// Changes a node's identity key or address, or removes it, on the ledger and in its files.
///
/// Peers hang up on the old one the moment that they execute the act, perhaps before this node has the block. So the
/// node switches in any case, and goes back if the ledger turns out not to know the new one.
final class NodeChanges {
    private static final Duration BEFORE_CUT_OFF = Duration.ofSeconds(3);
    private static final int MAX_OFFERS = 10;

    private interface Edit {
        void make() throws IOException;
    }

    /// Where a node was reached, and where it listened, when its move began.
    private record Before(Address advertised, Address listen) {
        static Before read(Path file) throws IOException {
            String[] words = Files.readString(file).split(" ", 2);
            return new Before(Address.parse(words[0]), Address.parse(words[1]));
        }

        /// It stays on an interface that its operator has chosen.
        Address listeningAfterMoveTo(Address to) {
            if (listen.port() != advertised.port()) return listen;
            boolean isUsual = listen.equals(BankFolder.listening(advertised));
            boolean leavesItsHost = listen.equals(advertised) && !to.host().equals(advertised.host());
            return isUsual || leavesItsHost ? BankFolder.listening(to) : new Address(listen.host(), to.port());
        }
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
        // Before anything changes, since the key on trial may be the one in force.
        var _ = OwnNodes.stateOf(cluster);
        key.undo();
        Signer fresh = key.next();
        switchOver(
                new Change.ReplaceNodeKey(node.name(), ProvenKey.of(fresh, node.name(), own.domain())),
                (_, state) ->
                        state.roster().requireNode(node.name()).identityKey().equals(fresh.key()),
                key::adoptOnTrial,
                key::undo);
        key.confirm();
    }

    /// A node that was set to listen on another port than it advertises, as behind a proxy, is left as it is.
    void move(Address to) throws IOException, InterruptedException {
        Path unfinished = new LastMove(cluster, node).unfinished();
        Before before = Files.exists(unfinished) ? Before.read(unfinished) : before();
        Address next = before.listeningAfterMoveTo(to);
        var change = new Change.MoveNode(node.name(), to);
        if (next.equals(before.listen()) && !Files.exists(unfinished)) {
            // Even if it seems to be in force: a node that nobody can reach has not heard of its last move.
            own.enact(change);
            new LastMove(cluster, node).note(to);
            return;
        }
        // A node that cannot listen at its new address could not hear of its move back.
        if (next.port() != before().listen().port()) OwnPorts.requireFree(cluster, node.name(), next.port());
        // Once the ledger has the address, nothing else would tell this node from one behind a proxy.
        DurableFiles.replace(unfinished, (before.advertised() + " " + before.listen()).getBytes(UTF_8));
        // Only this act counts: a node that is behind may list the address from before its last move.
        switchOver(change, OwnNodes::isEnacted, () -> listenOn(next), () -> {
            if (before().advertised().equals(to)) new LastMove(cluster, node).note(to);
            else listenOn(before.listen());
        });
        new LastMove(cluster, node).note(to);
        DurableFiles.delete(unfinished);
    }

    /// The node may be the folder's only one, and is cut off before it hears of its removal. A gateway sees that.
    void remove() throws IOException, InterruptedException {
        try (var nodes = new OwnNodes(cluster)) {
            Act.Governance act = own.signed(new Change.RemoveNode(node.name()));
            for (int offers = 0; isListed(nodes); offers++) {
                if (offers == MAX_OFFERS) throw notInEffect();
                if (nodes.enactWithin(BEFORE_CUT_OFF, act)) break;
            }
        }
        RemovedNodes.drop(cluster, node);
    }

    /// A node that is behind may lack one that was admitted since, whose keys would then stay in force.
    private boolean isListed(OwnNodes nodes) throws IOException {
        KnownRoster known = KnownRoster.of(cluster);
        if (known.isCurrent()) return known.roster().node(node.name()) != null;
        boolean isCurrent = nodes.areCurrent();
        if (OwnNodes.stateOf(cluster).roster().node(node.name()) != null) return true;
        if (isCurrent) return false;
        throw new CommandFailure("no gateway or node here is up to date, so none can tell whether the ledger lists "
                + node + "; see 'meridian status'");
    }

    private static CommandFailure notInEffect() {
        return new CommandFailure(
                "the change has not taken effect, and still may; see 'meridian status', and run this again");
    }

    private Before before() throws IOException {
        Address advertised =
                OwnNodes.stateOf(cluster).roster().requireNode(node.name()).address();
        Address listen = NodeSettings.read(cluster.settingsOf(node)).listen();
        return new Before(advertised, Objects.requireNonNullElse(listen, advertised));
    }

    void listenOn(Address address) throws IOException {
        Path file = cluster.settingsOf(node);
        DurableFiles.replace(
                file,
                Json.toBytes(Json.parse(Files.readAllBytes(file)).asObject().put("listen", address.toString())));
    }

    private void switchOver(
            Change.Own change, BiPredicate<Act.Governance, MembershipState> isDone, Edit edit, Edit undo)
            throws IOException, InterruptedException {
        Act.Governance act = own.signed(change);
        Predicate<MembershipState> isInForce = state -> isDone.test(act, state);
        boolean wasRunning = new Processes(cluster).find(node).isPresent();
        if (wasRunning) new Processes(cluster).requireRestartable(node);
        try (var nodes = new OwnNodes(cluster)) {
            boolean isPrinted = !isInForce.test(OwnNodes.stateOf(cluster)) && nodes.enactWithin(BEFORE_CUT_OFF, act);
            edit.make();
            if (wasRunning) restart();
            if (nodes.awaitState(isInForce)) {
                if (!isPrinted) Terminal.out().println("in force: " + change.describe());
                return;
            }
        }
        undo.make();
        if (wasRunning) restart();
        throw notInEffect();
    }

    private void restart() throws IOException, InterruptedException {
        new Processes(cluster).stop(List.of(node));
        new Startup(cluster).startListening(List.of(node));
    }
}
