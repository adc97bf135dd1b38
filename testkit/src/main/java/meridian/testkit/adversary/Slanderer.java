package meridian.testkit.adversary;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import meridian.protocol.act.Act;
import meridian.protocol.act.Attestation;
import meridian.protocol.act.Complaint;
import meridian.protocol.act.Moment;
import meridian.protocol.act.ProvenKey;
import meridian.protocol.committee.Member;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signable;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.Signer;
import meridian.protocol.message.ConsensusMessage.Committed;
import meridian.protocol.message.ConsensusMessage.OfferAct;
import meridian.protocol.message.ConsensusMessage.RestartAnswer;
import meridian.protocol.message.MembershipMessage.Attested;
import meridian.protocol.message.Message;
import meridian.protocol.roster.Node;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Vote;
import org.jspecify.annotations.Nullable;

/// Goes after one honest founding member's seat. It keeps its messages from the victim, complains of it without pause,
/// offers swaps for every standby and for each node of its own bank, offers a new voting key in the victim's name, and
/// tells the restarted victim that it has signed in the future.
public final class Slanderer implements Adversary {
    private final String victim;
    private final Map<String, Attestation.Signed> genuine = new TreeMap<>();
    private @Nullable Signer identity;
    private @Nullable Commit latest;

    public Slanderer(String victim) {
        this.victim = victim;
    }

    @Override
    public void steal(Signer stolen) {
        identity = stolen;
    }

    @Override
    public void start(Hands hands) {
        hands.every(Duration.ofMillis(300), () -> {
            if (latest != null) slander(latest, hands);
        });
    }

    @Override
    public void outgoing(Peer to, Message message, Hands hands) {
        if (message instanceof Committed(var own)) latest = own.statement();
        if (!to.equals(new Peer.Node(victim))) hands.send(to, message);
        else if (message instanceof RestartAnswer answer) hands.send(to, fromTheFuture(answer, hands));
    }

    @Override
    public boolean admits(Peer from, Message message, Hands hands) {
        if (message instanceof Attested(var signed))
            genuine.put(signed.statement().node(), signed);
        return true;
    }

    private RestartAnswer fromTheFuture(RestartAnswer answer, Hands hands) {
        var future = new Vote(Vote.Kind.NOTARIZE, answer.epoch(), 1_000_000, 1_000_000_000, Hash.ZERO);
        int seat = Math.max(0, hands.roster().committee().seatOf(victim));
        var forged = new Signed<>(future, seat, sign(hands, future));
        return new RestartAnswer(answer.nonce(), Long.MAX_VALUE, List.of(forged));
    }

    private void slander(Commit at, Hands hands) {
        Attestation.Signed own = complaintBy(hands.name(), at, hands);
        genuine.put(hands.name(), own);
        for (Node node : hands.roster().nodes()) {
            if (hands.roster().isSeated(node.name()) || hands.roster().isCandidate(node))
                hands.send(node.peer(), new Attested(own));
        }
        int ownBank = hands.roster().requireNode(hands.name()).bank();
        for (Node node : hands.roster().nodes()) {
            if (hands.roster().isCandidate(node) || node.bank() == ownBank) offerSwaps(node.name(), at, hands);
        }
        PublicKey ownKey = hands.roster().requireNode(hands.name()).identityKey();
        var fresh = new ProvenKey(ownKey, sign(hands, new ProvenKey.Claim(victim)));
        var request = new Act.NewVotingKey.Request(victim, votingKeyOf(victim, hands), fresh);
        offer(new Act.NewVotingKey(request, sign(hands, request)), hands);
    }

    /// One swap has only the attestations that were really signed, and the other forgeries in place of the rest.
    private void offerSwaps(String joining, Commit at, Hands hands) {
        var real = new ArrayList<Attestation.Signed>();
        var padded = new ArrayList<Attestation.Signed>();
        if (genuine.containsKey(joining)) real.add(genuine.get(joining));
        for (Member member : hands.roster().committee().members()) {
            if (member.name().equals(victim) || member.name().equals(joining)) continue;
            if (genuine.containsKey(member.name())) real.add(genuine.get(member.name()));
            else padded.add(complaintBy(member.name(), at, hands));
        }
        padded.addAll(real);
        offer(new Act.Swap(victim, joining, real), hands);
        offer(new Act.Swap(victim, joining, padded), hands);
    }

    private Attestation.Signed complaintBy(String author, Commit at, Hands hands) {
        var statement = new Attestation(
                author,
                at.epoch(),
                new Moment(at.height(), at.timeMillis()),
                votingKeyOf(author, hands),
                List.of(new Complaint(victim, Complaint.Reason.SILENT)));
        return new Attestation.Signed(statement, sign(hands, statement));
    }

    private Signature sign(Hands hands, Signable content) {
        return hands.domain().sign(requireNonNull(identity), content);
    }

    private static PublicKey votingKeyOf(String node, Hands hands) {
        return requireNonNull(hands.roster().requireNode(node).votingKey());
    }

    private static void offer(Act act, Hands hands) {
        var offer = new OfferAct(act.toBytes());
        hands.roster().committee().members().forEach(member -> hands.send(new Peer.Node(member.name()), offer));
    }
}
