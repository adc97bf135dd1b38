package meridian.protocol.port;

import meridian.protocol.committee.Peer;
import meridian.protocol.message.Lane;
import meridian.protocol.message.Message;

/// Hears from the network, on any thread and on several at once. It may run checks that need no state there, and
/// posts the rest to its loop.
public interface Receiver {
    void receive(Peer from, Message message);

    /// Whether this peer may send this kind of message here. If not, it is dropped without being decoded.
    default boolean accepts(Peer from, Class<? extends Message> kind) {
        return true;
    }

    /// Whether what this peer sends on this lane is of any use just now. If not, it is dropped without being decoded.
    default boolean wants(Peer from, Lane lane) {
        return true;
    }

    /// Whether what this peer sends on this lane must be read as it comes. If not, it is read a few times a second,
    /// since waking for a small message costs more than the message does.
    default boolean isUrgent(Peer from, Lane lane) {
        return true;
    }

    default void connected(Peer peer) {}

    /// A hint that the peer is gone, which may be wrong.
    default void disconnected(Peer peer) {}

    /// The peer's host has answered that nothing listens at its port. This may come again at every attempt.
    default void refused(Peer peer) {}
}
