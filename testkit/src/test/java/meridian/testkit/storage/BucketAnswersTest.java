package meridian.testkit.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import meridian.protocol.port.ObjectStore;
import meridian.protocol.port.ObjectStoreException;
import meridian.server.objects.StoreSettings;
import meridian.transport.process.SecretFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Answers of an S3 server that are odd, broken or endless.
class BucketAnswersTest {
    /// Far more than the sockets between the two can hold.
    private static final long FLOOD_BYTES = 128 << 20;

    @TempDir
    Path folder;

    private final AtomicLong floodedBytes = new AtomicLong();

    private interface Answer {
        void to(String request, OutputStream out) throws IOException;
    }

    private interface Calls {
        void on(ObjectStore store) throws ObjectStoreException;
    }

    @Test
    void aListingGoesOnAfterAnEmptyPage() throws Exception {
        with(
                (request, out) -> page(out, request.contains("continuation-token") ? entry("a/b") : more("next")),
                store -> assertEquals(List.of("a/b"), store.list("a")));
    }

    @Test
    void anUploadHasTheChecksumThatABucketWithObjectLockDemands() throws Exception {
        var head = new AtomicReference<>("");
        with(
                (request, out) -> {
                    head.set(request);
                    answer(out, "");
                },
                store -> store.put("a/b", 3, () -> new ByteArrayInputStream("abc".getBytes(UTF_8))));
        assertTrue(String.valueOf(head.get()).contains("Content-MD5: kAFQmDzST7DWlj99KOF/cg=="), head.get());
    }

    @Test
    void everyPresentAddressOfTheEndpointIsTried() throws Exception {
        Path hosts = Files.writeString(folder.resolve("hosts"), "127.0.0.21 localhost\n127.0.0.1 localhost\n");
        var _ = InetAddress.getAllByName("localhost"); // The JVM must not take the file for its own source.
        System.setProperty("jdk.net.hosts.file", hosts.toString());
        try {
            with(
                    "localhost",
                    (_, out) -> page(out, entry("a/b")),
                    store -> assertEquals(List.of("a/b"), store.list("a")));
        } finally {
            System.clearProperty("jdk.net.hosts.file");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "<IsTruncated>true</IsTruncated>",
                "<IsTruncated>true</IsTruncated><NextContinuationToken>same</NextContinuationToken>",
                "<Contents><Size>1</Size></Contents>",
                "<Contents><Key>another/folder</Key></Contents>"
            })
    void aListingThatIsIncompleteOrMalformedIsAFailure(String content) throws Exception {
        with((_, out) -> page(out, content), store -> assertThrows(ObjectStoreException.class, () -> store.list("a")));
    }

    @Test
    void anotherServersPageIsNoEmptyListing() throws Exception {
        with(
                (_, out) -> answer(out, "<html><body>Down for maintenance</body></html>"),
                store -> assertThrows(ObjectStoreException.class, () -> store.list("a")));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "HTTP/1.1 500 Error\r\n\r\n<Error><Message>",
                "HTTP/1.1 200 OK\r\n\r\n<ListBucketResult><Name>",
                "HTTP/1.1 200 OK\r\nX-Long: ",
                "HTTP/1.1 500 Error\r\nTransfer-Encoding: chunked\r\n\r\n"
            })
    void anEndlessAnswerIsLeftUnread(String start) throws Exception {
        with((_, out) -> flood(out, start, "a"), this::assertNotRead);
    }

    @Test
    void soAreEndlessHeaders() throws Exception {
        with((_, out) -> flood(out, "HTTP/1.1 200 OK\r\n", "X-Many: " + "a".repeat(500) + "\r\n"), this::assertNotRead);
    }

    private void assertNotRead(ObjectStore store) {
        var failure = assertThrows(ObjectStoreException.class, () -> store.list("a"));
        assertTrue(String.valueOf(failure.getMessage()).length() < 1000);
        assertTrue(floodedBytes.get() < FLOOD_BYTES, "it read " + floodedBytes);
    }

    private void flood(OutputStream out, String start, String unit) throws IOException {
        out.write(start.getBytes(UTF_8));
        byte[] filler = unit.repeat(65536 / unit.length()).getBytes(UTF_8);
        while (floodedBytes.addAndGet(filler.length) < FLOOD_BYTES) out.write(filler);
    }

    private static String entry(String key) {
        return "<IsTruncated>false</IsTruncated><Contents><Key>" + key + "</Key></Contents>";
    }

    private static String more(String token) {
        return "<IsTruncated>true</IsTruncated><NextContinuationToken>" + token + "</NextContinuationToken>";
    }

    private static void page(OutputStream out, String content) throws IOException {
        String end = content.contains("IsTruncated") ? "" : "<IsTruncated>false</IsTruncated>";
        answer(out, "<ListBucketResult>" + content + end + "</ListBucketResult>");
    }

    private static void answer(OutputStream out, String body) throws IOException {
        out.write(("HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: " + body.length() + "\r\n\r\n" + body)
                .getBytes(UTF_8));
    }

    private void with(Answer answer, Calls calls) throws Exception {
        with("127.0.0.1", answer, calls);
    }

    private void with(String host, Answer answer, Calls calls) throws Exception {
        Path secret = folder.resolve("secret");
        SecretFiles.create(secret, "secret");
        try (var server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
                ObjectStore store = new StoreSettings.Bucket(
                                URI.create("http://" + host + ":" + server.getLocalPort()),
                                "us-east-1",
                                "ledger",
                                "bank",
                                secret)
                        .open()) {
            Thread.ofPlatform().daemon().start(() -> serve(server, answer));
            calls.on(store);
        }
    }

    private static void serve(ServerSocket server, Answer answer) {
        while (!server.isClosed()) {
            try (Socket socket = server.accept()) {
                var in = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
                answer.to(
                        in.lines().takeWhile(line -> !line.isEmpty()).collect(joining("\n")), socket.getOutputStream());
            } catch (IOException | UncheckedIOException _) {
                // The client has left, or the test is over.
            }
        }
    }
}
