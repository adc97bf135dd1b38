package meridian.testkit.adversary;

import meridian.protocol.committee.Peer;
import meridian.protocol.message.ConsensusMessage.OfferAct;
import meridian.protocol.message.EvidenceMessage.Dispute;
import meridian.protocol.message.EvidenceMessage.Forked;
import meridian.protocol.message.EvidenceMessage.Report;
import meridian.protocol.message.Message;

/// Covers for other cheats: it acknowledges evidence, so that nobody sends it again, and passes none on.
public final class Concealer implements Adversary {
    @Override
    public void outgoing(Peer to, Message message, Hands hands) {
        if (!(message instanceof Report
                || message instanceof Dispute
                || message instanceof Forked
                || message instanceof OfferAct)) {
            hands.send(to, message);
        }
    }
}
