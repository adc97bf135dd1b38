package meridian.testkit.adversary;

import meridian.protocol.committee.Peer;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.message.Message;
import meridian.protocol.vote.Vote;

/// From the next block with a batch on, neither sends nor hears a FINALIZE. If f+1 members do so, that block gets an
/// early certificate and no finalization.
final class Stonewaller implements Adversary {
    private long fromHeight = Long.MAX_VALUE;

    @Override
    public void outgoing(Peer to, Message message, Hands hands) {
        if (passes(message)) hands.send(to, message);
    }

    @Override
    public boolean admits(Peer from, Message message, Hands hands) {
        return passes(message);
    }

    private boolean passes(Message message) {
        if (message instanceof Proposal proposal && !proposal.header().batches().isEmpty())
            fromHeight = Math.min(fromHeight, proposal.header().height());
        return !(message instanceof Voted(var vote)
                && vote.statement().kind() == Vote.Kind.FINALIZE
                && vote.statement().height() >= fromHeight);
    }
}
