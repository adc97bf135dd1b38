package meridian.server.process;

import java.security.Provider;
import java.security.Security;
import java.util.Map;
import java.util.Set;
import meridian.protocol.crypto.NativeCrypto;
import org.jspecify.annotations.Nullable;

/// Lends the JDK's TLS the native library's record cipher and curves. The JDK's own are slow until the optimising
/// compiler has reached them, and a gateway that starts after an outage meets all its callers' backlog before that.
public final class NativeCiphers extends Provider {
    private static final long serialVersionUID = 1;

    private static final Map<String, Set<String>> LENT = Map.of(
            "Cipher", Set.of("AES/GCM/NoPadding"),
            "KeyPairGenerator", Set.of("EC"),
            "KeyAgreement", Set.of("ECDH"),
            "Signature", Set.of("SHA256withECDSA", "SHA384withECDSA", "SHA512withECDSA"));

    private NativeCiphers() {
        super("MeridianNativeCiphers", "1", "AES-GCM and the NIST curves in native code");
    }

    /// The JDK's TLS takes no provider but the whole JVM's, so this is only for a process of our own.
    public static void install() {
        Security.insertProviderAt(new NativeCiphers(), 1);
    }

    @Override
    public @Nullable Service getService(String type, String algorithm) {
        for (String lent : LENT.getOrDefault(type, Set.of())) {
            if (lent.equalsIgnoreCase(algorithm)) return NativeCrypto.provider().getService(type, algorithm);
        }
        return null;
    }
}
