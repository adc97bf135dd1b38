package meridian.testkit.http;

import static java.util.UUID.randomUUID;
import static meridian.testkit.http.SmallLedger.GATEWAY;
import static meridian.testkit.iso.IsoDocuments.account;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.gateway.iso.Pacs008;
import meridian.gateway.iso.SaltFile;
import meridian.gateway.iso.Seal;
import meridian.protocol.json.Json;
import meridian.testkit.ExpectedFailure;
import meridian.testkit.KnownBug;
import meridian.testkit.http.SmallLedger.Answer;
import meridian.transport.process.DurableFiles;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/// The record of payments, as a bank's systems see it with a token that can only read.
class RecordApiTest extends FollowUpsOverHttp {
    private static final String REJECTION = tag("StsRsnInf", tag("Rsn", tag("Cd", "AC04")));

    private final Map<String, String> cursors = new HashMap<>();

    @BeforeEach
    void beginAtTheEnd() throws Exception {
        for (String bank : List.of("B01", "B02", "B03")) {
            SmallLedger.await(
                    "the record is open",
                    () -> read(bank, "/v1/payments?limit=1").path("complete").asBoolean(false));
            cursors.put(bank, Json.text(read(bank, "/v1/outcomes?cursor=now"), "cursor"));
        }
    }

    @Test
    void bothBanksFindAPaymentItsRejectionAndItsReturnAndAreToldOfEach() throws Exception {
        UUID paid = randomUUID();
        UUID rejected = randomUUID();
        assertEquals("ACSC", offerAndJudge(payment(paid, 1, "12.34"), paid, verdict(paid, "ACCP", "")));
        assertEquals("sent ACSC debit pacs.008", summary(outcome("B01", paid)));
        JsonNode credit = outcome("B02", paid);
        assertEquals("received ACSC credit pacs.008", summary(credit));
        assertEquals(
                List.of("B01", "12.34", "B02-1", "B01-1"),
                fields(credit, "counterparty", "amount", "account", "counterparty_account"));
        assertEquals(Json.text(next("B02", "pacs.002", paid), "ref"), Json.text(credit, "ref"));
        assertTrue(Json.text(credit, "xml").contains(paid.toString()));

        var _ = offerAndJudge(payment(rejected, 1, "12.34"), rejected, verdict(rejected, "RJCT", REJECTION));
        assertEquals("sent RJCT AC04 release pacs.008", summary(outcome("B01", rejected)));
        assertEquals("received RJCT AC04 forget pacs.008", summary(outcome("B02", rejected)));

        assertEquals("ACSC", send("B02", pacs004("R", part("RETURN-1", paid, "2"))));
        assertEquals("sent ACSC debit pacs.004", summary(outcome("B02", "RETURN-1")));
        JsonNode returned = outcome("B01", "RETURN-1");
        assertEquals("received ACSC credit pacs.004", summary(returned));
        assertEquals(paid.toString(), Json.text(returned, "original_id"));
        assertEquals("RJCT AM09", send("B02", pacs004("R", part("RETURN-2", paid, "11"))));
        assertEquals("sent RJCT AM09 release pacs.004", summary(outcome("B02", "RETURN-2")));

        String today = LocalDate.ofInstant(Instant.parse(Json.text(credit, "time")), ZoneOffset.UTC)
                .toString();
        assertEquals(List.of("received ACSC credit pacs.004", "sent ACSC debit pacs.008"), found("B01", "id=" + paid));
        assertEquals(
                List.of("received ACSC credit pacs.008"),
                found("B02", "date=" + today + "&amount=12.34&counterparty=B01&status=ACSC&iban=B02-1"));
        assertEquals(List.of("sent RJCT AC04 release pacs.008"), found("B01", "amount=12.34&code=AC04&direction=sent"));
        assertEquals(
                List.of("received ACSC credit pacs.008"),
                found("B02", "id=" + credit.path("height") + "/" + credit.path("index")));
        assertEquals(List.of(), found("B02", "id=" + paid + "&date=2020-01-01"));
        assertEquals(List.of(), found("B03", "id=" + paid));
        JsonNode first = read("B01", "/v1/payments?amount=12.34&limit=1");
        assertEquals(
                List.of("sent ACSC debit pacs.008"),
                found("B01", "amount=12.34&page=" + Json.text(first, "next_page")));
    }

    @Test
    void whatIsPaidUnaskedOrBetweenBanksIsToldWithWhateverTextThereIs() throws Exception {
        UUID bare = randomUUID();
        transfer(bare, 2, "abcd");
        assertEquals("received ACSC credit_account", summary(outcome("B02", bare)));
        assertFalse(outcome("B03", bare).path("has_text").asBoolean());

        UUID unasked = pay(randomUUID(), "B03-2", "B02-2", "3");
        assertEquals("sent ACSC debit pacs.008", summary(outcome("B03", unasked)));
        assertEquals("received ACSC credit_account", summary(outcome("B02", unasked)));
        UUID tooMuch = pay(randomUUID(), "B03-2", "B02-2", "5000");
        assertEquals("sent RJCT AM04 release pacs.008", summary(outcome("B03", tooMuch)));

        UUID between = randomUUID();
        assertEquals("ACSC", send("B03", pacs009(between, "B03-2")));
        assertEquals("sent ACSC debit pacs.009", summary(outcome("B03", between)));
        assertEquals("received ACSC credit pacs.009", summary(outcome("B02", between)));
    }

    @Test
    void aPayerThatHoldsNoCallHearsOfAnOfferThatEndedWhileItsGatewayKnewNothingOfIt() throws Exception {
        UUID id = randomUUID();
        assertEquals(
                200,
                ledger.asBank("B01", "/v1/messages?timeout_ms=0", payment(id, 3, "1"))
                        .status());
        SmallLedger.await("it is offered", () -> !found("B01", "id=" + id).isEmpty());
        assertEquals(List.of("sent PDNG resend pacs.008"), found("B01", "status=PDNG&amount=1"));
        var _ = next("B02", "pacs.008", id);
        assertEquals(List.of("received PDNG wait pacs.008"), found("B02", "id=" + id));

        ledger.stop(GATEWAY);
        ledger.start(GATEWAY);
        cancel("B01", id);

        assertEquals("sent RJCT DS02 release pacs.008", summary(outcome("B01", id)));
        assertEquals("received RJCT DS02 forget pacs.008", summary(outcome("B02", id)));
    }

    @Test
    void whatIsPaidOtherwiseThanItWasAcceptedIsNoCredit() throws Exception {
        UUID id = randomUUID();
        String sent = pacs008("M", transaction(id, "B01-6", "B02-6", "6"))
                .replace(STAMP, Instant.now().toString())
                .replace(account("B02-6"), tag("IBAN", "DE89370400440532013000"));
        assertEquals(200, reload("iban,DE89370400440532013000,B02-6\n").status());
        var _ = ledger.asBank("B01", "/v1/messages?timeout_ms=0", sent);
        assertEquals("B02-6", Json.text(next("B02", "pacs.008", id), "account"));

        assertEquals(200, reload("iban,DE89370400440532013000,B02-7\n").status());
        var _ = post("B01", "/v1/pacs.008", sent);

        assertEquals(
                List.of("investigate", "paid_to_another_account", "B02-7"),
                fields(outcome("B02", id), "next", "reason", "account"));
        assertEquals("paid_to_another_account", Json.text(next("B02", "pacs.002", id), "reason"));
    }

    @Test
    void anOfferThatIsPaidUnderAShortSealEndsToo() throws Exception {
        UUID id = randomUUID();
        payUnderAShortSeal(id);

        assertEquals("received ACSC credit_account", summary(outcome("B02", id)));
        assertEquals("received RJCT AM05 investigate pacs.008", summary(outcome("B02", id)));
    }

    @Test
    void theAccountThatAVerdictNamesIsTheOneToBePaid() throws Exception {
        String other = tag("OrgnlTxRef", tag("CdtrAcct", tag("Id", account("B02-7"))));
        UUID id = randomUUID();
        assertEquals("ACSC", offerAndJudge(payment(id, 6, "1"), id, verdict(id, "ACCP", other)));
        assertEquals(List.of("credit", "B02-7"), fields(outcome("B02", id), "next", "account"));
    }

    @Test
    void aRejectionOfTheCommandSubmitIsTold() throws Exception {
        UUID id = randomUUID();
        var _ = post("B03", "/v1/pacs.008/transactions", """
                [{"id":"%s","date":"","created":"","content":"%s","from":"B03-2","to":"B02-2","amount":"5000.00",
                  "agent_member_id":"B03"}]
                """.formatted(id, "ab".repeat(32)));
        assertEquals("sent RJCT AM04 release", summary(outcome("B03", id)));
    }

    @Test
    void anOfferThatWasNeverShownHasNoRow() throws Exception {
        UUID id = pay(randomUUID(), "B03-4", "B02-4", "4");
        var _ = outcome("B02", id);
        var _ = ledger.asBank("B02", "/v1/inbox?timeout_ms=0", null);
        assertEquals("RJCT AM05", send("B01", payment(id, 4, "4")));

        assertEquals("sent RJCT AM05 investigate pacs.008", summary(outcome("B01", id)));
        assertEquals(List.of("received ACSC credit_account"), found("B02", "id=" + id));
    }

    @Test
    void theCursorAndTheTextsOutliveTheDiskAndNoBackupHasThemInClear() throws Exception {
        ledger.stop(GATEWAY);
        ledger.editGateway(settings -> settings.put("backup_interval_s", 1).put("record_days", 2));
        ledger.start(GATEWAY);
        UUID before = randomUUID();
        UUID rejected = randomUUID();
        assertEquals("ACSC", offerAndJudge(payment(before, 5, "1"), before, verdict(before, "ACCP", "")));
        var _ = offerAndJudge(payment(rejected, 5, "1"), rejected, verdict(rejected, "RJCT", REJECTION));
        SmallLedger.await(
                "it is rejected",
                () -> !found("B02", "status=RJCT&id=" + rejected).isEmpty());
        Path manifests = directory.resolveSibling(
                "gateway-backups/tables/" + ledger.genesis().hash() + "/1/manifests");
        for (int round = 0; round < 3; round++) {
            List<Path> known = filesIn(manifests);
            SmallLedger.await("a new backup", () -> !known.containsAll(filesIn(manifests)));
        }

        ledger.stop(GATEWAY);
        for (Path file : filesIn(directory.resolveSibling("gateway-backups")))
            assertFalse(
                    new String(Files.readAllBytes(file), StandardCharsets.ISO_8859_1).contains("rejected_by_payee"));
        DurableFiles.deleteTree(directory.resolveSibling(GATEWAY).resolve("B02"));
        ledger.start(GATEWAY);

        String cursor = cursors.get("B02");
        assertEquals("received RJCT AC04 forget pacs.008", summary(outcome("B02", rejected)));
        cursors.put("B02", cursor);
        assertEquals("received ACSC credit pacs.008", summary(outcome("B02", before)));
    }

    @Test
    @KnownBug("await_message")
    void aCreditWhoseTextWasOnlyOnALostDiskGetsItAgain() throws Exception {
        UUID id = randomUUID();
        assertEquals("ACSC", offerAndJudge(payment(id, 8, "8"), id, verdict(id, "ACCP", "")));
        wipeTheGateway();

        SmallLedger.await("its row", () -> {
            JsonNode answer = read("B02", "/v1/payments?id=" + id);
            return answer.path("complete").asBoolean(false)
                    && !answer.path("payments").isEmpty();
        });
        List<String> rows = found("B02", "id=" + id);

        ExpectedFailure.promise(() -> assertEquals(List.of("received ACSC credit pacs.008"), rows));
    }

    @Test
    void whatCannotBeReadIsRefusedAndNeverTakenForNoFilter() throws Exception {
        for (String query : List.of(
                "amount=1,00",
                "amount=1.001",
                "date=10.01.2027",
                "from=2027-01-10",
                "status=paid",
                "counterparty=B99",
                "id=",
                "id=NOTPROVIDED",
                "iban=%20",
                "account=7",
                "page=abc",
                "limit=0",
                "limit=501",
                "type=camt.053",
                "uetr=1"))
            assertEquals(
                    400,
                    ledger.asBank("B01/read", "/v1/payments?" + query, null).status(),
                    query);
        Answer foreign = ledger.asBank("B01/read", "/v1/outcomes?cursor=" + cursors.get("B02"), null);
        assertEquals(400, foreign.status());
        assertTrue(foreign.text().contains("invalid_cursor"));
    }

    /// B01 offers a payment, and then signs a transfer of its own with the head of that seal.
    private void payUnderAShortSeal(UUID id) throws Exception {
        String sent = payment(id, 6, "6");
        var _ = ledger.asBank("B01", "/v1/messages?timeout_ms=0", sent);
        var _ = next("B02", "pacs.008", id);
        var read = Pacs008.read(sent.getBytes(StandardCharsets.UTF_8), null, 1)
                .messages()
                .getFirst()
                .transactions()
                .getFirst();
        Seal seal =
                SaltFile.open("B01", directory.resolveSibling("B01.payment")).seal(read.content());
        var transfer = Json.object()
                .put("kind", "transfer")
                .put("id", id.toString())
                .put("from", "B01-6")
                .put("to", "B02-7")
                .put("amount", "6")
                .put("reference", "0c00" + seal.reference().hex().substring(4));
        assertEquals(
                "applied", post("B01", "/v1/operations", transfer.toString()).field("status"));
    }

    private static String payment(UUID id, int account, String amount) {
        return pacs008("M", transaction(id, "B01-" + account, "B02-" + account, amount))
                .replace(STAMP, Instant.now().toString());
    }

    private JsonNode read(String bank, String path) throws Exception {
        Answer answer = ledger.asBank(bank + "/read", path, null);
        assertTrue(answer.status() == 200 || answer.status() == 503, answer.text());
        return answer.json();
    }

    private List<String> found(String bank, String query) throws Exception {
        return read(bank, "/v1/payments?" + query)
                .path("payments")
                .valueStream()
                .map(RecordApiTest::summary)
                .toList();
    }

    /// Moves the bank's cursor past the next outcome that has this text, and that is not to come again.
    private JsonNode outcome(String bank, Object text) throws Exception {
        var found = new ArrayList<JsonNode>();
        SmallLedger.await("an outcome of " + text + " at " + bank, () -> {
            JsonNode page = read(bank, "/v1/outcomes?limit=1&cursor=" + cursors.get(bank));
            if (page.has("cursor")) cursors.put(bank, Json.text(page, "cursor"));
            for (JsonNode each : page.path("outcomes")) {
                if (each.toString().contains(text.toString())
                        && !Json.text(each, "next").equals("await_message")) found.add(each);
            }
            return !found.isEmpty();
        });
        return found.getFirst();
    }

    private static String summary(JsonNode row) {
        return Stream.of("direction", "status", "code", "next", "type")
                .filter(row::has)
                .map(name -> Json.text(row, name))
                .collect(Collectors.joining(" "));
    }

    private static List<Path> filesIn(Path folder) throws IOException {
        if (Files.notExists(folder)) return List.of();
        try (var files = Files.list(folder)) {
            var all = new ArrayList<Path>();
            for (Path file : files.toList()) all.addAll(Files.isDirectory(file) ? filesIn(file) : List.of(file));
            return all;
        }
    }
}
