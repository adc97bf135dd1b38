package meridian.testkit.adversary;

import java.time.Duration;
import meridian.protocol.committee.Member;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.evidence.Misbehaviour;
import meridian.protocol.message.ConsensusMessage.Committed;
import meridian.protocol.message.Message;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Signed;
import org.jspecify.annotations.Nullable;

/// Signs two results for one height of another ledger with its real key, and presents them here as a proof.
public final class Foreigner implements Adversary {
    private @Nullable Signed<Commit> own;

    @Override
    public void start(Hands hands) {
        var elsewhere = new SigningDomain(
                Lies.other(hands.domain().ledger()), hands.domain().scheme());
        hands.every(Duration.ofMillis(200), () -> {
            if (own == null) return;
            var proof = new Misbehaviour(
                    hands.sign(elsewhere, own, own.statement()),
                    hands.sign(elsewhere, own, Lies.withAnotherState(own.statement())),
                    null);
            for (Member member : hands.roster().committee().members()) {
                if (member.name().equals(hands.name())) Accuser.accuse(member, proof, hands);
            }
        });
    }

    @Override
    public void outgoing(Peer to, Message message, Hands hands) {
        if (message instanceof Committed(var commit)) own = commit;
        hands.send(to, message);
    }
}
