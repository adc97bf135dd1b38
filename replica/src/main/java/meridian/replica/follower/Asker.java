package meridian.replica.follower;

import meridian.protocol.committee.Peer;
import meridian.protocol.message.Finding;
import meridian.protocol.proof.Anchor;

/// A gateway that waits for the answer to one question. Exactly one of the last three methods is called,
/// from any loop.
interface Asker {
    Peer.Gateway gateway();

    long queryId();

    default int bank() {
        return gateway().bank();
    }

    void answer(Anchor anchor, Finding finding);

    void unavailable();

    /// It has asked again, and only the later question is answered.
    void superseded();
}
