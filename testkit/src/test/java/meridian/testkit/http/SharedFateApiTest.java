package meridian.testkit.http;

import static java.util.UUID.randomUUID;
import static meridian.testkit.http.SmallLedger.GATEWAY;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/// `RJCT` is true of a payment, and not only of one of its ids. All of these go from B03 to B02.
class SharedFateApiTest extends FollowUpsOverHttp {
    private static final String HELD = "PDNG possible_duplicate";

    @Test
    void aCopyThatItsPayeeRejectsWaitsForItsOriginalWhichPays() throws Exception {
        UUID id = randomUUID();
        String copy = payment(id, 1, "8");
        JsonNode original = offer(withoutUetr(copy), "T1");
        JsonNode second = offer(copy, id);
        var _ = send("B02", withRefOf(second, verdict(id, "RJCT", "")));
        assertEquals(HELD, send("B03", copy));

        accept(original);
        assertEquals("ACSC", send("B03", withoutUetr(copy)));
        assertTrue(report("B03", copy).contains("one like it has paid this amount at "));
        assertEquals("1008.00", balance("B02-1"));
    }

    @Test
    void soDoesOneThatComesTooLate() throws Exception {
        String copy = payment(randomUUID(), 2, "8");
        JsonNode original = offer(withoutUetr(copy), "T2");
        assertEquals(HELD, send("B03", stampedAgo(copy, 90)));

        accept(original);
        assertEquals("ACSC", send("B03", withoutUetr(copy)));
    }

    @Test
    void aCopyThatWasAcceptedTooIsNeverCalledRejected() throws Exception {
        UUID id = randomUUID();
        String copy = payment(id, 3, "8");
        JsonNode second = offer(copy, id);
        assertEquals("ACSC", sendUnasked("B03", withoutUetr(copy)));
        accept(second);

        assertEquals(List.of("RJCT", "AM05", "paid_under_another_id"), outcomeOf(second));
        assertEquals(List.of(HELD, HELD), List.of(send("B03", copy), send("B03", pacs028(id))));
        assertEquals(List.of("PDNG", "investigate"), rowOf(id));
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5, 6, 7, 8})
    void noLateCopyOfARejectedPaymentPaysButANewTryDoes(int way) throws Exception {
        UUID id = randomUUID();
        String sent = payment(id, way, "8");
        switch (way) {
            case 4 -> {
                change("freeze", "B03-4");
                assertEquals("RJCT AC06", sendUnasked("B03", sent));
                change("unfreeze", "B03-4");
            }
            case 5 -> {
                var _ = send("B02", withRefOf(offer(sent, id), verdict(id, "RJCT", "")));
                assertEquals("RJCT MS03", send("B03", sent));
            }
            case 6 -> assertEquals("RJCT TM01", send("B03", stampedAgo(sent, 90)));
            case 7 -> {
                cancel("B03", id);
                assertEquals("PDNG copy_may_pay", send("B03", pacs028(id)));
                assertEquals("RJCT DS02", send("B03", sent));
                assertEquals("RJCT DS02", send("B03", pacs028(id)));
            }
            default -> {
                assertEquals(
                        "ACSC", sendUnasked("B03", sent.replace(">8<", ">1<").replace("B02-8", "B02-98")));
                assertEquals("RJCT AM05", sendUnasked("B03", sent));
            }
        }
        if (way % 2 == 0) wipeTheGateway();

        assertEquals(HELD, sendUnasked("B03", withoutUetr(sent)));
        assertTrue(report("B03", withoutUetr(sent)).contains("one like it was rejected at "));
        assertEquals(HELD, sendUnasked("B03", withoutUetr(sent).replaceFirst("<TxId>.*</TxId>", "")));
        assertEquals("1000.00", balance("B02-" + way));

        assertEquals("ACSC", sendUnasked("B03", payment(randomUUID(), way, "8")));
        assertTrue(report("B03", withoutUetr(sent)).contains("one like it has paid this amount at "));
        assertEquals("1008.00", balance("B02-" + way));
    }

    @Test
    void aCancelOfACopyDoesNotRejectWhatHasPaid() throws Exception {
        UUID id = randomUUID();
        String copy = payment(id, 9, "8");
        assertEquals("ACSC", sendUnasked("B03", withoutUetr(copy)));
        cancel("B03", id);

        assertEquals(List.of(HELD, "PDNG copy_may_pay"), List.of(send("B03", copy), send("B03", pacs028(id))));
    }

    @Test
    void anAbandonedOfferWhoseCopyHasPaidEndsAsADuplicate() throws Exception {
        UUID id = randomUUID();
        String copy = stampedAgo(payment(id, 10, "8"), 45);
        JsonNode lost = offer(copy, id);
        restartTheGateway(id);
        assertEquals("ACSC", sendUnasked("B03", withoutUetr(copy)));

        assertEquals(List.of("RJCT", "AM05", "paid_under_another_id"), outcomeOf(lost));
        assertEquals(List.of("PDNG", "investigate"), rowOf(id));
        assertEquals(List.of(HELD, HELD), List.of(send("B03", copy), send("B03", pacs028(id))));
    }

    @Test
    void anyOtherTakesItsNamesWithNoResend() throws Exception {
        UUID id = randomUUID();
        String sent = stampedAgo(payment(id, 11, "8"), 45);
        JsonNode lost = offer(sent, id);
        restartTheGateway(id);

        assertEquals(List.of("RJCT", "TM01", "not_paid_in_time"), outcomeOf(lost));
        assertEquals(List.of("RJCT", "release"), rowOf(id));
        assertEquals("RJCT TM01", send("B03", pacs028(id)));
        assertEquals(HELD, sendUnasked("B03", withoutUetr(sent)));
    }

    @Test
    void soDoesAnOfferThatItsBankCancels() throws Exception {
        UUID id = randomUUID();
        String sent = payment(id, 12, "8");
        var _ = offer(sent, id);
        cancel("B03", id);

        assertEquals(List.of("RJCT", "release"), rowOf(id));
        assertEquals(HELD, sendUnasked("B03", withoutUetr(sent)));
    }

    @Test
    void aFlaggedCopyOfALaterDayIsNotReleasedOnceItsOriginalHasPaid() throws Exception {
        UUID id = randomUUID();
        String sent = payment(id, 29, "8");
        var _ = offer("<Env><AppHdr><PssblDplct>true</PssblDplct></AppHdr>" + dated(sent, 0) + "</Env>", id);
        restartTheGateway(id);
        assertEquals("ACSC", sendUnasked("B03", withoutUetr(dated(sent, 3))));
        cancel("B03", id);

        assertEquals(List.of("PDNG", "investigate"), rowOf(id));
        assertEquals(HELD, send("B03", pacs028(id)));
    }

    @Test
    void aLostOfferIsNoCopyOfItsNeighbourWhichHasPaid() throws Exception {
        UUID id = randomUUID();
        String byUetr = dated(transaction(id, "B03-28", "B02-28", "8"), 0);
        String byTxId = byUetr.replaceFirst("<UETR>.*</UETR>", tag("TxId", "T28"));
        String both = stampedAgo(pacs008("M28", byUetr, byTxId), 0);
        accept(offer(both, "T28"));
        SmallLedger.await("its credit", () -> balance("B02-28").equals("1008.00"));
        restartTheGateway(id);
        cancel("B03", id);

        assertEquals(List.of("RJCT", "release"), rowOf(id));
    }

    @Test
    void otherContentWithThePaidAmountIsNotRejected() throws Exception {
        UUID id = randomUUID();
        String sent = payment(id, 13, "8");
        assertEquals("ACSC", sendUnasked("B03", sent));
        String corrected = sent.replace("B02-13", "B02-14");

        assertEquals(HELD, sendUnasked("B03", corrected));
        assertTrue(report("B03", corrected).contains("this id has already applied at "));
    }

    @Test
    void norIsWhatAPlainTransferWithAReferenceHasPaid() throws Exception {
        UUID id = randomUUID();
        transfer(id, 15, "4711abcd");

        assertTrue(sendUnasked("B03", payment(id, 15, "1")).startsWith("PDNG content_not_compared"));
    }

    @Test
    void aRequestThatQuotesAnotherCreditorGetsNoFinalStatus() throws Exception {
        UUID id = pay(randomUUID(), "B03-16", "B02-16", "8");
        List<String> creditors = List.of(
                creditor("B02", "B02-16"),
                creditor("B02", "B02-17"),
                creditor("B01", "B01-16"),
                agent("CdtrAgt", "B01"));

        assertEquals(
                "ACSC" + ", PDNG conflicting_identifiers".repeat(3),
                send(
                        "B03",
                        pacs028(creditors.stream()
                                .map(each -> quote(id) + tag("OrgnlTxRef", each))
                                .toArray())));
    }

    private static String creditor(String bank, String account) {
        return agent("CdtrAgt", bank) + tag("CdtrAcct", tag("Id", tag("Othr", tag("Id", account))));
    }

    private static String payment(UUID id, int number, String amount) {
        return withBothNames(id, "T" + number, number, amount).replace(">M<", ">M" + number + "<");
    }

    private static String dated(String sent, int daysAgo) {
        LocalDate date = LocalDate.now(ZoneOffset.UTC).minusDays(daysAgo);
        return sent.replaceFirst("<IntrBkSttlmDt>[^<]*</IntrBkSttlmDt>", "")
                .replace("</IntrBkSttlmAmt>", "</IntrBkSttlmAmt>" + tag("IntrBkSttlmDt", date));
    }

    private static String stampedAgo(String sent, int seconds) {
        return sent.replaceFirst(
                "<CreDtTm>.*</CreDtTm>", tag("CreDtTm", Instant.now().minusSeconds(seconds)));
    }

    private JsonNode offer(String sent, Object mark) throws Exception {
        ledger.awaitServing(GATEWAY);
        var _ = ledger.asBank("B03", "/v1/messages?timeout_ms=1", sent);
        return next("B02", "pacs.008", mark instanceof UUID ? mark : ">" + mark + "<");
    }

    private void accept(JsonNode offer) throws Exception {
        var _ = send("B02", withRefOf(offer, tag("FIToFIPmtStsRpt", tag("TxInfAndSts", tag("TxSts", "ACCP")))));
    }

    /// Once the record has the text of this offer.
    private void restartTheGateway(UUID offered) throws Exception {
        SmallLedger.await("its row", () -> !rowsOf(offered).isEmpty());
        ledger.stop(GATEWAY);
        ledger.start(GATEWAY);
    }

    private List<String> outcomeOf(JsonNode offer) throws Exception {
        String path = "/v1/inbox/" + fields(offer, "ticket").getFirst();
        SmallLedger.await("its outcome", () -> ledger.asBank("B02", path, null).status() == 200);
        return fields(ledger.asBank("B02", path, null).json(), "status", "code", "reason");
    }

    /// Its status and next step, once it has ended.
    private List<String> rowOf(UUID id) throws Exception {
        var ended = new ArrayList<List<String>>();
        SmallLedger.await("the end of its row", () -> {
            for (JsonNode row : rowsOf(id)) ended.add(fields(row, "status", "next"));
            ended.removeIf(each -> each.contains("resend"));
            return !ended.isEmpty();
        });
        return ended.getFirst();
    }

    private JsonNode rowsOf(UUID id) throws Exception {
        return ledger.asBank("B03", "/v1/payments?direction=sent&id=" + id, null)
                .json()
                .path("payments");
    }
}
