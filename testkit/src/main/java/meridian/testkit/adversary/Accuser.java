package meridian.testkit.adversary;

import java.time.Duration;
import java.util.List;
import meridian.protocol.act.Act;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Member;
import meridian.protocol.committee.Peer;
import meridian.protocol.evidence.Misbehaviour;
import meridian.protocol.message.ConsensusMessage.OfferAct;
import meridian.protocol.message.EvidenceMessage.Marks;
import meridian.protocol.message.EvidenceMessage.Report;
import meridian.protocol.message.EvidenceMessage.ResultDigest;
import meridian.protocol.message.Message;
import meridian.protocol.roster.Node;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Signed;
import org.jspecify.annotations.Nullable;

/// Frames honest members. It pairs a genuine COMMIT with a forged one, spreads that as a proof and as a stray, offers
/// it for conviction, and claims a false result. It needs no voting key, so a watcher can do it.
public final class Accuser implements Adversary {
    private @Nullable Signed<?> genuine;
    private long rounds;

    @Override
    public void start(Hands hands) {
        hands.every(Duration.ofMillis(200), () -> {
            if (genuine != null && genuine.statement() instanceof Commit commit) frame(genuine, commit, hands);
        });
    }

    @Override
    public boolean admits(Peer from, Message message, Hands hands) {
        List<Signed<?>> seen = message.statements();
        if (!seen.isEmpty() && seen.getFirst().statement() instanceof Commit) {
            genuine = seen.get((int) (rounds % seen.size()));
        }
        return true;
    }

    private void frame(Signed<?> victim, Commit commit, Hands hands) {
        rounds++;
        var forged = new Signed<>(Lies.withAnotherState(commit), victim.seat(), victim.signature());
        var proof = new Misbehaviour(victim, forged, null);
        // It knows only the founders, and the committee may have grown.
        Committee founding = hands.roster().committee();
        accuse(founding.member(victim.seat() % founding.size()), proof, hands);
    }

    /// Sends every node the proof, its second half as a stray and as a result, and an act that convicts the member.
    static void accuse(Member accused, Misbehaviour proof, Hands hands) {
        List<ResultDigest> results =
                proof.second().statement() instanceof Commit claimed ? List.of(ResultDigest.of(claimed)) : List.of();
        var report = new Report(new Marks(0, 1, 1, 1), List.of(proof.second()), List.of(proof), results);
        var conviction = new OfferAct(new Act.Conviction(accused.votingKey(), proof).toBytes());
        for (Node node : hands.roster().nodes()) {
            hands.send(node.peer(), report);
            hands.send(node.peer(), conviction);
        }
    }
}
