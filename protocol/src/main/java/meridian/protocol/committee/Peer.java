package meridian.protocol.committee;

/// The other end of a connection, as authenticated by the transport.
public sealed interface Peer {
    record Node(String name) implements Peer {}

    /// One running gateway of a bank. The session tells a spare from the gateway that writes.
    record Gateway(int bank, long session) implements Peer {}

    /// Who is charged for what this peer sends. A bank can open any number of sessions, so they count as one.
    default Peer principal() {
        return this instanceof Gateway gateway ? new Gateway(gateway.bank(), 0) : this;
    }
}
