package meridian.server.http;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManager;
import meridian.transport.io.Tls;
import org.jspecify.annotations.Nullable;

/// Makes the JDK's engines, which can still write after the caller's `close_notify`. Netty's own cannot. Netty's
/// builder is not used either, since it first tries the JDK out, which costs a cold JVM a third of a second.
final class TlsEngines {
    private static final String[] PROTOCOLS = {"TLSv1.3", "TLSv1.2"};

    /// In order of preference.
    private static final List<String> SUITES = List.of(
            "TLS_AES_128_GCM_SHA256",
            "TLS_AES_256_GCM_SHA384",
            "TLS_CHACHA20_POLY1305_SHA256",
            "TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384",
            "TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256",
            "TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256",
            "TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384",
            "TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256",
            "TLS_ECDHE_RSA_WITH_CHACHA20_POLY1305_SHA256");

    private final SSLContext context = SSLContext.getInstance("TLS");
    private final boolean asksForACertificate;

    /// @param callers null if they need no certificate
    TlsEngines(PrivateKey key, List<X509Certificate> chain, @Nullable CallerTrust callers)
            throws GeneralSecurityException, IOException {
        var noPassword = new char[0];
        var store = KeyStore.getInstance(Tls.KEY_STORE_TYPE);
        store.load(null, null);
        store.setKeyEntry("own", key, noPassword, chain.toArray(X509Certificate[]::new));
        var keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keys.init(store, noPassword);
        asksForACertificate = callers != null;
        // An empty array trusts nobody, where null would load the JDK's authorities.
        context.init(keys.getKeyManagers(), callers == null ? new TrustManager[0] : new TrustManager[] {callers}, null);
    }

    SSLEngine next() {
        SSLEngine engine = context.createSSLEngine();
        engine.setUseClientMode(false);
        engine.setEnabledProtocols(PROTOCOLS);
        engine.setEnabledCipherSuites(SUITES.toArray(String[]::new));
        engine.setWantClientAuth(asksForACertificate);
        return engine;
    }
}
