package meridian.server.http;

import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.List;
import meridian.transport.process.SecretFiles;
import org.bouncycastle.util.encoders.DecoderException;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;

/// Reads a server's certificates and key. Netty's own reader first sets up every algorithm of BouncyCastle, which a
/// cold JVM pays for with some tenths of a second.
final class PemFiles {
    private PemFiles() {}

    static List<X509Certificate> chain(Path file) throws IOException, GeneralSecurityException {
        try (InputStream in = Files.newInputStream(file)) {
            var chain = CertificateFactory.getInstance("X.509").generateCertificates(in);
            if (chain.isEmpty()) throw new IOException("there is no certificate");
            return chain.stream().map(X509Certificate.class::cast).toList();
        }
    }

    static PrivateKey key(Path file, String algorithm) throws IOException, GeneralSecurityException {
        try (var pem = new PemReader(new StringReader(SecretFiles.read(file)))) {
            for (PemObject part; (part = pem.readPemObject()) != null; ) {
                if (!part.getType().equals("PRIVATE KEY")) continue;
                return KeyFactory.getInstance(algorithm).generatePrivate(new PKCS8EncodedKeySpec(part.getContent()));
            }
        } catch (DecoderException e) {
            throw new IOException("the key is not Base64", e);
        }
        throw new IOException("there is no unencrypted PKCS#8 key");
    }
}
