package meridian.client.core.write;

import java.util.List;
import meridian.client.Basis;
import meridian.client.core.trust.Assembler;
import meridian.client.core.trust.EarlyCertificates;
import meridian.protocol.message.Finding.Chain.Link;
import meridian.protocol.proof.BatchProof;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Outcome;

/// Where pushed results go. An early certificate answers callers and raises the floor of reads, and nothing else: the
/// window, the bank's chain, the index and receipts all wait for the COMMIT certificate.
public record Results(Tenure tenure, EarlyCertificates early) implements Assembler.Listener {
    @Override
    public boolean wantsEarly() {
        return tenure.writes().callers().wantEarly();
    }

    @Override
    public void pushedEarly(Certificate<Outcome> certificate, List<BatchProof> proofs) {
        Outcome outcome = certificate.statement();
        for (BatchProof proof : proofs) {
            Parcel parcel = tenure.outbox().inFlight(proof.result().batch());
            if (parcel == null || parcel.count() == 0 || parcel.hasCertificate() || early.hasProofLike(proof)) continue;
            if (!proof.result().isApplied() || !proof.isIn(outcome.commit())) continue;
            var link = new Link(parcel.batch(), proof.result(), proof.outcomes());
            early.keep(certificate, proof, () -> {
                if (!parcel.hasCertificate())
                    parcel.certifiedEarly(
                            link, Basis.of(outcome.grade()), tenure.writes().callers());
            });
        }
    }

    @Override
    public void pushed(Certificate<Commit> certificate, List<BatchProof> proofs) {
        tenure.pushed(certificate, proofs);
    }

    /// Later callers get no answer from these proofs.
    public void retract(List<BatchProof> proofs) {
        for (BatchProof proof : proofs) {
            Parcel parcel = tenure.outbox().inFlight(proof.result().batch());
            if (parcel != null) parcel.retractEarly();
        }
    }
}
