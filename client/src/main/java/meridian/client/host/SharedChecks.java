package meridian.client.host;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.Stream;
import meridian.protocol.crypto.ForwardingScheme;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.SignatureScheme;
import org.jspecify.annotations.Nullable;

/// Remembers the last few valid signatures. The gateways of one process are all sent the same statements at about the
/// same time, so whichever comes first checks one, and the rest wait for that.
final class SharedChecks extends ForwardingScheme {
    private static final int SLOTS = 4096;

    private record Valid(PublicKey key, byte[] message, Signature signature) {}

    private final AtomicReferenceArray<@Nullable Valid> recent = new AtomicReferenceArray<>(SLOTS);

    private final Object[] checking = Stream.generate(Object::new).limit(SLOTS).toArray();

    SharedChecks(SignatureScheme scheme) {
        super(scheme);
    }

    @Override
    public boolean verify(PublicKey key, byte[] message, Signature signature) {
        int slot = Math.floorMod(signature.hashCode(), SLOTS);
        if (isKnown(slot, key, message, signature)) return true;
        synchronized (checking[slot]) {
            if (isKnown(slot, key, message, signature)) return true;
            if (!scheme.verify(key, message, signature)) return false;
            recent.set(slot, new Valid(key, message.clone(), signature));
            return true;
        }
    }

    private boolean isKnown(int slot, PublicKey key, byte[] message, Signature signature) {
        Valid known = recent.get(slot);
        return known != null
                && known.signature.equals(signature)
                && known.key.equals(key)
                && Arrays.equals(known.message, message);
    }
}
