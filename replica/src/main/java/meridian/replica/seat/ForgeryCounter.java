package meridian.replica.seat;

import meridian.protocol.crypto.ForwardingScheme;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.SignatureScheme;

/// Counts the signatures that fail, so that whoever sent one can be muted without each check reporting back.
final class ForgeryCounter extends ForwardingScheme {
    private long forgeries;

    ForgeryCounter(SignatureScheme scheme) {
        super(scheme);
    }

    long forgeries() {
        return forgeries;
    }

    @Override
    public boolean verify(PublicKey key, byte[] message, Signature signature) {
        boolean valid = scheme.verify(key, message, signature);
        if (!valid) forgeries++;
        return valid;
    }
}
