package meridian.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import meridian.server.metrics.CredentialMetrics;
import meridian.server.metrics.Metrics;
import meridian.server.process.Resources;
import meridian.transport.FreePorts;
import meridian.transport.io.IoThreads;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.SecretFiles;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ServerTlsTest {
    private static final long HOUR = 3600;

    private record Issued(String name, KeyPair keys, X509Certificate certificate) {}

    private final Resources resources = new Resources();
    private Issued authority;
    private Issued teller;
    private HttpSettings settings;
    private HttpSettings.Tls files;
    private ServerTls tls;

    @BeforeEach
    void serve(@TempDir Path dir) throws Exception {
        authority = issue("authority", null, 3 * HOUR);
        teller = issue("teller", authority, HOUR);
        files = new HttpSettings.Tls(dir.resolve("pem"), dir.resolve("key"), dir.resolve("ca"));
        Issued server = issue("server", authority, 2 * HOUR);
        write(files.certificate(), server);
        writeKey(server);
        write(dir.resolve("ca"), authority);
        settings = new HttpSettings(FreePorts.next(), files);
        var routes = new Routes(Map.of(Token.of("good"), "B01"));
        routes.get("/{any}", Routes.Handler.immediate(_ -> Response.text(200, "text/plain", "")));
        var threads = resources.add(new IoThreads("http", 1));
        tls = requireNonNull(resources
                .add(new HttpServer(threads, settings, new HttpLimits(1 << 20, 0, 16, 60_000), routes))
                .tls());
    }

    @AfterEach
    void stop() {
        resources.close();
    }

    @Test
    void aRenewalReachesNewConnectionsOnlyOnceItIsWholeAndCutsNoOldOneOff() throws Exception {
        SSLSocket old = connect(teller);
        assertEquals(200, get(old, "/a"));
        Issued renewed = issue("renewed", authority, HOUR);

        write(files.certificate(), renewed);
        assertNotNull(tls.follow(files));
        assertEquals(
                "CN=server", connect(teller).getSession().getPeerPrincipal().getName());

        writeKey(renewed);
        assertNull(tls.follow(files));
        assertEquals(
                "CN=renewed", connect(teller).getSession().getPeerPrincipal().getName());
        assertEquals(200, get(old, "/a"));
    }

    @Test
    void withoutACertificateOnlyTheProbesAnswerWhateverTheToken() throws Exception {
        assertEquals(403, get(connect(null), "/a"));
        assertEquals(403, get(connect(null), "/healthy"));
        SSLSocket probe = connect(null);
        assertEquals(200, get(probe, "/health"));
        assertEquals(403, get(probe, "/a"));
    }

    @Test
    void aForgedOrExpiredCertificateEndsTheHandshake() throws Exception {
        Issued forged = issue("teller", issue("authority", null, HOUR), HOUR);
        Issued expired = issue("teller", authority, -HOUR);

        assertThrows(IOException.class, () -> get(connect(forged), "/a"));
        assertThrows(IOException.class, () -> get(connect(expired), "/a"));
    }

    @Test
    void anOpenConnectionOutlastsNeitherItsCertificateNorItsAuthority() throws Exception {
        SSLSocket lasting = connect(teller);
        assertEquals(200, get(lasting, "/a"));
        Issued brief = issue("brief", authority, 4);
        SSLSocket expiring = connect(brief);
        assertEquals(200, get(expiring, "/a"));

        Thread.sleep(Math.max(0, 1000 * expiryOf(brief) + 10 - System.currentTimeMillis()));
        assertEquals(403, get(expiring, "/a"));

        write(requireNonNull(files.clientCa()), issue("next", null, HOUR));
        assertNull(tls.follow(files));
        assertEquals(403, get(lasting, "/a"));
    }

    @Test
    void eachExpiryIsAMetricAndFollowsARenewal(@TempDir Path data) throws Exception {
        var metrics = new Metrics(data);
        var shown = new CredentialMetrics(metrics, tls, "bank");
        for (Issued caller : List.of(teller, issue("teller", authority, 2 * HOUR))) {
            assertEquals(200, get(connect(caller), "/a"));
            shown.update(0);
            assertEquals(expiryOf(caller), gauge(metrics, "tls.caller", "subject", "CN=teller"));
        }
        Issued renewed = issue("renewed", authority, HOUR / 2);
        write(files.certificate(), renewed);
        writeKey(renewed);
        assertNull(tls.follow(files));

        assertEquals(expiryOf(renewed), gauge(metrics, "tls", "file", "tls_certificate"));
        assertEquals(expiryOf(authority), gauge(metrics, "tls", "file", "client_ca"));
    }

    private static long gauge(Metrics metrics, String of, String tag, String value) {
        String name = "meridian." + of + ".expiry.timestamp.seconds";
        return (long) metrics.registry().get(name).tag(tag, value).gauge().value();
    }

    private static long expiryOf(Issued issued) {
        return issued.certificate.getNotAfter().toInstant().getEpochSecond();
    }

    private static int get(SSLSocket socket, String path) throws IOException {
        String request = "GET " + path + " HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer good\r\n\r\n";
        socket.getOutputStream().write(request.getBytes(UTF_8));
        String status = new Scanner(socket.getInputStream(), UTF_8).findWithinHorizon("HTTP/1.1 \\d{3}", 0);
        if (status == null) throw new IOException("there was no answer");
        return Integer.parseInt(status.substring(status.length() - 3));
    }

    private SSLSocket connect(@Nullable Issued caller) throws Exception {
        var store = KeyStore.getInstance("PKCS12");
        store.load(null, null);
        store.setCertificateEntry("authority", authority.certificate);
        char[] password = "any".toCharArray();
        if (caller != null)
            store.setKeyEntry("own", caller.keys.getPrivate(), password, new X509Certificate[] {caller.certificate});
        var keys = KeyManagerFactory.getInstance("SunX509");
        keys.init(store, password);
        var trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(store);
        var context = SSLContext.getInstance("TLS");
        context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
        var socket = context.getSocketFactory()
                .createSocket(settings.listen().host(), settings.listen().port());
        socket.setSoTimeout(30_000);
        return resources.add((SSLSocket) socket);
    }

    private static Issued issue(String name, @Nullable Issued issuer, long lifeSeconds) throws Exception {
        KeyPair keys = KeyPairGenerator.getInstance("EC").generateKeyPair();
        var signed = new JcaX509v3CertificateBuilder(
                        new X500Name("CN=" + (issuer == null ? name : issuer.name)),
                        BigInteger.ONE,
                        Date.from(Instant.EPOCH),
                        Date.from(Instant.now().plusSeconds(lifeSeconds)),
                        new X500Name("CN=" + name),
                        keys.getPublic())
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(issuer == null))
                .build(new JcaContentSignerBuilder("SHA256withECDSA")
                        .build((issuer == null ? keys : issuer.keys).getPrivate()));
        return new Issued(name, keys, new JcaX509CertificateConverter().getCertificate(signed));
    }

    private static void write(Path file, Issued issued) throws Exception {
        DurableFiles.replace(file, pem("CERTIFICATE", issued.certificate.getEncoded()));
    }

    private void writeKey(Issued issued) throws IOException {
        SecretFiles.replace(
                files.key(), pem("PRIVATE KEY", issued.keys.getPrivate().getEncoded()));
    }

    private static byte[] pem(String type, byte[] content) {
        return ServerIdentityTest.pem(type, content).getBytes(UTF_8);
    }
}
