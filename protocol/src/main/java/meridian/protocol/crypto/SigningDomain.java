package meridian.protocol.crypto;

import meridian.protocol.wire.Writer;

/// Binds every signature to one ledger, named by its genesis hash, and to the type of what is signed.
public record SigningDomain(Hash ledger, SignatureScheme scheme) {
    private static final String DIGEST = "digest/1";

    public Signature sign(Signer signer, Signable value) {
        return signer.sign(message(value));
    }

    public boolean verify(PublicKey key, Signable value, Signature signature) {
        return scheme.verify(key, message(value), signature);
    }

    /// The exact bytes that are signed. A value may have any size: where the message would be too long for the scheme,
    /// its hash stands in for it, under a purpose of its own.
    public byte[] message(Signable value) {
        Writer whole = new Writer().text(value.purpose()).put(ledger).put(value);
        if (whole.size() <= SignatureScheme.MAX_MESSAGE_BYTES) return whole.toBytes();
        var digest = Sha256.newDigest();
        digest.update(whole.view());
        return new Writer().text(DIGEST).put(ledger).raw(digest.digest()).toBytes();
    }
}
