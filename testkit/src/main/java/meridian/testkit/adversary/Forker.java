package meridian.testkit.adversary;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.ClientMessage.Executed;
import meridian.protocol.message.ConsensusMessage.Committed;
import meridian.protocol.message.ConsensusMessage.Heartbeat;
import meridian.protocol.message.ConsensusMessage.OfferAct;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.message.EvidenceMessage;
import meridian.protocol.message.Message;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Result;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Statement;
import meridian.protocol.vote.Vote;
import org.jspecify.annotations.Nullable;

/// One of more than f accomplices, the leader among them, that fork the ledger at an agreed height. From there the
/// leader streams another chain to the other half of the members. An accomplice no longer votes by itself: it signs
/// whatever a member signs, and shows that to this member alone. It does the same for the gateways of that member's
/// half. So each half sees a quorum.
public final class Forker implements Adversary {
    private static final int REMEMBERED = 4096;

    private record Echo(Peer to, Statement statement) {}

    private final long height;
    private final RivalChain rivals = new RivalChain();
    private final SequencedSet<Echo> echoed = new LinkedHashSet<>();
    private final Set<Peer> gateways = new LinkedHashSet<>();
    private @Nullable Signed<?> own;
    private boolean struck;

    public Forker(long height) {
        this.height = height;
    }

    @Override
    public void outgoing(Peer to, Message message, Hands hands) {
        if (message instanceof Voted(var vote)) own = vote;
        if (to instanceof Peer.Gateway) gateways.add(to);
        // Hiding a NULLIFY any earlier would only stop the ledger, which proves nothing.
        struck |= message.statements().stream()
                .anyMatch(signed -> !(signed.statement() instanceof Nullify) && isForked(signed));
        if (message instanceof Proposal proposal && isForked(proposal.signed())) {
            boolean ownHalf = hands.isInSecondHalf(to) == hands.isInSecondHalf(new Peer.Node(hands.name()));
            hands.send(to, ownHalf ? proposal : rivals.rivalOf(proposal, hands));
        } else if (!struck || !spoilsTheFork(message)) {
            hands.send(to, message);
        }
    }

    @Override
    public boolean admits(Peer from, Message message, Hands hands) {
        if (own != null && message instanceof Voted(var vote) && mustEcho(from, vote, own)) {
            hands.send(from, new Voted(hands.sign(own, vote.statement())));
        } else if (own != null && message instanceof Committed(var commit) && mustEcho(from, commit, own)) {
            Signed<Commit> echo = hands.sign(own, commit.statement());
            hands.send(from, new Committed(echo));
            for (Peer gateway : gateways) {
                if (hands.isInSecondHalf(gateway) == hands.isInSecondHalf(from))
                    hands.send(gateway, new Executed(echo, List.of()));
            }
        }
        return !(message instanceof EvidenceMessage);
    }

    private boolean spoilsTheFork(Message message) {
        return message instanceof EvidenceMessage
                || message instanceof OfferAct
                || (message instanceof Heartbeat heartbeat && heartbeat.suspects())
                || message.statements().stream().anyMatch(this::isForked);
    }

    private boolean isForked(Signed<?> signed) {
        return switch (signed.statement()) {
            case Vote vote -> vote.height() >= height;
            case Result result -> result.height() >= height;
            case Nullify _ -> true;
        };
    }

    private boolean mustEcho(Peer from, Signed<?> theirs, Signed<?> mine) {
        if (echoed.size() > REMEMBERED) echoed.removeFirst();
        return isForked(theirs)
                && theirs.statement().epoch() == mine.statement().epoch()
                && echoed.add(new Echo(from, theirs.statement()));
    }
}
