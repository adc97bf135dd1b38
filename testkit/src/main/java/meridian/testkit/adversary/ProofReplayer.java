package meridian.testkit.adversary;

import java.time.Duration;
import meridian.protocol.committee.Member;
import meridian.protocol.committee.Peer;
import meridian.protocol.evidence.Misbehaviour;
import meridian.protocol.message.EvidenceMessage.Report;
import meridian.protocol.message.Message;
import org.jspecify.annotations.Nullable;

/// Waits for a genuine proof, and then keeps offering it against every founding member.
public final class ProofReplayer implements Adversary {
    private @Nullable Misbehaviour genuine;

    @Override
    public void start(Hands hands) {
        hands.every(Duration.ofMillis(500), () -> {
            if (genuine == null) return;
            for (Member member : hands.roster().committee().members()) Accuser.accuse(member, genuine, hands);
        });
    }

    @Override
    public boolean admits(Peer from, Message message, Hands hands) {
        if (genuine == null
                && message instanceof Report report
                && !report.proofs().isEmpty()) {
            genuine = report.proofs().getFirst();
        }
        return true;
    }
}
