package meridian.protocol.operation;

import meridian.protocol.crypto.Signable;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.Signer;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.wire.Writer;

/// A treasury key's signature on the terms of an issue or a redemption, not yet known to be valid. The ledger checks
/// it, so whoever holds only a bank's payment key or tokens can approve nothing.
///
/// @param expiresMs signed too, so that nobody who has seen an approval can renew it for ever
public record Consent(long expiresMs, Signature signature) {
    /// What is signed. The account is spelled out, so that a signer needs no roster.
    ///
    /// @param kind [Kind#APPROVE_ISSUE] or [Kind#APPROVE_REDEEM]
    /// @param account such as `B01-7`, with no leading zeros
    public record Terms(Kind kind, String account, long amount, Reference reference, long expiresMs)
            implements Signable {
        public Consent signedBy(Signer treasury, SigningDomain domain) {
            return new Consent(expiresMs, domain.sign(treasury, this));
        }

        @Override
        public String purpose() {
            return "funding-approval/1";
        }

        @Override
        public void write(Writer out) {
            out.text(kind.label()).text(account).i64(amount);
            out.bytes(reference.bytes()).i64(expiresMs);
        }
    }
}
