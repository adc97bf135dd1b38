package meridian.replica.membership;

import java.util.List;
import java.util.function.BooleanSupplier;
import meridian.protocol.act.Moment;
import meridian.protocol.act.Word;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Signer;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.message.ConsensusMessage;
import meridian.protocol.message.Message;
import meridian.protocol.port.Loop;
import meridian.protocol.port.Network;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.Bytes;
import meridian.replica.timing.Timing;

/// How a node dates, signs and sends what it has to say about the seats.
///
/// @param isCurrent whether this node is up to date
record Voice(
        String self, Signer identity, SigningDomain domain, Network network, Loop loop, BooleanSupplier isCurrent) {
    /// How much ledger time may pass between vetting an act and its block.
    static final long ORDERING_MILLIS = 1000;

    /// A block takes five syncs at most from its proposal to a standby.
    private static final long MAX_DELAY_MILLIS = 5 * Timing.HUNG_SYNC_NANOS / 1_000_000;

    /// With slow disks a block is seconds old when it is executed, and a statement that bore its time would be stale
    /// before it could be ordered. So a node that is up to date goes by its clock, within a bound.
    Moment dateAfter(Moment executed) {
        if (!isCurrent.getAsBoolean()) return executed;
        long delayMillis = Math.clamp(loop.wallMillis() - ORDERING_MILLIS - executed.timeMillis(), 0, MAX_DELAY_MILLIS);
        return new Moment(executed.height(), executed.timeMillis() + delayMillis);
    }

    <W extends Word> Word.Signed<W> sign(W word) {
        return Word.Signed.by(identity, word, domain);
    }

    void offer(Bytes act, Roster roster) {
        tellMembers(new ConsensusMessage.OfferAct(act), roster);
    }

    void tellMembers(Message message, Roster roster) {
        var members = roster.committee().members().stream().map(member -> new Peer.Node(member.name()));
        network.broadcast(members.toList(), message);
    }

    /// But for this node.
    List<Peer.Node> membersAndCandidates(Roster roster) {
        return roster.nodes().stream()
                .filter(node -> !node.name().equals(self) && (roster.isSeated(node.name()) || roster.isCandidate(node)))
                .map(Node::peer)
                .toList();
    }
}
