package meridian.transport.network;

import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.roster.Address;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Role;
import meridian.protocol.roster.Roster;
import org.jspecify.annotations.Nullable;

/// What the network reads from a roster: who may connect, and where the nodes are.
record Directory(Roster roster) {
    @Nullable
    Address addressOf(Peer.Node peer) {
        Node node = roster.node(peer.name());
        return node == null ? null : node.address();
    }

    Peer.@Nullable Node nodeWith(PublicKey key) {
        return roster.nodes().stream()
                .filter(node -> node.identityKey().equals(key))
                .map(Node::peer)
                .findFirst()
                .orElse(null);
    }

    /// Whether the peer is of a kind of which any number may lie.
    boolean isOneOfMany(Peer peer) {
        return peer instanceof Peer.Gateway || !isUrgent(peer);
    }

    /// For a peer that it [#lists].
    String nameOf(Peer peer) {
        return switch (peer) {
            case Peer.Node node -> node.name();
            case Peer.Gateway gateway ->
                "a gateway of " + roster.bank(gateway.bank()).name();
        };
    }

    boolean lists(Peer peer) {
        return switch (peer) {
            case Peer.Node node -> roster.node(node.name()) != null;
            case Peer.Gateway gateway -> roster.hasBank(gateway.bank());
        };
    }

    boolean pins(Peer peer, PublicKey key) {
        return switch (peer) {
            case Peer.Node(String name) -> {
                Node node = roster.node(name);
                yield node != null && node.identityKey().equals(key);
            }
            case Peer.Gateway gateway ->
                lists(peer) && roster.bank(gateway.bank()).gatewayKeys().contains(key);
        };
    }

    boolean isStandby(Peer peer) {
        return peer instanceof Peer.Node(String name) && roster.roleOf(name) == Role.STANDBY;
    }

    boolean isWatcher(Peer peer) {
        return lists(peer) && !isUrgent(peer);
    }

    /// Whether this peer's messages can be on the path of a payment, now or after a swap.
    boolean isUrgent(Peer peer) {
        if (!(peer instanceof Peer.Node(String name))) return true;
        Node node = roster.node(name);
        return node != null && !node.isWatcher();
    }
}
