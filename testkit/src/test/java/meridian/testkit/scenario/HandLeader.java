package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.List;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.message.ConsensusMessage.Beat;
import meridian.protocol.message.ConsensusMessage.Heartbeat;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.message.Message;
import meridian.protocol.wire.Bytes;
import meridian.testkit.adversary.Adversary;
import meridian.testkit.adversary.Hands;
import org.jspecify.annotations.Nullable;

/// A leader that carries on from its first proposal by hand. Its replica never learns of that chain, so nothing else
/// that the replica sends may leave, but for beats, and heartbeats that doubt nobody.
abstract class HandLeader implements Adversary {
    private final Duration interval;
    private @Nullable Proposal last;

    HandLeader(Duration interval) {
        this.interval = interval;
    }

    /// Sends whatever it likes, and returns the proposal to go on from.
    abstract Proposal step(Proposal before, Hands hands);

    @Override
    public void outgoing(Peer to, Message message, Hands hands) {
        if (message instanceof Proposal first && last == null) {
            last = first;
            Plots.tellMembers(first, hands);
            hands.every(ofMillis(10), () -> Plots.tellMembers(new Beat(), hands));
            hands.every(interval, () -> last = step(requireNonNull(last), hands));
        }
        if (message instanceof Beat) hands.send(to, message);
        if (message instanceof Heartbeat heartbeat && !heartbeat.suspects()) hands.send(to, message);
    }

    Proposal proposeAfter(Proposal before, List<Hash> batches, List<Bytes> acts, Hands hands) {
        BlockHeader parent = before.header();
        Proposal next = hands.propose(
                before.signed(), ChainEnd.at(parent).child(parent.timeMillis() + interval.toMillis(), batches, acts));
        Plots.tellMembers(next, hands);
        return next;
    }
}
