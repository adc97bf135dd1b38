package meridian.testkit.http;

import static java.util.UUID.randomUUID;
import static java.util.stream.Collectors.joining;
import static meridian.testkit.http.SmallLedger.GATEWAY;
import static meridian.testkit.live.LiveCluster.transfer;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.stream.Stream;
import meridian.client.ClientSettings;
import meridian.client.GatewayState;
import meridian.gateway.GatewayProcess;
import meridian.gateway.GatewaySettings;
import meridian.gateway.GatewaySettings.HostedBank;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.proof.BalanceProof;
import meridian.protocol.proof.Receipt;
import meridian.server.http.HttpSettings;
import meridian.testkit.http.SmallLedger.Answer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/// Each test has accounts of its own, on one running ledger.
class GatewayApiTest {
    private static SmallLedger ledger;

    @BeforeAll
    static void start(@TempDir Path dir) throws Exception {
        ledger = new SmallLedger(dir);
    }

    @AfterAll
    static void stop() {
        ledger.close();
    }

    private static Answer post(String path, String body) throws Exception {
        ledger.awaitServing(GATEWAY);
        return ledger.asBank("B01", path + (path.contains("?") ? "&" : "?") + "timeout_ms=60000", body);
    }

    private static Answer pay(String body) throws Exception {
        return post("/v1/transfers", body);
    }

    private static Answer get(String path) throws Exception {
        return ledger.asBank("B01", path + (path.contains("?") ? "&" : "?") + "timeout_ms=60000", null);
    }

    /// Adds a batch to the bank's chain, and gives its proven number. The count in a status can be a moment old.
    private static long nextBatch() throws Exception {
        Answer declined = post("/v1/transfers?receipts=true", transfer(randomUUID(), "B01-999999", "B02-1", "1.00"));
        return verified(declined.json().required("receipt")).proof().header().sequence();
    }

    private static String balanceOf(String account) throws Exception {
        return get("/v1/accounts/" + account).field("balance");
    }

    private static void assertOutcome(int http, String status, String reason, Answer answer) {
        assertEquals(
                List.of(http, status, reason),
                List.of(answer.status(), answer.field("status"), answer.field("reason")),
                answer.text());
    }

    private static List<String> column(Answer answer, String field) {
        return answer.json()
                .valueStream()
                .map(outcome -> outcome.path(field).asString(""))
                .toList();
    }

    private static UUID provenId(JsonNode receipt) {
        return verified(receipt).operation().id();
    }

    private static Receipt verified(JsonNode receipt) {
        return Receipt.verify(receipt, ledger.genesis(), Ed25519.SCHEME).value();
    }

    @Test
    void aSpareRehearsesWithoutPayingOrTakingOver(@TempDir Path data) throws Exception {
        ledger.awaitServing(GATEWAY);
        var writer = GatewaySettings.read(ledger.settingsOf(GATEWAY));
        var bank = writer.banks().getFirst();
        var settings = new GatewaySettings(
                "spare",
                writer.genesis(),
                data,
                new HttpSettings(ledger.freeAddress(), null),
                List.of(new HostedBank(
                        bank.bank(), bank.paymentKey(), bank.gatewayKey(), bank.tokenFile(), bank.tokens(), true)),
                Duration.ZERO);
        try (var spare = GatewayProcess.start(settings, data, ClientSettings.DEFAULT)) {
            long before = nextBatch();
            SmallLedger.await(
                    "a whole rehearsal", () -> spare.warmUp(Duration.ZERO, 80).join() == 80);
            assertEquals(GatewayState.SPARE, spare.gateway(bank.bank()).status().state());
            assertEquals(before + 1, nextBatch());
        }
    }

    @Test
    void aRequestThatNamesAnEarlierOneWaitsForIt() throws Exception {
        UUID label = UUID.randomUUID();
        String second = transfer(UUID.randomUUID(), "B01-999999", "B02-1", "1.00");
        String first = transfer(UUID.randomUUID(), "B01-999999", "B02-1", "1.00");
        ledger.awaitServing(GATEWAY);

        assertOutcome(
                202, "pending", "timeout", ledger.asBank("B01", "/v1/transfers?timeout_ms=300&after=" + label, second));
        assertOutcome(200, "declined", "unknown_payer", post("/v1/transfers?label=" + label, first));
        assertOutcome(200, "declined", "unknown_payer", post("/v1/transfers?after=" + label, second));
        assertEquals(400, post("/v1/transfers?after=first", second).status());
    }

    @Test
    void aRetryGetsTheFirstOutcomeAndOtherFieldsGetAConflict() throws Exception {
        UUID id = randomUUID();
        Answer first = pay(transfer(id, "B01-1", "B02-1", "12.50"));
        Answer again = pay(transfer(id.toString().toUpperCase(Locale.ROOT), "B01-1", "B02-1", "12.5"));

        assertOutcome(200, "applied", "", first);
        assertEquals(List.of(first.field("height"), "true"), List.of(again.field("height"), again.field("replayed")));
        assertOutcome(409, "conflict", "id_reused", pay(transfer(id, "B01-1", "B02-1", "12.51")));
        assertEquals("987.50", balanceOf("B01-1"));
    }

    @Test
    void anAnswerNamesItsCertificateAndACallerCanWaitForCommits() throws Exception {
        UUID id = randomUUID();
        String body = transfer(id, "B01-999999", "B02-1", "1.00");
        Answer first = pay(body);
        assertEquals(first.field("height"), get("/v1/transfers/" + id).field("height"));
        assertEquals(id, provenId(get("/v1/transfers/" + id + "/receipt").json()));
        Answer committed = post("/v1/transfers?await=commit", transfer(randomUUID(), "B01-999999", "B02-1", "1.00"));

        assertTrue(List.of("voted", "locked", "commit").contains(first.field("certificate")), first.text());
        assertEquals("commit", committed.field("certificate"));
        assertEquals("bad_parameter", post("/v1/transfers?await=locked", body).field("error"));
    }

    @Test
    void anArrayAppliesInOrderAndAnInvalidElementStopsOnlyItself() throws Exception {
        UUID repeated = randomUUID();
        Answer answer = pay("["
                + String.join(
                        ",",
                        transfer(repeated, "B01-2", "B01-3", "1000.00"),
                        "7",
                        transfer(randomUUID(), "B02-2", "B01-2", "1.00"),
                        transfer(repeated, "B01-2", "B01-3", "1000.00"),
                        transfer(randomUUID(), "B01-2", "B01-3", "0.01"),
                        transfer(randomUUID(), "B01-3", "B01-2", "2000.00"))
                + "]");

        assertEquals(200, answer.status());
        assertEquals(
                List.of("applied", "invalid", "invalid", "applied", "declined", "applied"), column(answer, "status"));
        assertEquals(
                List.of("", "not_an_object", "foreign_account", "", "insufficient_funds", ""),
                column(answer, "reason"));
        assertEquals("2000.00", balanceOf("B01-2"));
        assertEquals("[]", pay("[]").text());
    }

    @Test
    void anInvalidLinkedTransferTakesItsWholeGroupAndNothingElse() throws Exception {
        String linked = transfer(randomUUID(), "B01-4", "B02-4", "1.00").replace("}", ",\"linked\":true}");
        Answer answer = pay("["
                + String.join(
                        ",",
                        linked,
                        transfer(randomUUID(), "B01-4", "B02-4", "x"),
                        transfer(randomUUID(), "B01-4", "B02-4", "5.00"),
                        linked)
                + "]");

        assertEquals(List.of("linked_invalid", "invalid_amount", "", "linked_unfinished"), column(answer, "reason"));
        assertEquals("995.00", balanceOf("B01-4"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "1.00"      | "0.00"                 | invalid_amount
            "1.00"      | "-1.00"                | invalid_amount
            "1.00"      | "1.001"                | invalid_amount
            "1.00"      | "1e2"                  | invalid_amount
            "1.00"      | "92233720368547758.08" | invalid_amount
            "1.00"      | 1.00                   | wrong_type
            "1.00"      | 100                    | wrong_type
            "1.00"      | null                   | missing_field
            "1.00"      | "1","amount":"2"       | repeated_field
            "1.00"      | "1","currency":"USD"   | unknown_field
            "1.00"      | "1","deadline_ms":-1   | wrong_type
            "1.00"      | "1","deadline_ms":false | wrong_type
            "1.00"      | "1","reference":false  | wrong_type
            "1.00"      | "1","reference":"xyz"  | invalid_reference
            B02-5       | B99-5                  | invalid_account
            B02-5       | B02-281474976710656    | invalid_account
            "id":"      | "id":"0                | invalid_id
            }           | }{}                    | malformed_json
            }           | ,                      | malformed_json
            """)
    void whatIsMalformedIsRefusedByNameAndPaysNothing(String good, String bad, String reason) throws Exception {
        assertOutcome(
                400,
                "invalid",
                reason,
                pay(transfer(randomUUID(), "B01-5", "B02-5", "1.00").replace(good, bad)));
        assertEquals("1000.00", balanceOf("B01-5"));
    }

    @Test
    void aRequestThatIsRefusedAsAWholePaysNothing() throws Exception {
        String one = transfer(randomUUID(), "B01-6", "B02-6", "1.00");
        assertOutcome(400, "invalid", "malformed_json", pay("[" + one + "," + one));
        assertOutcome(413, "invalid", "too_many_elements", pay("[" + (one + ",").repeat(20_000) + one + "]"));
        assertEquals(413, pay("[" + one + " ".repeat(9 << 20) + "]").status());
        assertEquals("bad_parameter", post("/v1/transfers?receipts=yes", one).field("error"));
        assertEquals("bad_parameter", post("/v1/transfers?dry_run=true", one).field("error"));
        assertEquals("1000.00", balanceOf("B01-6"));
    }

    @Test
    void whatACallWouldIgnoreIsRefused() throws Exception {
        String cancel = "/v1/transfers/" + UUID.randomUUID() + "/cancel?timeout_ms=60000";
        assertEquals(
                "unexpected_body",
                ledger.asBank("B01", cancel, "{\"amount\": \"1.00\"}").field("error"));
        assertEquals("cancelled", ledger.asBank("B01", cancel, "{}").field("status"));
        assertEquals(
                "unexpected_body",
                ledger.asBank("B01/operate", "/v1/takeover", "{\"bank\": \"B02\"}")
                        .field("error"));
        for (String path : List.of("/health?bank=B02", "/metrics?name=x", "/v1/days/1/statement?date=2027-01-05")) {
            assertEquals("bad_parameter", ledger.asBank("B01", path, null).field("error"), path);
        }
    }

    @Test
    void aTokenActsForItsOwnBankAlone() throws Exception {
        UUID id = randomUUID();
        String body = transfer(id, "B01-7", "B02-7", "1.00");
        assertEquals(401, ledger.call(GATEWAY, null, "/v1/transfers", body).status());
        assertEquals(
                401,
                ledger.asBank("some-other-token", "/v1/accounts/B01-7", null).status());
        assertOutcome(403, "invalid", "foreign_account", ledger.asBank("B02", "/v1/transfers", body));
        assertEquals(403, ledger.asBank("B02", "/v1/accounts/B01-7", null).status());

        pay(body);
        assertEquals(
                404,
                ledger.asBank("B02", "/v1/transfers/" + id + "?timeout_ms=60000", null)
                        .status());
    }

    @Test
    void aCancelledIdNeverPaysAndAPaidOneCannotBeCancelled() throws Exception {
        UUID unused = randomUUID();
        UUID paid = randomUUID();
        pay(transfer(paid, "B01-8", "B02-8", "1.00"));

        assertOutcome(200, "cancelled", "", post("/v1/transfers/" + unused + "/cancel", ""));
        assertOutcome(200, "cancelled", "", pay(transfer(unused, "B01-8", "B02-8", "1.00")));
        assertOutcome(200, "applied", "", post("/v1/transfers/" + paid + "/cancel", ""));
        assertEquals("999.00", balanceOf("B01-8"));
    }

    @Test
    void everyReadSaysAtWhichHeightItHolds() throws Exception {
        UUID id = randomUUID();
        long height = pay(transfer(id, "B01-9", "B02-9", "1.00"))
                .json()
                .path("height")
                .longValue();

        for (String path : List.of(
                "/v1/transfers/" + id,
                "/v1/transfers/" + id + "/receipt",
                "/v1/transfers/" + randomUUID(),
                "/v1/transfers/" + randomUUID() + "/receipt",
                "/v1/accounts/B01-999")) {
            assertTrue(
                    get(path + "?min_height=" + (height + 1))
                                    .json()
                                    .path("as_of")
                                    .longValue()
                            > height,
                    path);
            assertEquals(
                    503,
                    ledger.asBank("B01", path + "?timeout_ms=20&min_height=999999999", null)
                            .status(),
                    path);
        }
    }

    @Test
    void receiptsAndBalanceProofsVerifyFromTheGenesisAlone() throws Exception {
        List<UUID> ids = Stream.generate(UUID::randomUUID).limit(300).toList();
        String array =
                ids.stream().map(id -> transfer(id, "B01-10", "B02-10", "0.01")).collect(joining(",", "[", "]"));

        JsonNode outcomes = post("/v1/transfers?receipts=true", array).json();
        for (int i = 0; i < ids.size(); i += 100)
            assertEquals(ids.get(i), provenId(outcomes.path(i).path("receipt")));
        assertFalse(outcomes.valueStream().anyMatch(outcome -> !outcome.hasNonNull("receipt")));
        assertEquals(
                ids.get(7),
                provenId(get("/v1/transfers/" + ids.get(7) + "/receipt").json()));
        JsonNode proof = get("/v1/accounts/B01-10?proof=true").json().path("proof");
        assertTrue(BalanceProof.verify(proof, ledger.genesis(), Ed25519.SCHEME)
                .statement()
                .contains("997.00"));
    }
}
