package meridian.testkit.simulation.search.liar;

import java.util.Map;
import java.util.TreeMap;
import meridian.protocol.act.Attestation;
import meridian.protocol.crypto.Signer;
import meridian.protocol.message.ConsensusMessage.Committed;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.message.Message;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Statement;
import meridian.testkit.adversary.Hands;
import org.jspecify.annotations.Nullable;

/// The keys of all accomplices, with which any of them signs anything.
final class Keys {
    private record Sample(Signed<?> signed, Hands hands) {}

    private final Map<String, Sample> votingKeys = new TreeMap<>();
    private final Map<String, Signer> identities = new TreeMap<>();

    void stolen(String node, Signer identity) {
        identities.put(node, identity);
    }

    /// Learns a liar's seat and key from what its replica signs.
    void said(Message message, Hands hands) {
        Signed<?> own = switch (message) {
            case Voted(var vote) -> vote;
            case Committed(var commit) -> commit;
            case Proposal proposal -> proposal.signed();
            default -> null;
        };
        if (own != null) votingKeys.put(hands.name(), new Sample(own, hands));
    }

    /// The seat in which a liar last signed, or -1.
    int seatOf(String liar) {
        Sample sample = votingKeys.get(liar);
        return sample == null ? -1 : sample.signed.seat();
    }

    boolean holds(int seat) {
        return sampleOf(seat) != null;
    }

    /// Null unless the seat is a liar's.
    <S extends Statement> @Nullable Signed<S> sign(int seat, S statement) {
        Sample sample = sampleOf(seat);
        return sample == null ? null : sample.hands.sign(sample.signed, statement);
    }

    /// Null unless its author is a liar.
    Attestation.@Nullable Signed sign(Attestation attestation, Hands hands) {
        Signer identity = identities.get(attestation.node());
        return identity == null ? null : attestation.signedBy(identity, hands.domain());
    }

    private @Nullable Sample sampleOf(int seat) {
        return votingKeys.values().stream()
                .filter(sample -> sample.signed.seat() == seat)
                .findFirst()
                .orElse(null);
    }
}
