package meridian.protocol.port;

import java.util.Collection;
import java.util.List;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.Message;

/// Sends without blocking, from any thread. A message may be lost, delayed or repeated, so senders resend what matters.
public interface Network {
    void send(Peer to, Message message);

    /// The nodes whose addresses it has, which may be newer than the roster of a node that is catching up. They are
    /// worth asking, and no more to be believed than any other.
    default List<Peer.Node> knownNodes() {
        return List.of();
    }

    /// Whether so many others send on its connections that what is sent at one moment usually shares a packet.
    default boolean isCrowded() {
        return false;
    }

    default void broadcast(Collection<? extends Peer> to, Message message) {
        for (Peer peer : to) send(peer, message);
    }
}
