package meridian.protocol.crypto;

/// Makes and checks signatures. Safe to use from any thread. Production uses [Ed25519].
public interface SignatureScheme {
    int SEED_BYTES = 32;

    /// The most that the native library signs or checks. [SigningDomain] keeps every message within it.
    int MAX_MESSAGE_BYTES = 1 << 20;

    /// The signer whose private key is this secret seed.
    Signer signer(byte[] seed);

    boolean isValidKey(PublicKey key);

    /// False only if the signature is invalid. No key or signature makes it throw.
    ///
    /// @throws CryptoFailure if this process could not check it
    boolean verify(PublicKey key, byte[] message, Signature signature);
}
