package meridian.client.host;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import meridian.protocol.crypto.ForwardingScheme;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.SignatureScheme;
import org.jspecify.annotations.Nullable;

/// Remembers the last few valid signatures. The gateways of one process are all sent the same COMMITs, so whichever
/// comes first checks one for the rest.
final class SharedChecks extends ForwardingScheme {
    private static final int SLOTS = 1024;

    private record Valid(PublicKey key, byte[] message, Signature signature) {}

    private final AtomicReferenceArray<@Nullable Valid> recent = new AtomicReferenceArray<>(SLOTS);

    SharedChecks(SignatureScheme scheme) {
        super(scheme);
    }

    @Override
    public boolean verify(PublicKey key, byte[] message, Signature signature) {
        int slot = Math.floorMod(signature.hashCode(), SLOTS);
        Valid known = recent.get(slot);
        if (known != null
                && known.signature.equals(signature)
                && known.key.equals(key)
                && Arrays.equals(known.message, message)) return true;
        if (!scheme.verify(key, message, signature)) return false;
        recent.set(slot, new Valid(key, message.clone(), signature));
        return true;
    }
}
