package meridian.testkit.adversary;

import java.util.function.Predicate;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.ConsensusMessage.Nullified;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.message.Message;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Rank;
import meridian.protocol.vote.Vote;

/// Votes to finalize a block, and then tells one member that it leaves the view having finalized nothing.
public final class Skipper implements Adversary {
    private final Predicate<Peer> isConfidant;
    private boolean done;

    /// Tells whichever member comes first.
    public Skipper() {
        isConfidant = _ -> true;
    }

    public Skipper(String member) {
        isConfidant = new Peer.Node(member)::equals;
    }

    @Override
    public void outgoing(Peer to, Message message, Hands hands) {
        hands.send(to, message);
        if (done || !isConfidant.test(to)) return;
        if (!(message instanceof Voted(var own)) || own.statement().kind() != Vote.Kind.FINALIZE) return;
        done = true;
        var denial = new Nullify(own.statement().epoch(), own.statement().view(), new Rank(0, 0));
        hands.send(to, new Nullified(hands.sign(own, denial), null));
    }
}
