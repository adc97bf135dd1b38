package meridian.testkit.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.UUID.randomUUID;
import static meridian.testkit.http.SmallLedger.GATEWAY;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import meridian.gateway.access.TokenFile;
import meridian.gateway.sdk.Messages;
import meridian.gateway.sdk.WaitingPayments;
import meridian.protocol.json.Json;
import meridian.transport.process.SecretFiles;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/// The queue of a bank that has one gateway, in a sandbox. Each test has a pair of banks of its own.
class QueueApiTest extends FollowUpsOverHttp {
    private static final String KEPT = "PDNG queued";

    @Override
    int rules() {
        return 5;
    }

    private static String fresh(String... transactions) {
        return pacs008("M-" + randomUUID().toString().substring(24), transactions)
                .replace(STAMP, Instant.now().toString());
    }

    private static String notUrgent(String... transactions) {
        return fresh(transactions)
                .replace("</SttlmInf>", "</SttlmInf>" + tag("PmtTpInf", tag("SvcLvl", tag("Cd", "NURG"))));
    }

    private static String datedIn(int days, String transaction) {
        LocalDate date = LocalDate.now(ZoneOffset.UTC).plusDays(days);
        return transaction.replace("<ChrgBr>", tag("IntrBkSttlmDt", date) + "<ChrgBr>");
    }

    private JsonNode queue(String bank, String query) throws Exception {
        ledger.awaitServing(GATEWAY);
        return ledger.asBank(bank, "/v1/queue?" + query, null).json();
    }

    private void awaitRecord(String bank, String path, String text) throws Exception {
        SmallLedger.await(
                text + " in " + path,
                () -> ledger.asBank(bank, path, null).text().contains(text));
    }

    private WaitingPayments sdkOf(String bank) {
        return new Messages((path, body) -> {
                    try {
                        return ledger.asBank(bank, path, body == null ? null : new String(body, UTF_8))
                                .text()
                                .getBytes(UTF_8);
                    } catch (Exception e) {
                        throw new AssertionError(e);
                    }
                })
                .queue();
    }

    @Test
    void aFileOutlastsARestartAndIsPaidWholeThoughItsTransactionsLookAlike() throws Exception {
        UUID first = randomUUID();
        String file = notUrgent(
                transaction(first, "B01-1", "B02-1", "1.00"),
                withoutUetr(transaction(randomUUID(), "B01-1", "B02-2", "1.00")),
                transaction(randomUUID(), "B01-1", "B02-3", "1.00").replace("EUR", "USD"));
        assertEquals(KEPT + ", " + KEPT + ", RJCT AM03", send("B01", file));
        ledger.stop(GATEWAY);
        ledger.start(GATEWAY);

        SmallLedger.await("both are paid", () -> {
            ledger.awaitServing(GATEWAY);
            for (JsonNode each : ledger.asBank("B02", "/v1/inbox", null).json().path("messages")) {
                if (each.has("ticket")) {
                    var _ = post(
                            "B02",
                            "/v1/messages",
                            withRefOf(each, verdict(first, "ACCP", "").replace(quote(first), "")));
                }
            }
            return queue("B01", "to=B02").path("payments").isEmpty();
        });

        assertEquals("ACSC, ACSC, RJCT AM03", send("B01", file));
        awaitRecord("B01", "/v1/payments?id=" + first, "\"debit\"");
        assertEquals(
                1,
                ledger.asBank("B01", "/v1/payments?id=" + first, null)
                        .json()
                        .path("payments")
                        .size());
    }

    @Test
    void datedPaymentsAreListedInTheirOrderAndCanBeCancelled() throws Exception {
        List<UUID> ids = List.of(randomUUID(), randomUUID(), randomUUID());
        String file = fresh(
                datedIn(3, transaction(ids.get(2), "B03-1", "B01-1", "3.00")),
                datedIn(2, transaction(ids.get(0), "B03-1", "B01-1", "1.00")),
                datedIn(2, transaction(ids.get(1), "B03-1", "B01-1", "2.00")),
                datedIn(400, transaction(randomUUID(), "B03-1", "B01-1", "4.00")));
        assertEquals(String.join(", ", KEPT, KEPT, KEPT, "PDNG not_yet_due"), send("B03", file));

        var listed = new ArrayList<UUID>();
        for (JsonNode page = queue("B03", "limit=2"); ; page = queue("B03", "after=" + Json.text(page, "next"))) {
            page.path("payments").forEach(each -> listed.add(UUID.fromString(Json.text(each, "id"))));
            if (!page.has("next")) break;
        }
        assertEquals(ids, listed);
        assertEquals(
                List.of("pacs.008", "B01", "B03-1", "2.00", "not_yet_due", "R&D <1>"),
                fields(
                        queue("B03", "id=" + ids.get(1)).at("/payments/0"),
                        "type",
                        "to",
                        "account",
                        "amount",
                        "reason",
                        "end_to_end_id"));
        assertTrue(queue("B03", "to=B02").path("payments").isEmpty());

        awaitRecord("B03", "/v1/payments?status=queued&id=" + ids.getFirst(), "\"wait\"");
        assertTrue(sdkOf("B03").cancel(ids.getFirst()));
        awaitRecord("B03", "/v1/outcomes", "DS02");
        assertEquals(
                ids.subList(1, 3),
                sdkOf("B03").list().payments().stream()
                        .map(WaitingPayments.Waiting::id)
                        .toList());
        SmallLedger.await(
                "the metric follows",
                () -> ledger.asBank("B03", "/metrics", null)
                        .text()
                        .contains("meridian_gateway_queue_depth{bank=\"B03\"} 2.0"));
        assertFalse(sdkOf("B03").cancel(pay(randomUUID(), "B03-2", "B01-2", "1.00")));
    }

    @Test
    void allTextsThatOneCancelEndsAreReleasedUnderOneRef() throws Exception {
        UUID id = randomUUID();
        String sent = notUrgent(transaction(id, "B01-8", "B03-8", "8.00"));
        assertEquals(KEPT, send("B01", sent));
        assertEquals(KEPT, send("B01", sent.replace("</CdtrAcct>", "</CdtrAcct><RmtInf/>")));
        assertTrue(sdkOf("B01").cancel(id));
        assertEquals("RJCT DS02", send("B01", sent.replace(">8.00<", ">9.00<")));

        List<JsonNode> told = outcomesOf("B01", id, 3);
        String ref = Json.text(told.getFirst(), "ref");
        for (JsonNode each : told) assertEquals(List.of("release", ref), fields(each, "next", "ref"));
        assertEquals(
                3,
                ledger.asBank("B01", "/v1/payments?id=" + ref, null)
                        .json()
                        .path("payments")
                        .size());
    }

    @Test
    void onlyTheTextThatTheLedgerHasSealedIsReleased() throws Exception {
        UUID declined = randomUUID();
        String sent = fresh(transaction(declined, "B01-9", "B03-9", "5000.00"));
        assertEquals("RJCT AM04", sendUnasked("B01", sent));
        assertEquals("RJCT AM04", send("B01", sent.replace("</CdtrAcct>", "</CdtrAcct><RmtInf/>")));
        UUID shared = randomUUID();
        var _ = send(
                "B01",
                fresh(transaction(shared, "B01-9", "B03-9", "1.00"), transaction(shared, "B01-8", "B03-8", "2")));

        for (UUID id : List.of(declined, shared)) {
            assertEquals(
                    List.of("investigate", "release"),
                    outcomesOf("B01", id, 2).stream()
                            .map(each -> Json.text(each, "next"))
                            .sorted()
                            .toList());
        }
    }

    /// Waits until the cursor has so many.
    private List<JsonNode> outcomesOf(String bank, UUID id, int count) throws Exception {
        var told = new ArrayList<JsonNode>();
        SmallLedger.await(count + " outcomes", () -> {
            told.clear();
            for (JsonNode each :
                    ledger.asBank(bank, "/v1/outcomes", null).json().path("outcomes")) {
                if (Json.text(each, "id").equals(id.toString())) told.add(each);
            }
            return told.size() >= count;
        });
        return told;
    }

    @Test
    void aRequestForAStatusFindsWhatTheBankHasQueued() throws Exception {
        UUID id = randomUUID();
        String sent = fresh(datedIn(2, transaction(id, "B01-7", "B03-7", "7.00")));
        assertEquals(KEPT, send("B01", sent));

        String otherAmount = quote(id) + tag("OrgnlTxRef", "<IntrBkSttlmAmt Ccy='EUR'>8</IntrBkSttlmAmt>");
        assertEquals(KEPT, send("B01", pacs028(id)));
        assertEquals("PDNG other_amount", send("B01", pacs028(otherAmount)));
        assertEquals("PDNG not_settled", send("B01", pacs028(quote(id) + agent("InstdAgt", "B02"))));
        assertEquals("PDNG not_settled", send("B03", pacs028(id)));
        assertTrue(sdkOf("B01").cancel(id));
        assertEquals("RJCT DS02", send("B01", pacs028(id)));
        assertEquals("RJCT DS02", send("B01", sent));
    }

    @Test
    void aCopyThatWaitsUntilItsDeadlineIsNotToBeRefunded() throws Exception {
        String original = withTxId(transaction(randomUUID(), "B03-7", "B02-7", "7.00"), "COPIED");
        assertEquals("ACSC", sendUnasked("B03", fresh(original)));
        String deadline = tag("AddtlDtTm", tag("XpryDtTm", Instant.now().plusSeconds(8)));
        assertEquals(KEPT, send("B03", notUrgent(withoutUetr(original).replace("<ChrgBr>", deadline + "<ChrgBr>"))));

        String search = "/v1/payments?id=COPIED&status=PDNG";
        awaitRecord("B03", search, "investigate");
        assertEquals(
                List.of("PDNG", "possible_duplicate", "investigate"),
                fields(ledger.asBank("B03", search, null).json().at("/payments/0"), "status", "reason", "next"));
    }

    @Test
    void norIsOneThatItsBankCancels() throws Exception {
        UUID id = randomUUID();
        String copy = withTxId(transaction(id, "B03-8", "B02-8", "7.00"), "CALLED-OFF");
        assertEquals("ACSC", sendUnasked("B03", fresh(withoutUetr(copy))));
        assertEquals(KEPT, send("B03", notUrgent(copy)));
        assertTrue(sdkOf("B03").cancel(id));

        assertEquals("PDNG possible_duplicate", send("B03", pacs028(id)));
        awaitRecord("B03", "/v1/payments?id=" + id, "investigate");
    }

    @Test
    void aLimitedTokenCannotQueueWhatItCouldNotPay() throws Exception {
        Path token = directory.resolveSibling("B02.token");
        SecretFiles.replace(token, (TokenFile.secretIn(token) + "\nmax_amount 5.00").getBytes(UTF_8));
        var _ = post("B02/operate", "/v1/keys/reload", "");

        String file = fresh(
                datedIn(2, transaction(randomUUID(), "B02-5", "B03-5", "5.00")),
                datedIn(2, transaction(randomUUID(), "B02-5", "B03-5", "5.01")));

        assertEquals(KEPT + ", PDNG above_max_amount", send("B02", file));
        assertEquals(1, Json.integer(queue("B02", "to=B03"), "depth"));
    }

    @Test
    void whatMakesNoSenseIsRefusedByName() throws Exception {
        assertEquals("unknown_bank", Json.text(queue("B01", "to=B99"), "error"));
        assertEquals("bad_parameter", Json.text(queue("B01", "after=zz"), "error"));
        assertEquals("bad_parameter", Json.text(queue("B01", "limit=0"), "error"));
        assertEquals("not_held", post("B01", "/v1/queue/release", "").field("error"));
    }
}
