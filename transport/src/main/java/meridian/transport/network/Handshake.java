package meridian.transport.network;

import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.message.Lane;

/// What one connection is meant to be, and the checks that it is. Each check throws a [Refusal].
///
/// @param callee the node that is dialled: the peer, or else this process
/// @param fromGateway whether the dialler is a gateway
record Handshake(Endpoint endpoint, Peer.Node callee, Lane lane, boolean fromGateway, boolean dialled) {
    static Handshake dialling(Endpoint endpoint, Peer.Node callee, Lane lane) {
        return new Handshake(endpoint, callee, lane, endpoint.self() instanceof Peer.Gateway, true);
    }

    static Handshake answering(Endpoint endpoint, Preamble preamble) {
        return new Handshake(endpoint, (Peer.Node) endpoint.self(), preamble.lane(), preamble.fromGateway(), false);
    }

    Preamble preamble() {
        return endpoint.yields() ? new Preamble(lane, Preamble.Kind.SPARE) : new Preamble(lane, fromGateway);
    }

    Hello ownHello() {
        return new Hello(endpoint.ledger(), endpoint.self(), endpoint.session(), callee.name(), lane, "");
    }

    /// A dialler says nothing until this has passed. An address may lead anywhere, also to an honest node, which would
    /// take the hello for the dialler's newest connection to it.
    void checkCallee(PublicKey key) {
        Directory directory = endpoint.directory();
        if (directory.pins(callee, key)) return;
        Peer.Node other = directory.nodeWith(key);
        if (other != null) throw new Refusal("wrong_address", "the process at this address is " + other.name());
        throw new Refusal("wrong_key", key + " is not the key of " + callee.name() + " on this ledger");
    }

    /// Admits a peer only if it is on our ledger, holds the key that the ledger lists for whom it claims to be, and
    /// means the same connection.
    void check(Hello theirs, PublicKey key) {
        if (!theirs.ledger().equals(endpoint.ledger())) {
            throw new Refusal(
                    "wrong_genesis", "the peer's genesis is " + theirs.ledger() + ", not " + endpoint.ledger());
        }
        Peer peer = theirs.sender();
        Directory directory = endpoint.directory();
        if (!directory.lists(peer)) throw new Refusal("unknown_peer", "the ledger does not list " + peer);
        if (!directory.pins(peer, key)) throw new Refusal("wrong_key", key + " is not the key of " + peer);
        if (!theirs.refusal().isEmpty()) throw new Refusal("refused", "the peer answered " + theirs.refusal());
        if (!theirs.callee().equals(callee.name()) || (dialled && !peer.equals(callee))) {
            throw new Refusal("wrong_address", "the call did not reach the node that was meant");
        }
        if (theirs.lane() != lane || (!dialled && fromGateway != peer instanceof Peer.Gateway)) {
            throw new Refusal("wrong_lane", "the preamble differs from the hello");
        }
    }
}
