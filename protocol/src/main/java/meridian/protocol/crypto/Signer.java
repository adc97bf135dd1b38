package meridian.protocol.crypto;

import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/// Holds one private key. Safe to use from any thread. Signing the same message again gives the same signature.
public interface Signer {
    PublicKey key();

    /// Signs, and waits for the device if the key is in one.
    ///
    /// @throws KeyUnavailableException if that device fails
    Signature sign(byte[] message);

    /// False while it is known that [#sign] would fail. It never waits.
    default boolean isAvailable() {
        return true;
    }

    /// Where work that signs can wait for a device, one task after another. Null if signing waits for nothing.
    default @Nullable Executor queue() {
        return null;
    }
}
