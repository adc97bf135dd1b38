package meridian.gateway.api;

import java.util.List;
import meridian.protocol.proof.BalanceProof;
import meridian.protocol.proof.Handover;
import meridian.protocol.proof.Receipt;
import meridian.server.http.HttpError;
import meridian.server.http.Request;

/// Trims the receipts and proofs of one answer, in the answer's order. If the caller has said which epoch it knows,
/// each carries only the handovers that neither the caller nor an earlier one has. Otherwise each is self-contained.
final class Proofs {
    static final String KNOWN_EPOCH = "known_epoch";

    private final boolean isSelfContained;
    private long knownEpoch;

    Proofs(boolean isSelfContained, long knownEpoch) {
        this.isSelfContained = isSelfContained;
        this.knownEpoch = knownEpoch;
    }

    static Proofs of(Request request) {
        if (!request.method().equals("GET")) requireAskedFor(request, "receipts");
        return new Proofs(request.query(KNOWN_EPOCH) == null, request.queryNumber(KNOWN_EPOCH, 1, Long.MAX_VALUE));
    }

    /// For a call whose answer has proofs only if this flag is set.
    static void requireAskedFor(Request request, String flag) {
        if (request.query(KNOWN_EPOCH) == null || request.queryFlag(flag)) return;
        throw new HttpError(400, "bad_parameter", "'known_epoch' goes with " + flag + "=true");
    }

    long knownEpoch() {
        return knownEpoch;
    }

    Receipt next(Receipt receipt) {
        Receipt trimmed = receipt.knowing(knownEpoch);
        sent(trimmed.handovers());
        return trimmed;
    }

    BalanceProof next(BalanceProof proof) {
        BalanceProof trimmed = proof.knowing(knownEpoch);
        sent(trimmed.handovers());
        return trimmed;
    }

    private void sent(List<Handover> handovers) {
        if (!isSelfContained && !handovers.isEmpty())
            knownEpoch = handovers.getLast().next().epoch();
    }
}
