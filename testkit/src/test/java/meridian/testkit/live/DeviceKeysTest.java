package meridian.testkit.live;

import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.statuses;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static meridian.testkit.live.LiveCluster.eventually;
import static meridian.testkit.live.LiveCluster.transfer;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.math.BigDecimal;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.Processes;
import meridian.testkit.live.LiveCluster.Reply;
import meridian.transport.process.KeyFile;
import meridian.transport.process.SecretFiles;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/// A bank whose keys are in a PKCS#11 token, on real processes. Each test leaves it paying.
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class DeviceKeysTest {
    private static SoftToken token;
    private static LiveCluster cluster;

    @BeforeAll
    static void moveTheKeysIntoTheToken(@TempDir Path dir) throws Exception {
        token = SoftToken.create(dir.resolve("token"));
        cluster = LiveCluster.ofFour(dir.resolve("cluster"));
        for (String kind : List.of("governance", "treasury", "payment", "gateway"))
            cluster.run("bank rotate-key --bank B01 " + kind, "--device", token.uri())
                    .succeeded();
        cluster.run("bank rotate-node-key core-1 --device", token.uri()).succeeded();
    }

    @AfterAll
    static void stop() throws Exception {
        if (cluster == null) return;
        cluster.run("down");
        cluster.close();
    }

    @Test
    void whateverTheDeviceDoesUnderLoadEveryAnswerIsTrueAndEachTransferIsPaidOnce() throws Exception {
        var before = new BigDecimal(cluster.balance("B01-7"));
        Map<UUID, String> first = new ConcurrentHashMap<>();
        var isOver = new AtomicBoolean();
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            var payers = IntStream.range(0, 8)
                    .mapToObj(_ -> threads.submit(() -> {
                        while (!isOver.get()) {
                            UUID id = UUID.randomUUID();
                            first.put(id, pay("B01", 7, id).text("status"));
                            Thread.sleep(50);
                        }
                        return null;
                    }))
                    .toList();
            try {
                for (String fault : List.of("fail", "hang", "lie")) {
                    token.behave(fault);
                    onlyThisBankStops();
                    token.behave("");
                    awaitPayment();
                }
                token.unplug();
                onlyThisBankStops();
                token.plugIn();
                awaitPayment();
            } finally {
                isOver.set(true);
            }
            for (var payer : payers) payer.get();
        }

        assertTrue(first.containsValue("applied") && first.containsValue("pending"));
        for (var sent : first.entrySet()) {
            Reply again = pay("B01", 7, sent.getKey());
            assertEquals("applied", again.text("status"));
            if (!sent.getValue().equals("pending"))
                assertEquals(
                        sent.getValue().equals("applied"),
                        again.json().path("replayed").asBoolean(),
                        "" + sent);
        }
        assertEquals(before.subtract(BigDecimal.valueOf(first.size(), 2)), new BigDecimal(cluster.balance("B01-7")));
    }

    @Test
    void aMemberWhoseDeviceIsDownStillVotesAndCommandsSayWhatIsWrong() throws Exception {
        token.behave("fail");
        try {
            eventually("the node tells", () -> cluster.metricsOf("core-1").contains("available{key=\"identity\"} 0"));
            cluster.kill("core-2");
            // By now it would have complained of the lost member, which takes its identity key.
            eventually("it misses one", () -> cluster.metricsOf("core-1").contains("meridian_quorum_margin 0"));
            eventually(
                    "the other three certify",
                    () -> pay("B03", UUID.randomUUID()).code() == 200);
            cluster.run("bank hand-over core-1").failedWith("key_unavailable: C_Sign answered CKR_DEVICE_ERROR");
        } finally {
            token.behave("");
            cluster.run("start core-2").succeeded();
        }
        eventually("the node tells", () -> cluster.metricsOf("core-1").contains("available{key=\"identity\"} 1"));
        awaitPayment();
    }

    @Test
    void aVerdictThatCannotBeSignedLeavesATrueOutcomeAndTheNextMessageIsPaid() throws Exception {
        var before = new BigDecimal(cluster.balance("B01-9"));
        String unsigned;
        try {
            unsigned = outcomeIfAccepted("fail");
        } finally {
            token.behave("");
        }
        assertEquals("RJCT AB05", unsigned);
        awaitPayment();

        eventually("one is paid in time", () -> outcomeIfAccepted("").equals("ACSC"));
        assertEquals(before.add(BigDecimal.ONE), new BigDecimal(cluster.balance("B01-9")));
    }

    /// The payee's device has the fault from when the offer has come.
    private static String outcomeIfAccepted(String fault) throws Exception {
        UUID id = UUID.randomUUID();
        cluster.get("B01", "/v1/inbox?timeout_ms=500");
        String message = pacs008("M", transaction(id, "B02-9", "B01-9", "1.00"))
                .replace("2027-01-05T09:00:00Z", Instant.now().toString());
        var refs = new ArrayList<String>();
        eventually("the offer comes", () -> {
            cluster.postForText("B02", "/v1/messages?timeout_ms=50", message);
            for (var each :
                    cluster.get("B01", "/v1/inbox?timeout_ms=200").json().path("messages")) {
                if (each.toString().contains(id.toString()))
                    refs.add(each.path("ref").asString());
            }
            return !refs.isEmpty();
        });
        token.behave(fault);
        String verdict = "<FIToFIPmtStsRpt><TxInfAndSts><AcctSvcrRef>" + refs.getFirst()
                + "</AcctSvcrRef><TxSts>ACCP</TxSts></TxInfAndSts></FIToFIPmtStsRpt>";
        cluster.postForText("B01", "/v1/messages", verdict);
        return statuses(cluster.postForText("B02", "/v1/messages?timeout_ms=30000", message))
                .getFirst();
    }

    @Test
    void aRotationStaysInTheDeviceUnlessToldAndKeepsTheSalt() throws Exception {
        Path file = cluster.files().dir().resolve("banks/B01/payment.key");
        List<String> before = Files.readAllLines(file);

        cluster.run("bank rotate-key --bank B01 payment").succeeded();

        List<String> after = Files.readAllLines(file);
        assertTrue(KeyFile.namesDevice(file));
        assertNotEquals(before.getFirst(), after.getFirst());
        assertEquals(Files.readAllLines(file.resolveSibling("B01.salt")), after.subList(1, after.size()));
        assertEquals("applied", pay("B01", UUID.randomUUID()).text("status"));

        cluster.run("bank rotate-key --bank B01 gateway --device none").succeeded();
        assertFalse(KeyFile.namesDevice(file.resolveSibling("gateway.key")));
    }

    @Test
    void aWrongPinIsTriedByOneProcessOnlyThoughItsFileIsWrittenAnew() throws Exception {
        Path stale = token.pinFile().resolveSibling("pin.stale");
        long before = token.logins();
        for (String answer : List.of("CKR_PIN_INCORRECT", "refused this PIN before", "refused this PIN before")) {
            Files.deleteIfExists(stale);
            SecretFiles.create(stale, "stale horse");
            cluster.run("bank rotate-key --bank B02 treasury --device", token.uri() + ".stale")
                    .failedWith(answer);
        }
        assertEquals(before + 1, token.logins());
    }

    @Test
    void aTokensLastTryIsLeftToAPerson() throws Exception {
        assertNoKeyIsMadeUnder("last-try", "would lock the token");
    }

    @Test
    void twoKeysWithOneLabelAreNoticedThoughTheyComeOneByOne() throws Exception {
        assertNoKeyIsMadeUnder("twins", "more than one");
    }

    private static void assertNoKeyIsMadeUnder(String fault, String message) throws Exception {
        token.behave(fault);
        try {
            cluster.run("bank rotate-key --bank B02 treasury --device", token.uri())
                    .failedWith(message);
        } finally {
            token.behave("");
        }
    }

    @Test
    @Order(Order.DEFAULT + 1)
    void aWrongPinIsTriedOnceAndTheRightOneNeedsNoRestart() throws Exception {
        cluster.run("down gateway-1").succeeded();
        Files.writeString(token.pinFile(), "wrong horse");
        long before = token.logins();

        cluster.run("start gateway-1");
        onlyThisBankStops();
        Thread.sleep(1000);

        assertEquals(before + 1, token.logins());
        Files.writeString(token.pinFile(), SoftToken.PIN);
        awaitPayment();
    }

    @Test
    @Order(Order.DEFAULT + 2)
    void aSpareForwardsThroughItsDeviceAndTakesOverFromAWriterThatHasLostItsOwn() throws Exception {
        int port = URI.create(cluster.files().process("gateway-1").url()).getPort() + 2;
        cluster.run("gateway add-spare B01 --port", port).succeeded();
        Cluster files = Cluster.open(cluster.files().dir());
        var spare = files.process("gateway-2");
        String path = "/v1/transfers";
        assertEquals(
                200,
                cluster.post(spare, path, transfer(UUID.randomUUID(), "B01-1", "B02-1", "1.00"))
                        .code());

        token.behaveTowards(
                new Processes(files).find(files.process("gateway-1")).orElseThrow(), "hang");

        String body = transfer(UUID.randomUUID(), "B01-1", "B02-1", "1.00");
        eventually("the spare pays", () -> cluster.post(spare, path, body).code() == 200);
    }

    private static void onlyThisBankStops() throws Exception {
        eventually(
                "callers are told why",
                () -> pay("B01", UUID.randomUUID()).text("reason").equals("key_unavailable"));
        eventually(
                "its status tells",
                () -> cluster.get("B01", "/v1/status").text("problem").equals("key_unavailable"));
        assertEquals(200, cluster.get("B01", "/v1/accounts/B01-1").code());
        assertEquals("applied", pay("B02", UUID.randomUUID()).text("status"));
    }

    private static void awaitPayment() throws Exception {
        String body = transfer(UUID.randomUUID(), "B01-1", "B04-1", "0.01");
        eventually(
                "it pays again",
                () -> cluster.post("B01", "/v1/transfers", body).code() == 200);
    }

    private static Reply pay(String bank, UUID id) throws Exception {
        return pay(bank, 1, id);
    }

    private static Reply pay(String bank, int account, UUID id) throws Exception {
        return cluster.post(bank, "/v1/transfers", transfer(id, bank + "-" + account, "B04-1", "0.01"));
    }
}
