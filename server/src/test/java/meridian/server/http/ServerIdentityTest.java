package meridian.server.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.spec.ECGenParameterSpec;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import meridian.server.process.NativeCiphers;
import meridian.transport.FreePorts;
import meridian.transport.io.IoThreads;
import meridian.transport.process.SecretFiles;
import meridian.transport.process.StartupException;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// With any TLS files, a server either does not start or works.
class ServerIdentityTest {
    @TempDir
    Path dir;

    @BeforeAll
    static void useTheCiphersOfARealProcess() {
        NativeCiphers.install();
    }

    @ParameterizedTest
    @ValueSource(strings = {"RSA", "secp256r1", "secp384r1", "secp521r1"})
    void aKeyThatIsAcceptedServes(String kind) throws Exception {
        KeyPair keys = generate(kind);
        HttpSettings settings = settings(keys, keys.getPrivate());
        try (var threads = new IoThreads("http", 1);
                var _ = new HttpServer(threads, settings, new HttpLimits(1, 0, 16, 60_000), new Routes(Map.of()));
                var socket = connect(settings)) {
            String answers = askTwiceAndHalfClose(socket);
            assertEquals(3, answers.split("no_such_path", -1).length, answers);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"TLSv1.3", "TLSv1.2"})
    void aCallerThatHalfClosesGetsAnswersThatAreMadeLater(String protocol) throws Exception {
        KeyPair keys = generate("secp256r1");
        HttpSettings settings = settings(keys, keys.getPrivate());
        var routes = new Routes(Map.of());
        Response paid = Response.text(200, "text/plain", "paid");
        routes.get("/", _ -> new CompletableFuture<Response>().completeOnTimeout(paid, 20, TimeUnit.MILLISECONDS));
        try (var threads = new IoThreads("http", 1);
                var _ = new HttpServer(threads, settings, new HttpLimits(1, 0, 16, 60_000), routes)) {
            for (int i = 0; i < 20; i++) {
                try (var socket = connect(settings)) {
                    socket.setEnabledProtocols(new String[] {protocol});
                    String answers = askTwiceAndHalfClose(socket);
                    assertEquals(3, answers.split("paid", -1).length, answers);
                }
            }
        }
    }

    @ParameterizedTest
    @CsvSource({
        "RSA, TLS_CHACHA20_POLY1305_SHA256, true",
        "RSA, TLS_ECDHE_RSA_WITH_CHACHA20_POLY1305_SHA256, true",
        "secp256r1, TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256, true",
        "RSA, TLS_ECDHE_RSA_WITH_AES_128_CBC_SHA, false",
        "RSA, TLS_ECDHE_RSA_WITH_AES_256_CBC_SHA, false"
    })
    void onlyAuthenticatedCiphersServe(String kind, String suite, boolean serves) throws Exception {
        KeyPair keys = generate(kind);
        HttpSettings settings = settings(keys, keys.getPrivate());
        try (var threads = new IoThreads("http", 1);
                var _ = new HttpServer(threads, settings, new HttpLimits(1, 0, 16, 60_000), new Routes(Map.of()));
                var socket = connect(settings)) {
            socket.setEnabledCipherSuites(new String[] {suite});
            if (serves) assertEquals(3, askTwiceAndHalfClose(socket).split("no_such_path", -1).length);
            else assertThrows(SSLHandshakeException.class, socket::startHandshake);
        }
    }

    @Test
    void aShortRsaKeyIsRefused() throws Exception {
        var generator = KeyPairGenerator.getInstance("RSA");
        generator.initialize(1024);
        KeyPair keys = generator.generateKeyPair();
        assertRefused(settings(keys, keys.getPrivate()));
    }

    @Test
    void aServerThatStopsWithinABodyOfHttp10SaysNoGoodbye() throws Exception {
        KeyPair keys = generate("secp256r1");
        HttpSettings settings = settings(keys, keys.getPrivate());
        var rest = new Semaphore(0);
        var routes = new Routes(Map.of());
        routes.get(
                "/",
                Routes.Handler.immediate(_ -> Response.stream("text/plain", out -> {
                    out.write('!');
                    out.flush();
                    rest.acquireUninterruptibly();
                })));
        try (var threads = new IoThreads("http", 1)) {
            var server = new HttpServer(threads, settings, new HttpLimits(1, 0, 16, 60_000), routes);
            try (var socket = connect(settings)) {
                socket.getOutputStream().write("GET / HTTP/1.0\r\n\r\n".getBytes(StandardCharsets.UTF_8));
                InputStream in = socket.getInputStream();
                for (int next = 0; next != '!' && next >= 0; ) next = in.read();
                server.close();
                assertThrows(IOException.class, in::read);
            }
        } finally {
            rest.release();
        }
    }

    private SSLSocket connect(HttpSettings settings) throws Exception {
        var anchors = KeyStore.getInstance("JKS");
        anchors.load(null, null);
        anchors.setCertificateEntry("server", PemFiles.chain(dir.resolve("pem")).getFirst());
        var trust = TrustManagerFactory.getInstance("SunX509");
        trust.init(anchors);
        var client = SSLContext.getInstance("TLS");
        client.init(null, trust.getTrustManagers(), null);
        return (SSLSocket) client.getSocketFactory()
                .createSocket(settings.listen().host(), settings.listen().port());
    }

    private static String askTwiceAndHalfClose(SSLSocket socket) throws Exception {
        socket.setSoTimeout(30_000);
        socket.setTcpNoDelay(true);
        socket.getOutputStream()
                .write("GET / HTTP/1.1\r\nHost: x\r\n\r\n".repeat(2).getBytes(StandardCharsets.UTF_8));
        socket.shutdownOutput();
        return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }

    @ParameterizedTest
    @CsvSource({"RSA, RSA", "secp256r1, secp256r1", "secp256r1, secp384r1", "RSA, secp256r1", "secp256r1, Ed25519"})
    void theKeyOfAnotherCertificateIsRefused(String certified, String given) throws Exception {
        assertRefused(settings(generate(certified), generate(given).getPrivate()));
    }

    @ParameterizedTest
    @ValueSource(strings = {"Ed25519", "Ed448", "RSASSA-PSS", "DSA"})
    void aKindOfKeyThatCannotServeIsRefused(String kind) throws Exception {
        KeyPair keys = generate(kind);
        assertRefused(settings(keys, keys.getPrivate()));
    }

    private static void assertRefused(HttpSettings settings) {
        assertEquals(
                "bad_tls_files",
                assertThrows(StartupException.class, settings::check).code());
    }

    private static KeyPair generate(String kind) throws Exception {
        var generator = KeyPairGenerator.getInstance(kind.startsWith("sec") ? "EC" : kind);
        if (kind.startsWith("sec")) generator.initialize(new ECGenParameterSpec(kind));
        if (kind.startsWith("RSA")) generator.initialize(2048);
        return generator.generateKeyPair();
    }

    private HttpSettings settings(KeyPair certified, PrivateKey key) throws Exception {
        var name = new X500Name("CN=test");
        var from = Date.from(Instant.EPOCH);
        var until = Date.from(Instant.now().plusSeconds(3600));
        byte[] certificate = new JcaX509v3CertificateBuilder(
                        name, BigInteger.ONE, from, until, name, certified.getPublic())
                .build(new JcaContentSignerBuilder("SHA256withECDSA")
                        .build(generate("secp256r1").getPrivate()))
                .getEncoded();
        Files.writeString(dir.resolve("pem"), pem("CERTIFICATE", certificate));
        SecretFiles.create(dir.resolve("key"), pem("PRIVATE KEY", key.getEncoded()));
        return new HttpSettings(FreePorts.next(), new HttpSettings.Tls(dir.resolve("pem"), dir.resolve("key")));
    }

    static String pem(String type, byte[] content) {
        return "-----BEGIN %s-----\n%s\n-----END %s-----\n"
                .formatted(type, Base64.getMimeEncoder().encodeToString(content), type);
    }
}
