package meridian.cli.consortium;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Optional;
import meridian.cli.CommandFailure;
import meridian.cli.PublicFiles;
import meridian.cli.Terminal;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.layout.BankFolder;
import meridian.node.NodeSettings;
import meridian.protocol.roster.Address;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Roster;
import meridian.transport.process.DurableFiles;
import org.jspecify.annotations.Nullable;

/// The address to which a node last moved. It is noted beside its settings, since a restart ceremony may go on from
/// blocks before the move, and the settings do not tell a moved node from one behind a proxy.
public record LastMove(Cluster cluster, Entry node) {
    void note(Address to) throws IOException {
        DurableFiles.delete(here());
        DurableFiles.replace(file(), (to + "\n").getBytes(UTF_8));
    }

    /// Refuses a folder that the node may have left behind. Only its operator can tell that from a new proxy.
    public void requireHere(Roster known) throws IOException {
        if (Files.exists(here())) return;
        Node founding = cluster.genesis().roster().node(node.name());
        Node listed = known.node(node.name());
        var addresses = new ArrayList<Address>();
        if (Files.exists(file())) addresses.add(address());
        if (founding != null && listed != null) addresses.add(listed.address());
        for (Address to : addresses) {
            if ((founding != null && to.host().equals(founding.address().host())) || isOfThisMachine(to)) continue;
            throw new CommandFailure(node.name() + " has moved to " + to + ", which is not this machine: run the"
                    + " ceremony where its data is. If it does run here, create the file " + here());
        }
    }

    private static boolean isOfThisMachine(Address address) throws IOException {
        InetAddress host = new InetSocketAddress(address.host(), address.port()).getAddress();
        return host != null && (host.isLoopbackAddress() || NetworkInterface.getByInetAddress(host) != null);
    }

    /// Where the others called the node before a move that is not noted yet.
    Address addressBefore() throws IOException {
        if (Files.exists(file())) return address();
        Node founding = cluster.genesis().roster().node(node.name());
        if (founding != null) return founding.address();
        Address listen = listen();
        return listen != null
                ? listen
                : KnownRoster.requireSeen(cluster).requireNode(node.name()).address();
    }

    /// Whether a move, finished or not, keeps it from being reached there.
    public boolean isAwayFrom(Address listed) {
        return hasLeft(listed) || isHalfwayTo(listed);
    }

    /// The act of an unfinished move may be in a plan's last blocks, which no node has executed.
    private boolean isHalfwayTo(Address listed) {
        Address listen = listen();
        return Files.exists(unfinished()) && listen != null && listen.port() != listed.port() && !hasLeft(listed);
    }

    /// Empty if it may have to listen on another interface too.
    private Optional<Address> finishingAt(Address listed) {
        return Optional.ofNullable(listen())
                .map(listen -> new Address(listen.host(), listed.port()))
                .filter(next -> next.equals(listed) || next.equals(BankFolder.listening(listed)));
    }

    private boolean hasLeft(Address listed) {
        return Files.exists(file()) && !address().equals(listed);
    }

    /// Refuses unless the node is at that address, or [#goBackTo] can take it there.
    public void requireWayBackTo(Address listed) throws IOException {
        if (isHalfwayTo(listed) && finishingAt(listed).isEmpty()) {
            throw new CommandFailure(node.name() + " has not finished its move, and is called at " + listed
                    + ": set its 'listen' to receive that, or plan again with other members");
        }
        if (hasLeft(listed) && listeningAt(listed).isEmpty()) {
            throw new CommandFailure(describe(listed) + ": plan again with other members, or make that address reach"
                    + " it and delete " + file());
        }
    }

    /// For a node that is stopped. It says what is left to do.
    public void goBackTo(Address listed) throws IOException {
        if (isHalfwayTo(listed) && finishingAt(listed).isPresent()) {
            DurableFiles.replace(halfway(), String.valueOf(listen()).getBytes(UTF_8));
            new NodeChanges(cluster, node.name()).listenOn(finishingAt(listed).orElseThrow());
        }
        if (!hasLeft(listed)) return;
        Optional<Address> listen = listeningAt(listed);
        Terminal.note(describe(listed) + (listen.isPresent() ? ", where it listens again" : "")
                + ": repeat 'meridian bank move' once the ledger runs");
        if (listen.isEmpty()) return;
        DurableFiles.move(file(), undone());
        new NodeChanges(cluster, node.name()).listenOn(listen.get());
    }

    /// Undoes [#goBackTo].
    public void redo() throws IOException {
        if (Files.exists(halfway())) new NodeChanges(cluster, node.name()).listenOn(addressIn(halfway()));
        if (!Files.exists(undone())) return;
        Address listen = listen();
        if (listen != null)
            new NodeChanges(cluster, node.name())
                    .listenOn(new Address(listen.host(), addressIn(undone()).port()));
        DurableFiles.move(undone(), file());
    }

    public void forgetIfUndone() throws IOException {
        DurableFiles.delete(undone());
        DurableFiles.delete(halfway());
    }

    /// Empty unless only its own port has changed, and the old one is to be had.
    private Optional<Address> listeningAt(Address listed) throws IOException {
        Address listen = listen();
        if (listen == null || !address().host().equals(listed.host())) return Optional.empty();
        if (listen.port() != address().port()) return Optional.empty();
        try {
            OwnPorts.requireFree(cluster, node.name(), listed.port());
        } catch (CommandFailure taken) {
            return Optional.empty();
        }
        return Optional.of(new Address(listen.host(), listed.port()));
    }

    private String describe(Address listed) {
        return node.name() + " has moved to " + address() + " in blocks that the plan lacks, and is called at "
                + listed;
    }

    private Address address() {
        return addressIn(file());
    }

    private static Address addressIn(Path file) {
        return PublicFiles.read(file, bytes -> Address.parse(new String(bytes, UTF_8).strip()));
    }

    private @Nullable Address listen() {
        return NodeSettings.read(cluster.settingsOf(node)).listen();
    }

    /// There from before a move's act until the node is known to have switched.
    Path unfinished() {
        return file().resolveSibling("moving");
    }

    /// Where it listened before a ceremony finished its move.
    private Path halfway() {
        return file().resolveSibling("moving.listened");
    }

    /// The operator's word that the node's last move left it in this folder.
    private Path here() {
        return file().resolveSibling("moved.here");
    }

    private Path undone() {
        return file().resolveSibling("moved.undone");
    }

    private Path file() {
        return cluster.settingsOf(node).resolveSibling("moved");
    }
}
