package meridian.testkit.http;

import static java.util.UUID.randomUUID;
import static meridian.testkit.http.SmallLedger.GATEWAY;
import static meridian.testkit.live.LiveCluster.transfer;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertLinesMatch;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.logging.Logger;
import meridian.client.store.Backups;
import meridian.gateway.GatewaySettings;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.json.Json;
import meridian.protocol.proof.Receipt;
import meridian.protocol.proof.Verifier;
import meridian.testkit.http.SmallLedger.Answer;
import meridian.transport.process.KeyFile;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// The routes beyond plain transfers. Each test has accounts of its own, on one running ledger.
class OperationsApiTest {
    private static SmallLedger ledger;

    @BeforeAll
    static void start(@TempDir Path dir) throws Exception {
        ledger = new SmallLedger(dir);
    }

    @AfterAll
    static void stop() {
        ledger.close();
    }

    @Test
    void kindsMixInOneArrayAndApplyInOrderExactlyOnce() throws Exception {
        String body = array(
                operation("open", "'account': 'B01-500'"),
                operation("transfer", "'from': 'B01-1', 'to': 'B01-500', 'amount': '5'"),
                operation("freeze", "'account': 'B01-500'"),
                operation("transfer", "'from': 'B01-500', 'to': 'B01-1', 'amount': '5'"),
                operation("close", "'account': 'B01-500'"));
        var expected = List.of("", "", "", "payer_frozen", "balance_not_zero");

        assertEquals(expected, column(post("B01", "/v1/operations", body), "reason"));
        assertEquals(expected, column(post("B01", "/v1/operations", body), "reason"));
        assertEquals("5.00", get("B01", "/v1/accounts/B01-500?").field("balance"));
    }

    @Test
    void anOperationWithAnotherKindsFieldsOrAnotherBanksAccountIsInvalid() throws Exception {
        String hold = "'hold': '" + randomUUID() + "', 'from': 'B01-2', 'to': 'B02-2', 'amount': '1'";
        String body = array(
                operation("mint", "'account': 'B01-2'"),
                operation("freeze", "'account': 'B01-2', 'amount': '1'"),
                operation("freeze", "'account': 'B02-2'"),
                operation("post_hold", hold),
                operation("issue", "'account': 'B01-2', 'amount': '1'"),
                operation("transfer", "'from': 'B01-2', 'to': 'B02-2', 'amount': '1', 'linked': true"),
                operation("freeze", "'account': 'B01-2'"));

        assertEquals(
                List.of(
                        "unknown_kind",
                        "unknown_field",
                        "foreign_account",
                        "foreign_account",
                        "missing_field",
                        "linked_invalid",
                        "linked_invalid"),
                column(post("B01", "/v1/operations", body), "reason"));
        assertEquals("open", get("B01", "/v1/accounts/B01-2?").field("state"));
    }

    @Test
    void aCallerThatNamesItsEpochGetsProofsThatItsVerifierAccepts() throws Exception {
        var verifier = new Verifier(ledger.genesis(), Ed25519.SCHEME);
        verifier.follow(get("B01", "/v1/epochs?").json());
        String known = "known_epoch=" + verifier.epoch() + "&";
        UUID id = randomUUID();
        String body = transfer(id, "B01-999999", "B02-1", "1.00");
        ledger.awaitServing(GATEWAY);

        assertEquals(
                400, ledger.asBank("B01", "/v1/transfers?known_epoch=1", body).status());
        assertEquals(
                400,
                ledger.asBank("B01", "/v1/transfers?receipts=true&known_epoch=x", body)
                        .status());
        assertEquals(404, get("B01", "/v1/transfers/" + id + "?").status());
        Answer paid = ledger.asBank("B01", "/v1/transfers?" + known + "receipts=true&timeout_ms=60000", body);
        for (JsonNode receipt : List.of(
                paid.json().path("receipt"),
                get("B01", "/v1/transfers/" + id + "/receipt?" + known).json(),
                get("B01", receiptPath(paid) + known).json())) {
            assertEquals(id, verifier.receipt(receipt).value().operation().id());
        }
        JsonNode proof =
                get("B01", "/v1/accounts/B01-1?proof=true&" + known).json().path("proof");
        assertEquals(1, verifier.balance(proof).value().account().number());
    }

    @Test
    void aPaymentTokenCannotFundCloseADayTakeOverOrReload() throws Exception {
        String terms = "'account': 'B01-8', 'amount': '1', 'reference': '01'";
        for (String kind : List.of("approve_issue", "approve_redeem", "issue", "redeem")) {
            assertMissingScope(post("B01", "/v1/operations", operation(kind, terms)));
        }
        String mixed = array(operation("open", "'account': 'B01-501'"), operation("close_day", "'day': 1"));
        assertEquals(List.of("", "missing_scope"), column(post("B01", "/v1/operations", mixed), "reason"));
        assertEquals("0", get("B01", "/v1/ledger?").field("voted_day"));
        for (String path : List.of("takeover", "keys/reload", "directory/reload", "snapshot")) {
            assertMissingScope(ledger.asBank("B01", "/v1/" + path, ""));
            assertMissingScope(ledger.asBank("B01/treasury", "/v1/" + path, ""));
        }
    }

    @Test
    void noOtherTokenCanPay() throws Exception {
        for (String token : List.of("B01/read", "B01/treasury", "B01/operate")) {
            assertMissingScope(post(token, "/v1/transfers", transfer(randomUUID(), "B01-9", "B02-9", "1")));
            assertMissingScope(post(token, "/v1/pacs.008", "<Document/>"));
            assertMissingScope(post(
                    token, "/v1/operations", operation("transfer", "'from': 'B01-9', 'to': 'B02-9', 'amount': '1'")));
            assertEquals("1000.00", get(token, "/v1/accounts/B01-9?").field("balance"));
        }
    }

    @Test
    void privilegedCallsAreLoggedWithWhoWhatAndTheOutcome() throws Exception {
        var lines = new ConcurrentLinkedQueue<String>();
        Logger audit = Logger.getLogger("meridian.audit");
        audit.setFilter(record -> lines.add(record.getMessage()));
        try {
            String id = post("B02/treasury", "/v1/operations", operation("close_day", "'day': 99"))
                    .field("id");
            ledger.asBank("B02/operate", "/v1/snapshot", "");
            ledger.asBank("B02", "/v1/takeover", "");

            assertLinesMatch(
                    List.of(
                            "B02/treasury: .*close_day.*" + id + ".*99.*: asked",
                            "B02/treasury: operation " + id + ": declined (wrong_day)",
                            "B02/operate: POST /v1/snapshot: asked",
                            "B02/operate: POST /v1/snapshot: answered 200",
                            "B02/payments: POST /v1/takeover: denied (missing_scope)"),
                    List.copyOf(lines));
        } finally {
            audit.setFilter(null);
        }
    }

    /// A generated client may throw on a field that the file does not name.
    @Test
    void theOpenApiFileNamesEveryFieldOfTheAnswers() throws Exception {
        Answer paid = post("B03", "/v1/transfers", transfer(randomUUID(), "B03-1", "B03-2", "1"));
        JsonNode feed =
                get("B03", "/v1/feed?from_height=" + paid.field("height") + "&").json();

        assertDescribed("Outcome", paid.json());
        assertDescribed(
                "Outcome", get("B03", "/v1/transfers/" + paid.field("id") + "?").json());
        assertDescribed("Failure", post("B03", "/v1/transfers", "{}").json());
        assertDescribed(
                "Error", get("B03", "/v1/transfers/" + randomUUID() + "?").json());
        assertDescribed("Balance", get("B03", "/v1/accounts/B03-1?proof=true&").json());
        assertDescribed("Feed", feed);
        assertDescribed("FeedEntry", feed.path("entries").path(0));
        assertDescribed("Ledger", get("B03", "/v1/ledger?").json());
        assertDescribed("Status", ledger.asBank("B03", "/v1/status", null).json());
    }

    private static void assertDescribed(String schema, JsonNode answer) throws Exception {
        String file = ledger.asBank("B03", "/openapi.yaml", null).text();
        List<String> described = file.substring(file.indexOf("\n  schemas:"))
                .lines()
                .dropWhile(line -> !line.equals("    " + schema + ":"))
                .skip(1)
                .takeWhile(line -> line.isEmpty() || line.startsWith("     "))
                .filter(line -> line.matches(" {8}\\w+:.*"))
                .map(line -> line.substring(8, line.indexOf(':')))
                .toList();
        assertTrue(
                !answer.isEmpty() && described.containsAll(answer.propertyNames()),
                schema + " " + described + " " + answer);
    }

    private static void assertMissingScope(Answer answer) {
        assertEquals(List.of(403, "missing_scope"), List.of(answer.status(), answer.field("error")));
    }

    @Test
    void aPayeeFindsItsCreditInTheFeedAndGetsAReceipt() throws Exception {
        UUID id = randomUUID();
        Answer paid = post("B01", "/v1/transfers", transfer(id, "B01-3", "B02-3", "7.25"));
        String from = "from_height=" + paid.field("height") + "&from_index=" + paid.field("index");
        JsonNode entry = get("B02", "/v1/feed?" + from + "&min_height=" + paid.field("height") + "&")
                .json()
                .path("entries")
                .path(0);
        Answer receipt = get("B02", receiptPath(paid));

        assertEquals(
                List.of(id.toString(), "7.25", "1007.25"),
                List.of(text(entry, "id"), text(entry, "change"), text(entry, "balance")));
        assertEquals(
                id,
                Receipt.verify(receipt.json(), ledger.genesis(), Ed25519.SCHEME)
                        .value()
                        .operation()
                        .id());
    }

    @Test
    void aBankGetsNoReceiptForWhatIsNotInItsFeed() throws Exception {
        Answer internal = post("B01", "/v1/transfers", transfer(randomUUID(), "B01-4", "B01-5", "1"));
        Answer declined = post("B01", "/v1/transfers", transfer(randomUUID(), "B01-4", "B02-4", "5000"));

        assertEquals(404, get("B02", receiptPath(internal)).status());
        assertEquals(404, get("B02", receiptPath(declined)).status());
        assertEquals(400, get("B02", "/v1/feed/0/-1/receipt?").status());
    }

    @Test
    void aKeyThatIsNotInForceIsNotTakenUp(@TempDir Path dir) throws Exception {
        Path file = settings().banks().getFirst().paymentKey();
        Path kept = Files.move(file, dir.resolve("kept"));
        KeyFile.create(file);
        Answer reload = post("B01/operate", "/v1/keys/reload", "");
        Files.move(kept, file, StandardCopyOption.REPLACE_EXISTING);

        assertEquals(List.of(409, "key_not_in_force"), List.of(reload.status(), reload.field("error")));
        assertEquals(
                "applied",
                post("B01", "/v1/transfers", transfer(randomUUID(), "B01-6", "B02-6", "1"))
                        .field("status"));
    }

    @Test
    void aGatewayRestoredFromAnOldBackupStillKnowsWhatCameAfter(@TempDir Path dir) throws Exception {
        String before = transfer(randomUUID(), "B01-7", "B02-7", "1");
        String after = transfer(randomUUID(), "B01-7", "B02-7", "2");
        post("B01", "/v1/transfers", before);
        Path snapshot = Path.of(ledger.asBank("B01/operate", "/v1/snapshot", "").field("folder"));
        Backups.export(snapshot, dir.resolve("backup"), ledger.genesis().hash(), 0);
        post("B01", "/v1/transfers", after);

        ledger.stop(GATEWAY);
        Backups.restore(
                dir.resolve("backup"),
                settings().data().resolve("B01"),
                ledger.genesis().hash(),
                0);
        ledger.start(GATEWAY);

        assertEquals(List.of("true", "true"), column(post("B01", "/v1/transfers", array(before, after)), "replayed"));
        assertEquals("997.00", get("B01", "/v1/accounts/B01-7?").field("balance"));
    }

    @Test
    void aWipedGatewayRestoresItselfAndStillKnowsWhatCameAfterItsBackup(@TempDir Path dir) throws Exception {
        String before = transfer(randomUUID(), "B01-57", "B02-57", "1");
        String after = transfer(randomUUID(), "B01-57", "B02-57", "2");
        long height = post("B01", "/v1/transfers", before).json().path("height").asLong();
        byte[] usual = Files.readAllBytes(ledger.settingsOf(GATEWAY));
        ledger.stop(GATEWAY);
        var eager = (ObjectNode) Json.parse(usual);
        Files.write(ledger.settingsOf(GATEWAY), Json.toBytes(eager.put("backup_interval_s", 1)));
        ledger.start(GATEWAY);
        Files.write(ledger.settingsOf(GATEWAY), usual);
        SmallLedger.await("a backup has the first transfer", () -> backedUpHeight() >= height);
        ledger.stop(GATEWAY);
        ledger.start(GATEWAY);
        post("B01", "/v1/transfers", after);

        ledger.stop(GATEWAY);
        Files.move(settings().data().resolve("B01"), dir.resolve("lost"));
        ledger.start(GATEWAY);

        assertEquals(List.of("true", "true"), column(post("B01", "/v1/transfers", array(before, after)), "replayed"));
        assertEquals("997.00", get("B01", "/v1/accounts/B01-57?").field("balance"));
        assertTrue(height > 0 && backedUpHeight() >= height, "it names the backup that it came from");
    }

    private static long backedUpHeight() throws Exception {
        return ledger.asBank("B01", "/v1/status", null)
                .json()
                .at("/backup/height")
                .asLong();
    }

    private static GatewaySettings settings() {
        return GatewaySettings.read(ledger.settingsOf(GATEWAY));
    }

    private static Answer post(String bank, String path, String body) throws Exception {
        ledger.awaitServing(GATEWAY);
        return ledger.asBank(bank, path + "?timeout_ms=60000", body);
    }

    private static Answer get(String bank, String pathAndOpenQuery) throws Exception {
        return ledger.asBank(bank, pathAndOpenQuery + "timeout_ms=60000", null);
    }

    private static String receiptPath(Answer outcome) {
        return "/v1/feed/" + outcome.field("height") + "/" + outcome.field("index") + "/receipt?";
    }

    private static String operation(String kind, String fields) {
        return ("{'kind': '" + kind + "', 'id': '" + randomUUID() + "', " + fields + "}").replace('\'', '"');
    }

    private static String array(String... elements) {
        return "[" + String.join(",", elements) + "]";
    }

    private static List<String> column(Answer answer, String field) {
        return answer.json().valueStream().map(outcome -> text(outcome, field)).toList();
    }

    private static String text(JsonNode json, String field) {
        return json.path(field).asString("");
    }
}
