package meridian.replica.catchup;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import meridian.protocol.committee.Peer;
import meridian.protocol.roster.Location;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Role;
import meridian.protocol.roster.Roster;
import org.jspecify.annotations.Nullable;

/// Who takes blocks from whom. Standbys follow members, and watchers follow standbys and earlier watchers, so what a
/// member sends does not depend on the number of watchers. Every node derives the same tree from the roster.
///
/// A node that may vote draws on its own site if it can. Each answer takes a round trip, so a distant source would
/// leave it too far behind to take a seat, or to return to one.
final class RelayTree {
    static final int FAN_OUT = 4;

    private final Roster roster;
    private final List<Peer.Node> members;
    private final List<Peer.Node> standbys;
    private final List<Peer.Node> watchers;

    RelayTree(Roster roster) {
        this.roster = roster;
        this.members = peers(Role.CORE);
        this.standbys = peers(Role.STANDBY);
        this.watchers = peers(Role.WATCHER);
    }

    /// This tree if it is the roster's, and otherwise a new one.
    @SuppressWarnings("ReferenceEquality") // Execution keeps the same instance until the roster changes.
    RelayTree updated(Roster latest) {
        return latest == roster ? this : new RelayTree(latest);
    }

    boolean isMember(Peer.Node node) {
        return members.contains(node);
    }

    /// Whether the ledger's progress may come to depend on this node being current.
    boolean mayVote(Peer.Node node) {
        return members.contains(node) || standbys.contains(node);
    }

    /// The node's usual source. Members have none, and neither have nodes without a place in the tree.
    Peer.@Nullable Node parentOf(Peer.Node node) {
        if (members.isEmpty()) return null;
        int standby = standbys.indexOf(node);
        if (standby >= 0) return nearestFirst(turned(members, standby), node).getFirst();
        int watcher = watchers.indexOf(node);
        if (watcher < 0) return null;
        List<Peer.Node> roots = standbys.isEmpty() ? members : standbys;
        int underRoots = standbys.isEmpty() ? members.size() : standbys.size() * FAN_OUT;
        return watcher < underRoots
                ? roots.get(watcher % roots.size())
                : watchers.get((watcher - underRoots) / FAN_OUT);
    }

    /// Every node that `self` may draw on, the most preferred first. Each node begins at a different place, so that
    /// the orphans of one parent spread out.
    ///
    /// @param bulk whether much is needed, which is better not taken from members
    List<Peer.Node> sourcesFor(Peer.Node self, boolean bulk) {
        int turn = roster.nodes().stream().map(Node::peer).toList().indexOf(self);
        var sources = new LinkedHashSet<Peer.Node>();
        Peer.Node parent = parentOf(self);
        if (parent != null && !(bulk && isMember(parent))) sources.add(parent);
        if (mayVote(self) && !bulk) sources.addAll(nearestFirst(turned(members, turn), self));
        sources.addAll(turned(standbys, turn));
        // Preferring only earlier watchers keeps the usual choices free of cycles.
        sources.addAll(turned(watchers.subList(0, Math.max(0, watchers.indexOf(self))), turn));
        if (parent != null) sources.add(parent);
        sources.addAll(turned(members, turn));
        sources.addAll(turned(watchers, turn));
        sources.remove(self);
        return List.copyOf(sources);
    }

    boolean shareASite(Peer.Node one, Peer.Node other) {
        return locationOf(one).sharesASiteWith(locationOf(other));
    }

    private Location locationOf(Peer.Node peer) {
        Node node = roster.node(peer.name());
        return node == null ? Location.UNKNOWN : node.location();
    }

    private List<Peer.Node> nearestFirst(List<Peer.Node> nodes, Peer.Node self) {
        return nodes.stream()
                .sorted(Comparator.comparing(other -> !shareASite(self, other)))
                .toList();
    }

    private static List<Peer.Node> turned(List<Peer.Node> nodes, int turn) {
        var copy = new ArrayList<>(nodes);
        Collections.rotate(copy, -turn);
        return copy;
    }

    private List<Peer.Node> peers(Role role) {
        return roster.nodes(role).stream().map(Node::peer).toList();
    }
}
