package meridian.protocol.crypto;

/// A scheme that adds something to another's checks, such as a cache or a count, and leaves its keys alone.
public abstract class ForwardingScheme implements SignatureScheme {
    protected final SignatureScheme scheme;

    protected ForwardingScheme(SignatureScheme scheme) {
        this.scheme = scheme;
    }

    @Override
    public final Signer signer(byte[] seed) {
        return scheme.signer(seed);
    }

    @Override
    public final boolean isValidKey(PublicKey key) {
        return scheme.isValidKey(key);
    }
}
