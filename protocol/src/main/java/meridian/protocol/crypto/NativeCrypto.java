package meridian.protocol.crypto;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.security.Provider;

/// The native provider. It is never installed as a default, because its SHA-256 is slower than the JDK's on short
/// input.
public final class NativeCrypto {
    private static final AmazonCorrettoCryptoProvider PROVIDER = load();

    private NativeCrypto() {}

    /// The provider, ready for use.
    ///
    /// @throws CryptoFailure if its library could not be loaded. The cause names the folder
    public static Provider provider() {
        Throwable failure = PROVIDER.getLoadingError();
        if (failure == null) return PROVIDER;
        throw new CryptoFailure(
                "the signature library cannot run from the temporary folder, which must be writable and not mounted"
                        + " noexec; name another with JAVA_TOOL_OPTIONS=-Djava.io.tmpdir=DIR",
                failure);
    }

    private static AmazonCorrettoCryptoProvider load() {
        // Without its own key type the provider converts an Ed25519 key again for every signature.
        System.setProperty("com.amazon.corretto.crypto.provider.registerEdKeyFactory", "true");
        return AmazonCorrettoCryptoProvider.INSTANCE;
    }
}
