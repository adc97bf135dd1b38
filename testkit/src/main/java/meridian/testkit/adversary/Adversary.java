package meridian.testkit.adversary;

import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Signer;
import meridian.protocol.message.Message;

/// One way to misbehave. An instance serves one node, and its methods are never called at the same time.
public interface Adversary {
    /// Hands over the node's identity key, before the start.
    default void steal(Signer identity) {}

    default void start(Hands hands) {}

    /// The replica wants to send this. Nothing leaves unless the adversary sends it.
    default void outgoing(Peer to, Message message, Hands hands) {
        hands.send(to, message);
    }

    /// Whether the replica gets to see this.
    default boolean admits(Peer from, Message message, Hands hands) {
        return true;
    }
}
