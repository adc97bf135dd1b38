package meridian.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.security.interfaces.RSAPublicKey;
import java.util.Base64;
import java.util.List;
import meridian.server.process.Launch;
import meridian.transport.process.StartupException;
import org.jspecify.annotations.Nullable;

/// A certificate chain and a key that are known to fit each other. TLS itself would find out only at each handshake,
/// when the process has long started and taken its banks over.
final class ServerIdentity {
    private static final int MIN_RSA_BITS = 2048;

    private final HttpSettings.Tls files;
    private final List<X509Certificate> chain;
    private final PrivateKey key;
    private final @Nullable CallerTrust callers;

    /// Reads and checks the files.
    ///
    /// @throws StartupException if no handshake could succeed with them
    ServerIdentity(HttpSettings.Tls files) {
        this.files = files;
        try {
            chain = PemFiles.chain(files.certificate());
            PublicKey certified = chain.getFirst().getPublicKey();
            Signature signature = Signature.getInstance(signatureFor(certified));
            key = PemFiles.key(files.key(), certified.getAlgorithm());
            signature.initSign(key);
            byte[] signed = signature.sign();
            signature.initVerify(certified);
            if (!signature.verify(signed)) throw new KeyException("the key is not that of the first certificate");
        } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
            throw unusable(e);
        }
        Path authorities = files.clientCa();
        try {
            callers = authorities == null ? null : new CallerTrust(chain.getFirst(), PemFiles.chain(authorities));
        } catch (IOException | GeneralSecurityException e) {
            throw new StartupException("bad_tls_files", "cannot use " + authorities + " as client_ca: " + e);
        }
    }

    List<X509Certificate> chain() {
        return chain;
    }

    /// In DER.
    byte[] certificate() {
        try {
            return chain.getFirst().getEncoded();
        } catch (GeneralSecurityException e) {
            throw unusable(e);
        }
    }

    KeyStore.PrivateKeyEntry entry() {
        return new KeyStore.PrivateKeyEntry(key, chain.toArray(X509Certificate[]::new));
    }

    /// See [Launch#keepKeyForCommands].
    void keepKeyForCommands() {
        String pem = "-----BEGIN PRIVATE KEY-----\n" + Base64.getMimeEncoder().encodeToString(key.getEncoded())
                + "\n-----END PRIVATE KEY-----\n";
        Launch.keepKeyForCommands(callers == null ? null : pem.getBytes(US_ASCII));
    }

    /// Null if callers need no certificate.
    @Nullable
    CallerTrust callers() {
        return callers;
    }

    List<X509Certificate> authorities() {
        return callers == null ? List.of() : List.of(callers.getAcceptedIssuers());
    }

    /// The kinds of key that the TLS library can serve with.
    private static String signatureFor(PublicKey key) throws KeyException {
        if (key.getAlgorithm().equals("EC")) return "SHA256withECDSA";
        if (key.getAlgorithm().equals("RSA")
                && ((RSAPublicKey) key).getModulus().bitLength() >= MIN_RSA_BITS) {
            return "SHA256withRSA";
        }
        throw new KeyException("this " + key.getAlgorithm() + " key cannot serve; use RSA of 2048 bits or more, or"
                + " ECDSA on P-256, P-384 or P-521");
    }

    TlsEngines engines() {
        try {
            return new TlsEngines(key, chain, callers);
        } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
            throw unusable(e);
        }
    }

    private StartupException unusable(Exception cause) {
        return new StartupException(
                "bad_tls_files", "cannot use " + files.certificate() + " with " + files.key() + ": " + cause);
    }
}
