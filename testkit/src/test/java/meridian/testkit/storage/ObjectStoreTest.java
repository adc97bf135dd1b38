package meridian.testkit.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import meridian.protocol.json.Json;
import meridian.protocol.port.ObjectStore;
import meridian.protocol.port.ObjectStoreException;
import meridian.protocol.wire.MalformedException;
import meridian.server.objects.StoreSettings;
import meridian.server.process.SettingsFile;
import meridian.testkit.TestPorts;
import meridian.transport.process.SecretFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ObjectStoreTest {
    @TempDir
    Path folder;

    @Test
    void aFolderKeepsTheContract() throws Exception {
        assertKeepsTheContract(new StoreSettings.Folder(folder));
    }

    @Test
    void aRealBucketKeepsTheContractAndNeedsItsSecret() throws Exception {
        try (var server = Seaweed.start(folder, TestPorts.freeBase())) {
            assertKeepsTheContract(server.bucket());
            try (ObjectStore stranger = bucketAt(server.bucket().endpoint())) {
                var refusal = assertThrows(ObjectStoreException.class, () -> stranger.get("ready", 0, 1));
                assertTrue(String.valueOf(refusal.getMessage()).contains("403"), refusal.getMessage());
            }
        }
    }

    @Test
    void aMissingFolderIsAnOutageAndNotALoss() {
        Path unmounted = folder.resolve("unmounted");
        try (ObjectStore store = new StoreSettings.Folder(unmounted).open()) {
            assertThrows(ObjectStoreException.class, () -> put(store, "a/b", new byte[1]));
            assertThrows(ObjectStoreException.class, () -> store.get("a/b", 0, 1));
        }
        assertFalse(Files.exists(unmounted));
    }

    @Test
    void aServerCanNeitherRedirectTheClientNorFloodIt() throws Exception {
        var visits = new AtomicInteger();
        HttpServer other = serve(exchange -> {
            visits.incrementAndGet();
            exchange.close();
        });
        HttpServer hostile = serve(exchange -> {
            if (exchange.getRequestURI().getPath().endsWith("moved")) {
                exchange.getResponseHeaders().add("Location", urlOf(other) + "/ledger/moved");
                exchange.sendResponseHeaders(307, -1);
                exchange.close();
                return;
            }
            exchange.sendResponseHeaders(200, 0);
            while (true) exchange.getResponseBody().write(new byte[4096]);
        });
        try (ObjectStore store = bucketAt(urlOf(hostile))) {
            assertThrows(ObjectStoreException.class, () -> store.get("moved", 0, 10));
            assertEquals(0, visits.get());
            assertArrayEquals(new byte[10], store.get("endless", 0, 10));
        } finally {
            other.stop(0);
            hostile.stop(0);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        http://store.invalid     | ledger         | must begin with https
        store.invalid            | ledger         | must be like
        https://a:b@store.invalid | ledger        | must be like
        https://store.invalid    | arn:aws:s3:::x | plain name
        """)
    void settingsThatCouldLeadElsewhereOrLeakAreRefused(String endpoint, String bucket, String cause) {
        String json = """
            {"endpoint": "%s", "bucket": "%s", "access_key": "k", "secret_key_file": "s"}""".formatted(endpoint, bucket);
        var refusal = assertThrows(
                MalformedException.class,
                () -> StoreSettings.fromJson(Json.parse(json.getBytes(UTF_8)), new SettingsFile(folder)));
        assertTrue(String.valueOf(refusal.getMessage()).contains(cause), refusal.getMessage());
    }

    private static void assertKeepsTheContract(StoreSettings settings) throws ObjectStoreException {
        var bytes = new byte[5_000_000];
        new Random(1).nextBytes(bytes);
        try (ObjectStore store = settings.open()) {
            assertNull(store.get("a/one", 0, 1));
            assertEquals(List.of(), store.list("a"));
            put(store, "a/two", new byte[3]);
            put(store, "a/one", new byte[7]);
            put(store, "a/one", bytes);
            put(store, "a/deeper/three", new byte[1]);

            assertArrayEquals(bytes, store.get("a/one", 0, bytes.length + 1));
            assertArrayEquals(Arrays.copyOfRange(bytes, 4_194_000, 4_195_000), store.get("a/one", 4_194_000, 1000));
            assertArrayEquals(new byte[0], store.get("a/two", 10, 5));
            assertEquals(List.of("a/one", "a/two"), store.list("a"));
            store.delete("a/one");
            store.delete("a/one");
            assertNull(store.get("a/one", 0, 1));
        }
    }

    private static void put(ObjectStore store, String name, byte[] bytes) throws ObjectStoreException {
        store.put(name, bytes.length, () -> new ByteArrayInputStream(bytes));
    }

    private ObjectStore bucketAt(URI endpoint) {
        Path secret = folder.resolve("another-secret");
        SecretFiles.create(secret, "not-the-secret");
        return new StoreSettings.Bucket(endpoint, "us-east-1", "ledger", "bank", secret).open();
    }

    private static HttpServer serve(HttpHandler handler) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", handler);
        server.start();
        return server;
    }

    private static URI urlOf(HttpServer server) {
        return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    }
}
