package meridian.cli.layout;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.SecretFiles;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/// One self-signed certificate for all the HTTP servers of a sandbox on several hosts, since off loopback they need
/// TLS.
public final class HttpCertificate {
    private static final X500Name SUBJECT = new X500Name("CN=Meridian sandbox");
    private static final Duration VALID_EITHER_WAY = Duration.ofDays(365);

    private HttpCertificate() {}

    public static void create(List<String> hosts, Path certificateFile, Path keyFile) throws IOException {
        try {
            var generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            KeyPair keys = generator.generateKeyPair();
            DurableFiles.replace(
                    certificateFile,
                    pem("CERTIFICATE", certify(keys, hosts).getEncoded()).getBytes(UTF_8));
            SecretFiles.create(keyFile, pem("PRIVATE KEY", keys.getPrivate().getEncoded()));
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IllegalStateException("this JDK cannot make a P-256 certificate", e);
        }
    }

    private static X509CertificateHolder certify(KeyPair keys, List<String> hosts)
            throws IOException, OperatorCreationException {
        GeneralName[] names = hosts.stream()
                .map(host ->
                        new GeneralName(IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
                .toArray(GeneralName[]::new);
        Date from = Date.from(Instant.now().minus(VALID_EITHER_WAY));
        Date until = Date.from(Instant.now().plus(VALID_EITHER_WAY));
        return new JcaX509v3CertificateBuilder(SUBJECT, BigInteger.ONE, from, until, SUBJECT, keys.getPublic())
                .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
                .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate()));
    }

    private static String pem(String type, byte[] content) throws IOException {
        var text = new StringWriter();
        try (var writer = new PemWriter(text)) {
            writer.writeObject(new PemObject(type, content));
        }
        return text.toString();
    }
}
