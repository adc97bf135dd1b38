package meridian.protocol.crypto;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.security.Provider;

/// The native provider. It is never installed as a default, because its SHA-256 is slower than the JDK's on short
/// input.
public final class NativeCrypto {
    public static final Provider PROVIDER = load();

    private NativeCrypto() {}

    private static Provider load() {
        // Without its own key type the provider converts an Ed25519 key again for every signature.
        System.setProperty("com.amazon.corretto.crypto.provider.registerEdKeyFactory", "true");
        return AmazonCorrettoCryptoProvider.INSTANCE;
    }
}
