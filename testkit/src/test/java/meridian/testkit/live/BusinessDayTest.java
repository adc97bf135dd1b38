package meridian.testkit.live;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.UUID.randomUUID;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.select;
import static meridian.testkit.iso.IsoDocuments.statuses;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static meridian.testkit.live.LiveCluster.eventually;
import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterHttp;
import meridian.cli.payment.BankGateway;
import meridian.protocol.json.Json;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// One day of a consortium on real processes, with a member and the gateway killed along the way. The day itself goes
/// through the commands. What must be declined, and the audit of all banks, go through HTTP, which is quicker.
class BusinessDayTest {
    private static final List<String> BANKS = List.of("B01", "B02", "B03", "B04", "B05", "B06", "B07", "B08");
    private static final String SHOP = "B02-900";
    private static final String CUSTOMER = "B01-900";
    private static final String PARTIES = CUSTOMER + " " + SHOP;

    private Path dir;
    private LiveCluster cluster;

    @BeforeEach
    void start(@TempDir Path folder) throws Exception {
        dir = folder;
        cluster = new LiveCluster(dir.resolve("cluster"));
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void openingPlusEntriesIsClosingAndNetPositionsSumToZero() throws Exception {
        Map<String, BigDecimal> opening = export("core-7");
        openAndFund();
        cluster.kill("core-1");
        JsonNode sale = pay();
        Path messages = payByMessage();
        postOneHoldAndVoidAnother();

        ObjectNode expiring = payment("hold", CUSTOMER, SHOP, "5.00").put("expires_ms", timeMs() + 10_000);
        send("B01", expiring, "applied");
        cluster.kill("gateway-1");
        cluster.run("start core-1 gateway-1").succeeded();
        assertTrue(send("B01", expiring, "applied").path("replayed").asBoolean());
        assertEquals(List.of("ACSC", "RJCT AM04"), submit(messages));
        command("funding approve-redeem " + SHOP + " 50.00 --reference 0304 --bank B06,B07,B08");
        command("funding redeem " + SHOP + " 50.00 --reference 0304");
        eventually(
                "the hold expires",
                () -> cluster.get("B01", "/v1/accounts/" + CUSTOMER)
                        .text("held")
                        .equals("0.00"));
        send("B02", payment("post_hold", CUSTOMER, SHOP, "5.00").put("hold", text(expiring, "id")), "unknown_hold");

        assertFate("expired", text(expiring, "id"));

        long end = closeDay();
        assertEquals("40.00", cluster.balance(CUSTOMER));
        assertEquals("410.00", cluster.balance(SHOP));
        assertAll(Stream.<Executable>of(
                        () -> assertBooksBalance(opening, end),
                        this::assertShopsStatements,
                        this::assertNetPositions,
                        () -> assertFeedsAgree(end),
                        () -> assertPayeeGetsReceipt(sale),
                        this::assertFundingIsLogged)
                .parallel());
        assertFatesOutliveTheGatewaysData();
    }

    private void openAndFund() throws Exception {
        command("account open " + PARTIES);
        for (String bank : BANKS.subList(2, 5)) send(bank, funding("approve_issue"), "not_signed");
        send("B01", funding("approve_issue"), "own_account");
        for (String bank : BANKS.subList(2, 4)) {
            String signed =
                    command("funding approve-issue " + CUSTOMER + " 500.00 --reference 0102 --print --bank " + bank);
            send(bank, (ObjectNode) Json.parse(signed.getBytes(UTF_8)), "applied");
        }
        cluster.run("bank rotate-key treasury --bank B05").succeeded();
        send("B01", funding("issue"), "not_approved");
        command("funding approve-issue " + CUSTOMER + " 500.00 --reference 0102 --bank B05");
        command("funding issue " + CUSTOMER + " 500.00 --reference 0102");
        send("B01", funding("issue"), "reference_used");
    }

    private JsonNode pay() throws Exception {
        send("B04", payment("transfer", "B04-1", "B03-1", "1.00").put("deadline_ms", 1), "deadline_passed");
        command("account freeze " + SHOP);
        send("B01", payment("transfer", CUSTOMER, SHOP, "400.00"), "payee_frozen");
        command("account unfreeze " + SHOP);
        UUID id = randomUUID();
        command("pay " + PARTIES + " 400.00 --reference beef --id " + id);
        return cluster.get("B01", "/v1/transfers/" + id).json();
    }

    private Path payByMessage() throws Exception {
        String message = pacs008(
                "day-1",
                transaction(randomUUID(), "B03-1", "B04-1", "12.34").replaceAll("<UETR>.*</UETR>", ""),
                transaction(randomUUID(), "B04-1", "B03-1", "9000000"));
        Path file = Files.writeString(dir.resolve("pacs.008.xml"), message);
        assertEquals(List.of("ACSC", "RJCT AM04"), submit(file));
        return file;
    }

    private List<String> submit(Path file) throws Exception {
        Path report = dir.resolve(randomUUID() + ".xml");
        cluster.run("submit --timeout 60", file, "--report", report).succeeded();
        return statuses(Files.readString(report));
    }

    private void postOneHoldAndVoidAnother() throws Exception {
        for (String decision : List.of("void", "post")) {
            UUID id = randomUUID();
            command("hold place " + PARTIES + " 60.00 --reference c0de --id " + id + " --until "
                    + Instant.ofEpochMilli(timeMs() + 600_000));
            send("B01", payment("transfer", CUSTOMER, SHOP, "40.01"), "insufficient_funds");
            assertFate("open", "" + id);
            command("hold " + decision + " " + PARTIES + " 60.00 --reference c0de --hold " + id);
            assertFate(decision + "ed", "" + id);
        }
    }

    private void assertFate(String state, String id) throws Exception {
        assertEquals(
                "hold",
                cluster.get("B01", "/v1/transfers/" + id + "?timeout_ms=60000").text("kind"));
        for (String bank : List.of("B01", "B02")) {
            var reply = cluster.get(
                    bank, "/v1/holds/" + id + "?payer_bank=B01&timeout_ms=60000&min_height=" + newestHeight());
            assertEquals(state, reply.text("state"), reply::toString);
        }
    }

    /// Of the two banks that know a hold, so that neither answers from before the other's last write.
    private long newestHeight() throws Exception {
        long height = 0;
        for (String bank : List.of("B01", "B02"))
            height = Math.max(
                    height,
                    cluster.get(bank, "/v1/ledger?timeout_ms=30000")
                            .json()
                            .path("as_of")
                            .asLong());
        return height;
    }

    /// The holds were placed before the gateway lost its data.
    private void assertFatesOutliveTheGatewaysData() throws Exception {
        List<String> holds = rows(cluster.run("feed B01").succeeded()).stream()
                .filter(row -> row.get(2).equals("hold_placed"))
                .map(row -> row.get(3))
                .toList();
        cluster.kill("gateway-1");
        try (var files = Files.walk(dir.resolve("cluster/gateway-1/data"))) {
            for (Path file : files.sorted(Comparator.reverseOrder()).toList()) Files.delete(file);
        }
        cluster.run("start gateway-1").succeeded();
        var fates = new ArrayList<String>();
        for (String id : holds) {
            List<String> row =
                    rows(cluster.run("hold show B01 " + id).succeeded()).getFirst();
            fates.add(row.get(1) + " " + row.get(6));
        }
        assertEquals(List.of("voided c0de", "posted c0de", "expired "), fates);
        assertEquals(
                "unknown_hold",
                cluster.get("B03", "/v1/holds/" + holds.getFirst() + "?payer_bank=B01")
                        .text("error"));
    }

    private void assertFundingIsLogged() throws Exception {
        var files = Cluster.open(dir.resolve("cluster"));
        Path file = files.logOf(files.node("core-7"));
        eventually("the redemption is logged", () -> Files.readString(file).contains("was redeemed"));
        String log = Files.readString(file);
        assertTrue(log.contains("funding: 500.00 was issued to " + CUSTOMER + " under the reference 0102"), log);
        assertTrue(log.contains("funding: 50.00 was redeemed from " + SHOP), log);
    }

    /// Returns the height at which the day ended.
    private long closeDay() throws Exception {
        send("B01", operation("close").put("account", CUSTOMER), "balance_not_zero");
        long height = Long.parseLong(
                rows(command("day close 1 --bank B01,B02,B03")).getLast().get(5));
        for (String bank : BANKS)
            assertEquals(
                    "2", cluster.get(bank, "/v1/ledger?min_height=" + height).text("day"));
        return height;
    }

    /// The statements lead from the opening balances to what the nodes hold, the one that was killed included.
    private void assertBooksBalance(Map<String, BigDecimal> opening, long end) throws Exception {
        var balances = new TreeMap<>(opening);
        for (String bank : BANKS) {
            for (List<String> row : rows(download(bank, "/v1/days/1/statement?min_height=" + end))) {
                var change = row.get(6).isEmpty() ? new BigDecimal("0.00") : new BigDecimal(row.get(6));
                assertEquals(
                        new BigDecimal(row.get(7)),
                        balances.merge(row.getFirst(), change, BigDecimal::add),
                        row::toString);
            }
        }
        BigDecimal supply = balances.values().stream().reduce(BigDecimal.ZERO, BigDecimal::add);
        assertEquals(supply.toString(), cluster.get("B01", "/v1/ledger").text("supply"));
        for (String node : List.of("core-7", "core-1")) {
            eventually(node + " has these balances", () -> balances.equals(export(node)));
        }
    }

    private void assertShopsStatements() throws Exception {
        assertEquals(
                List.of("opening", "transfer", "hold_posted", "redeem", "closing"),
                rows(cluster.run("day statement 1 B02").succeeded()).stream()
                        .map(row -> row.get(1))
                        .toList());
        assertTrue(cluster.run("day statement 1 B02").succeeded().contains(",60.00,460.00,c0de"));
        String camt =
                cluster.run("day statement 1 " + SHOP + " --format camt.053").succeeded();
        assertTrue(camt.contains(">c0de<"), camt);
        assertEquals(
                List.of("CRDT 0.00", "CRDT 410.00", "CRDT 400.00", "CRDT 60.00", "DBIT 50.00"),
                select(camt, "camt.053.001.08", "//Bal | //Ntry", "concat(CdtDbtInd, ' ', Amt)"));
    }

    private void assertNetPositions() throws Exception {
        assertEquals("""
                bank,paid,received,net,issued,redeemed
                B01,460.00,0.00,-460.00,500.00,0.00
                B02,0.00,460.00,460.00,0.00,50.00
                B03,12.34,0.00,-12.34,0.00,0.00
                B04,0.00,12.34,12.34,0.00,0.00
                B05,0.00,0.00,0.00,0.00,0.00
                B06,0.00,0.00,0.00,0.00,0.00
                B07,0.00,0.00,0.00,0.00,0.00
                B08,0.00,0.00,0.00,0.00,0.00
                """, cluster.run("day positions 1").succeeded());
        assertEquals("""
                bank,counterparty,paid,received,net
                B01,B02,460.00,0.00,-460.00
                B02,B01,0.00,460.00,460.00
                """, cluster.run("day positions 1 --pairs --bank B01,B02").succeeded());
    }

    /// An expiry is part of its block's certified results, and a node stops at results that differ from its own. So
    /// every node that is past the end of the day expired the hold at the height in the feeds.
    private void assertFeedsAgree(long end) throws Exception {
        var holdEvents = new ArrayList<List<String>>();
        for (String bank : List.of("B01", "B02")) {
            List<List<String>> feed = rows(cluster.run("feed " + bank).succeeded());
            assertEquals(
                    List.of("" + end, "day_closed"),
                    List.of(feed.getLast().get(0), feed.getLast().get(2)));
            List<List<String>> holds =
                    feed.stream().filter(row -> row.get(2).startsWith("hold_")).toList();
            assertEquals(
                    List.of("hold_placed", "hold_voided", "hold_placed", "hold_posted", "hold_placed", "hold_expired"),
                    holds.stream().map(row -> row.get(2)).toList());
            holdEvents.add(
                    holds.stream().map(row -> row.get(0) + "/" + row.get(1)).toList());
        }
        assertEquals(holdEvents.getFirst(), holdEvents.getLast());
        eventually("all seven nodes are past the day", () -> {
            JsonNode nodes = Json.parse(cluster.run("status --json").succeeded().getBytes(UTF_8))
                    .path("nodes");
            return nodes.valueStream()
                            .filter(node -> node.path("height").asLong(0) > end)
                            .count()
                    == 7;
        });
    }

    private void assertPayeeGetsReceipt(JsonNode sale) throws Exception {
        Path file = dir.resolve("receipt.json");
        cluster.run(
                        "feed B02 --height " + text(sale, "height") + " --index " + text(sale, "index") + " --receipt",
                        file)
                .succeeded();
        String proved = Launcher.run(
                        "verify", file, "--genesis", cluster.files().genesisFile())
                .succeeded();
        assertTrue(
                proved.contains(text(sale, "id")) && proved.contains("400.00 EUR, reference beef) was applied"),
                proved);
        assertEquals(
                404,
                cluster.get("B03", "/v1/feed/" + text(sale, "height") + "/" + text(sale, "index") + "/receipt")
                        .code());
    }

    /// Runs a command that must apply.
    private String command(String words) throws Exception {
        return cluster.run(words + " --timeout 60").succeeded();
    }

    /// Sends the operation until it has an outcome, as a bank does, and checks its status or reason.
    private JsonNode send(String bank, ObjectNode operation, String expected) throws Exception {
        var outcome = new AtomicReference<JsonNode>(Json.object());
        eventually("an outcome of " + operation, () -> {
            try {
                var reply = cluster.operate(bank, operation);
                outcome.set(reply.json());
                return !List.of(202, 429, 503).contains(reply.code());
            } catch (IOException _) {
                return false;
            }
        });
        JsonNode result = Objects.requireNonNull(outcome.get());
        assertEquals(expected, text(result, expected.equals("applied") ? "status" : "reason"), result::toString);
        return result;
    }

    private Map<String, BigDecimal> export(String node) throws Exception {
        var balances = new TreeMap<String, BigDecimal>();
        rows(cluster.run("export balances --node " + node).succeeded())
                .forEach(row -> balances.put(row.getFirst(), new BigDecimal(row.getLast())));
        return balances;
    }

    private String download(String bank, String path) throws Exception {
        try (var http = new ClusterHttp(cluster.files())) {
            return new String(new BankGateway(cluster.files(), http, bank).get(path), UTF_8);
        }
    }

    private long timeMs() throws Exception {
        return cluster.get("B01", "/v1/ledger?timeout_ms=30000")
                .json()
                .path("time_ms")
                .asLong();
    }

    private static List<List<String>> rows(String csv) {
        return csv.lines().skip(1).map(row -> List.of(row.split(",", -1))).toList();
    }

    private static ObjectNode operation(String kind) {
        return Json.object().put("kind", kind).put("id", randomUUID().toString());
    }

    private static ObjectNode payment(String kind, String from, String to, String amount) {
        return operation(kind).put("from", from).put("to", to).put("amount", amount);
    }

    private static ObjectNode funding(String kind) {
        return operation(kind).put("account", CUSTOMER).put("amount", "500.00").put("reference", "0102");
    }

    private static String text(JsonNode json, String field) {
        return json.path(field).asString("");
    }
}
