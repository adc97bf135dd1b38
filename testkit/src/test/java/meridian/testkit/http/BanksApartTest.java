package meridian.testkit.http;

import static java.util.UUID.randomUUID;
import static meridian.testkit.http.SmallLedger.GATEWAY;
import static meridian.testkit.live.LiveCluster.transfer;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertLinesMatch;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.logging.Logger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// What a token does at a gateway is accounted for, and costs the process little.
class BanksApartTest {
    private static SmallLedger ledger;
    private static Path folder;

    @BeforeAll
    static void start(@TempDir Path dir) throws Exception {
        folder = dir;
        ledger = new SmallLedger(dir);
    }

    @AfterAll
    static void stop() {
        ledger.close();
    }

    @Test
    void aCancelWithTheTreasurysTokenIsLoggedOnEitherRoute() throws Exception {
        var lines = new ConcurrentLinkedQueue<String>();
        Logger audit = Logger.getLogger("meridian.audit");
        audit.setFilter(record -> lines.add(record.getMessage()));
        try {
            UUID one = randomUUID();
            UUID other = randomUUID();
            ledger.asBank("B02/treasury", "/v1/transfers/" + one + "/cancel?timeout_ms=60000", "");
            ledger.asBank(
                    "B02/treasury",
                    "/v1/operations?timeout_ms=60000",
                    "{\"kind\":\"cancel\",\"id\":\"" + other + "\"}");
            ledger.asBank("B02", "/v1/transfers/" + randomUUID() + "/cancel", "");

            assertLinesMatch(
                    List.of(
                            "B02/treasury: .*cancel.*" + one + ".*: asked",
                            "B02/treasury: operation " + one + ": cancelled.*",
                            "B02/treasury: .*cancel.*" + other + ".*: asked",
                            "B02/treasury: operation " + other + ": cancelled.*"),
                    List.copyOf(lines));
        } finally {
            audit.setFilter(null);
        }
    }

    @Test
    void callsEndWhileTheirGatewaysThreadHangsAndOtherBanksPay() throws Exception {
        var hangs = new CompletableFuture<Boolean>();
        var released = new CompletableFuture<Boolean>();
        try {
            var _ = ledger.gatewayOf("B01")
                    .refreshRoster(_ -> hangs.complete(true) && released.join(), Duration.ofMinutes(1));
            hangs.join();

            String body = transfer(randomUUID(), "B01-2", "B02-2", "1.00");
            var write = ledger.asBank("B01", "/v1/transfers?timeout_ms=100", body);
            assertEquals(503, write.status());
            assertEquals("the gateway has stalled, so the outcome is unknown", write.field("message"));
            assertEquals(
                    503,
                    ledger.asBank("B01", "/v1/accounts/B01-2?timeout_ms=100", null)
                            .status());
            String others = transfer(randomUUID(), "B02-4", "B02-5", "1.00");
            assertEquals(
                    "applied",
                    ledger.asBank("B02", "/v1/transfers?timeout_ms=60000", others)
                            .field("status"));
        } finally {
            released.complete(true);
        }
        ledger.awaitServing(GATEWAY);
    }

    /// A pipe in the place of a file of its index keeps `B03` from opening.
    @Test
    void aBankIsServedWhileAnotherIsStillRestored() throws Exception {
        ledger.stop(GATEWAY);
        Path file = folder.resolve(GATEWAY).resolve("B03/index/CURRENT");
        Path aside = Files.move(file, folder.resolve("CURRENT"));
        byte[] content = Files.readAllBytes(aside);
        assertEquals(0, new ProcessBuilder("mkfifo", file.toString()).start().waitFor());
        var started = CompletableFuture.runAsync(() -> ledger.start(GATEWAY), Thread.ofPlatform()::start);
        try (var pipe = Files.newOutputStream(file)) {
            try {
                SmallLedger.await(
                        "B01 is served",
                        () -> ledger.call(GATEWAY, null, "/health/B01", null).status() == 200);
                String body = transfer(randomUUID(), "B01-3", "B02-3", "1.00");
                assertEquals(
                        "applied",
                        ledger.asBank("B01", "/v1/transfers?timeout_ms=60000", body)
                                .field("status"));
                assertEquals(
                        "starting", ledger.asBank("B03", "/v1/status", null).field("error"));
                assertEquals(
                        "starting", ledger.call(GATEWAY, null, "/health", null).field("error"));
            } finally {
                Files.move(aside, file, StandardCopyOption.ATOMIC_MOVE);
                pipe.write(content);
            }
        }
        started.join();
        ledger.awaitServing(GATEWAY);
    }

    /// The client gives up after 90 s.
    @Test
    void aReceiptThatDoesNotExistIsNotWaitedForUntilTheTimeout() throws Exception {
        String body = transfer(randomUUID(), "B01-1", "B02-1", "1.00");
        String height =
                ledger.asBank("B01", "/v1/transfers?timeout_ms=60000", body).field("height");

        assertEquals(
                "unknown_entry",
                ledger.asBank("B01", "/v1/feed/" + height + "/77/receipt?timeout_ms=600000", null)
                        .field("error"));
    }
}
