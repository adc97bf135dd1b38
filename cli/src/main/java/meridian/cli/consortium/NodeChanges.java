package meridian.cli.consortium;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import meridian.cli.CommandFailure;
import meridian.cli.Terminal;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.Processes;
import meridian.cli.cluster.RemovedNodes;
import meridian.cli.layout.BankFolder;
import meridian.node.CutOff;
import meridian.node.FormerKeyFiles;
import meridian.node.NodeSettings;
import meridian.node.OfferedChange;
import meridian.protocol.act.Act;
import meridian.protocol.act.Change;
import meridian.protocol.act.ProvenKey;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signer;
import meridian.protocol.json.Json;
import meridian.protocol.roster.Address;
import meridian.protocol.roster.Node;
import meridian.replica.membership.MembershipState;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.KeyFile;

/// Changes a node's identity key or address, or removes it, on the ledger and in its files.
///
/// Peers hang up on the old one the moment that they execute the act, perhaps before this node has the block. So the
/// node also switches once it is cut off, and goes back if the ledger turns out not to know the new one. Until then it
/// stays as it is, since the act may need its vote. An act that is offered in an outage takes effect at its end, so no
/// change begins in one, and one that has begun waits for that.
final class NodeChanges {
    private static final Duration BEFORE_CUT_OFF = Duration.ofSeconds(3);
    private static final int MAX_SWITCHES = 3;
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
        this(OwnBank.owning(cluster, name), name);
    }

    NodeChanges(OwnBank own, String name) {
        if (own.isOffline())
            throw new CommandFailure("run this in the folder of " + name + ", or sign it here with --out FILE");
        this.cluster = own.cluster();
        this.own = own;
        this.node = cluster.node(name);
    }

    /// Makes the new key, and signs the act that names it. Run again, it signs for the same key.
    static void signIdentityInto(Carriage file, OwnBank own, String name, KeyPlace place)
            throws IOException, InterruptedException {
        file.requireNewFile();
        var _ = KeyFile.read(own.governanceKey());
        ChangingKey key = own.isOffline()
                ? new ChangingKey(own.folder().resolve(name + ".identity.key"))
                : new NodeChanges(own, name).identityKey();
        file.carry(own, new Change.ReplaceNodeKey(name, ProvenKey.of(key.next(place), name, own.domain())));
        Carriage.Sequel.announce(
                own.isOffline()
                        ? "in the bank's folder, with " + key.nextFile() + " moved to " + name
                                + "/identity.key.next, and"
                        : "again");
    }

    /// Takes up the key of [#signIdentityInto].
    void takeUpIdentity() throws IOException, InterruptedException {
        ChangingKey key = identityKey();
        if (!key.hasNext()) throw new CommandFailure("there is no " + key.nextFile() + " to take up");
        PublicKey fresh = key.next().key();
        var _ = Carriage.Sequel.require(
                own, roster -> roster.requireNode(node.name()).identityKey().equals(fresh));
        takeUp(() -> {
            key.adoptOnTrial();
            key.confirm();
        });
        Terminal.out().println(key.file() + " holds the key " + fresh);
    }

    /// For a move that another bank has enacted. The node may not know of it, or of the address that it had.
    void takeUpAddress(Address to) throws IOException, InterruptedException {
        var _ = Carriage.Sequel.require(
                own, roster -> roster.requireNode(node.name()).address().equals(to));
        var last = new LastMove(cluster, node);
        Address from = last.addressBefore();
        var before = new Before(
                from,
                Objects.requireNonNullElse(
                        NodeSettings.read(cluster.settingsOf(node)).listen(), from));
        Address next = before.listeningAfterMoveTo(to);
        if (next.port() != before.listen().port()) OwnPorts.requireFree(cluster, node.name(), next.port());
        if (!next.equals(before.listen())) takeUp(() -> listenOn(next));
        last.note(to);
        Terminal.out().println(node + " listens on " + next);
    }

    private void takeUp(Edit edit) throws IOException, InterruptedException {
        if (isRunning()) new Processes(cluster).requireRestartable(node);
        edit.make();
        new NodeRestart(cluster, node).run(false);
    }

    private ChangingKey identityKey() {
        return new ChangingKey(NodeSettings.read(cluster.settingsOf(node)).identityKey());
    }

    void rotateIdentity(KeyPlace place) throws IOException, InterruptedException {
        ChangingKey key = identityKey();
        new NodeRestart(cluster, node).finishAnyEarlier();
        // Before anything changes, since the key on trial may be the one in force.
        PublicKey listed =
                OwnNodes.awaitStateOf(cluster).roster().requireNode(node.name()).identityKey();
        var _ = KeyFile.read(own.keyFile(Change.KeyKind.GOVERNANCE));
        key.undo();
        if (!key.hasNext()) {
            OwnNodes.requireProgress(cluster);
            if (key.isLost()) new FormerKeyFiles(key.file()).add(listed);
        }
        Signer fresh = key.next(place);
        Predicate<Node> isListed = shown -> shown.identityKey().equals(fresh.key());
        switchOver(
                new Change.ReplaceNodeKey(node.name(), ProvenKey.of(fresh, node.name(), own.domain())),
                new OfferedChange(key.nextFile(), null),
                isListed,
                (_, state) -> isListed.test(state.roster().requireNode(node.name())),
                key::adoptOnTrial,
                key::undo);
        key.confirm();
        OfferedChange.forget(cluster.settingsOf(node));
    }

    /// A node that was set to listen on another port than it advertises, as behind a proxy, is left as it is.
    void move(Address to) throws IOException, InterruptedException {
        new NodeRestart(cluster, node).finishAnyEarlier();
        // The node may be running on that key, and would be started again with its old one.
        if (OfferedChange.beside(cluster.settingsOf(node))
                .map(OfferedChange::key)
                .isPresent())
            throw new CommandFailure(
                    "first finish 'meridian bank rotate-node-key " + node.name() + "', by running it again");
        var _ = OwnNodes.awaitStateOf(cluster);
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
        boolean mayBeThere =
                OfferedChange.beside(cluster.settingsOf(node)).equals(Optional.of(new OfferedChange(null, next)));
        if (next.port() != before().listen().port() && !mayBeThere)
            OwnPorts.requireFree(cluster, node.name(), next.port());
        if (!Files.exists(unfinished) && !isAtWrongAddress()) OwnNodes.requireProgress(cluster);
        // Once the ledger has the address, nothing else would tell this node from one behind a proxy.
        DurableFiles.replace(unfinished, (before.advertised() + " " + before.listen()).getBytes(UTF_8));
        // Only this act counts: a node that is behind may list the address from before its last move.
        switchOver(
                change,
                new OfferedChange(null, next),
                shown -> shown.address().equals(to),
                OwnNodes::isEnacted,
                () -> listenOn(next),
                () -> {
                    if (before().advertised().equals(to)) new LastMove(cluster, node).note(to);
                    else listenOn(before.listen());
                });
        new LastMove(cluster, node).note(to);
        OfferedChange.forget(cluster.settingsOf(node));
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
            Change.Own change,
            OfferedChange offered,
            Predicate<Node> isListed,
            BiPredicate<Act.Governance, MembershipState> isDone,
            Edit edit,
            Edit undo)
            throws IOException, InterruptedException {
        Act.Governance act = own.signed(change);
        Predicate<MembershipState> isInForce = state -> isDone.test(act, state);
        var restart = new NodeRestart(cluster, node);
        if (isRunning()) new Processes(cluster).requireRestartable(node);
        boolean wasRunning = isRunning();
        try (var nodes = new OwnNodes(cluster);
                var _ = offered.note(cluster.settingsOf(node))) {
            Predicate<MembershipState> lists =
                    state -> isListed.test(state.roster().requireNode(node.name()));
            boolean isNeeded = !isInForce.test(OwnNodes.awaitStateOf(cluster));
            for (int switches = 0; switches < MAX_SWITCHES; switches++) {
                boolean isPrinted = false;
                try {
                    isPrinted = switches == 0 && isNeeded && nodes.enactWithin(BEFORE_CUT_OFF, act);
                    if (!isPrinted) awaitCutOff(nodes, act, lists, offered.watch(() -> nodes.overviewOf(node)));
                } catch (CommandFailure refusal) {
                    // An earlier run's act may have come first.
                    if (!nodes.show(isInForce)) throw refusal;
                }
                edit.make();
                if (!restart.run(wasRunning)) return;
                if (nodes.awaitState(isInForce)) {
                    if (!isPrinted) Terminal.out().println("in force: " + change.describe());
                    return;
                }
                boolean wasListed = nodes.show(lists);
                undo.make();
                restart.run(wasRunning);
                if (wasListed) break;
            }
        }
        throw notInEffect();
    }

    private static void awaitCutOff(OwnNodes nodes, Act.Governance act, Predicate<MembershipState> lists, CutOff cutOff)
            throws InterruptedException {
        if (nodes.show(lists)) return;
        Terminal.note("waiting for the ledger to take the change; if you stop this command, run it again");
        nodes.offerUntil(lists.or(_ -> cutOff.hasLasted()), act);
    }

    /// The first look makes the node ask the members.
    private boolean isAtWrongAddress() throws IOException, InterruptedException {
        try (var nodes = new OwnNodes(cluster)) {
            CutOff cutOff = CutOff.ofAddress(() -> nodes.overviewOf(node));
            return !nodes.areCurrent() && (cutOff.isSeen() || (!nodes.seeProgress() && cutOff.isSeen()));
        }
    }

    private boolean isRunning() {
        return new Processes(cluster).find(node).isPresent();
    }
}
