package meridian.testkit.http;

import static java.util.UUID.randomUUID;
import static meridian.testkit.iso.IsoDocuments.member;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.select;
import static meridian.testkit.iso.IsoDocuments.statusesWithReasons;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.UUID;
import meridian.protocol.operation.SealNames;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Copies of a transaction, on a ledger that no earlier release has run. Each test has a payee of its own.
class ResendsApiTest extends MessagesOverHttp {
    @Test
    void aTxIdKeepsItsStatusInAnyMessageAndHoweverAFounderIsSpelled() throws Exception {
        String sent = withIds(1, "<TxId>TX-1</TxId>");
        String first = send(pacs008("first", sent));
        String again = send(pacs008("rebulked", withIds(2, "<TxId>TX-2</TxId>"), sent));
        assertEquals(List.of("ACSC", "ACSC"), statusesWithReasons(again));
        assertEquals(field(first, "ClrSysRef"), field(again, "ClrSysRef").subList(1, 2));

        assertAlreadyApplied(first, send(pacs008("named", sent.replace(member("B01"), member("bank:B01")))));
        String enriched = sent.replace(member("B01"), "<BICFI>ZZZZDEFF</BICFI>" + member("B01"));
        assertSimilar("PDNG possible_duplicate", first, send(pacs008("enriched", enriched)));
        assertSimilar(
                "PDNG possible_duplicate", first, send(pacs008("next day", sent).replace("01-05T09", "01-06T00")));
        assertEquals("1001.00", balance("B02-1"));
    }

    @Test
    void aCopyThatHasGainedAUetrIsNotPaidAgain() throws Exception {
        String first = send(pacs008("plain", withIds(20, "<TxId>TX-20</TxId>")));
        UUID uetr = randomUUID();
        String copy = send(pacs008("tracked", withIds(20, "<TxId>TX-20</TxId><UETR>" + uetr + "</UETR>")));

        assertSimilar("PDNG possible_duplicate", first, copy);
        assertEquals(List.of(uetr.toString()), field(copy, "OrgnlUETR"));
        assertEquals(List.of(uetr.toString().replace("-", "")), field(copy, "StsId"));
        assertEquals("1001.00", balance("B02-20"));
    }

    @Test
    void aCopyInABulkIsFoundByItsInstrIdWhateverItsNeighbourHas() throws Exception {
        String neighbour = withIds(71, "<InstrId>2</InstrId><UETR>" + randomUUID() + "</UETR>");
        String original = withIds(71, "<InstrId>1</InstrId><UETR>" + randomUUID() + "</UETR>");
        assertStatuses(pacs008("bulk-71", original, neighbour), "ACSC", "ACSC");
        assertStatuses(
                pacs008("bulk-71", withIds(71, "<InstrId>1</InstrId>"), neighbour), "PDNG possible_duplicate", "ACSC");
    }

    @Test
    void aTransactionWithTheLongestSealIsPaid() throws Exception {
        String agent = "<BICFI>ZZZZDEFF</BICFI>" + member("B01") + "<Othr><Id>4711</Id></Othr>";
        String sent = withIds(76, "<InstrId>I</InstrId><TxId>TX-76</TxId>").replace(member("B01"), agent);
        String report = send("<Env><AppHdr><PssblDplct>true</PssblDplct></AppHdr>" + pacs008("most", sent) + "</Env>");

        assertEquals(List.of("ACSC"), statusesWithReasons(report));
        String id = field(report, "StsId").getFirst().replaceFirst("(.{8})(.{4})(.{4})(.{4})", "$1-$2-$3-$4-");
        String seal =
                ledger.asBank("B01", "/v1/transfers/" + id + "/receipt", null).field("reference");
        assertEquals(2 * SealNames.LONGEST_SEAL_BYTES, seal.length());
    }

    @Test
    void aCrowdThatSpansTwoRequestsKeepsItsPlaceInTheSecond() throws Exception {
        String json = """
                {"identifiers": "bulk-77\\n%s\\n%s\\n", "crowd": %d, "date": "2027-01-05", "created": "2027-01-05T09:00:00Z",
                "agent_bic": "", "agent_member_id": "B01", "content": "%s", "from": "B01-77", "to": "B02-%d", "amount": "400"}
                """;
        String path = "/v1/pacs.008/transactions";
        var _ = post("B01", path, "[" + json.formatted("I", "E", 5, "1".repeat(64), 77) + "]");
        String member = json.formatted("", "E", 5, "2".repeat(64), 77);
        String later = json.formatted("", "F", 0, "3".repeat(64), 78);
        String answer = post("B01", path, "[" + member + "," + later + "]").text();
        List<String> balances = List.of(balance("B02-77"), balance("B02-78"));
        assertEquals(List.of("1800.00", "1000.00"), balances, answer);
    }

    /// As `submit` of 4.0.0 sends them.
    @Test
    void likeNeighboursBothPayThoughTheCallerDoesNotSayThatTheyAre() throws Exception {
        String json = """
                {"identifiers": "bulk-74\\n%s\\nE\\n", "date": "2027-01-05", "created": "2027-01-05T09:00:00Z",
                "agent_bic": "", "agent_member_id": "B01", "content": "%s", "from": "B01-%d", "to": "B02-74", "amount": "1"}
                """;
        String both =
                "[" + json.formatted("I", "1".repeat(64), 74) + "," + json.formatted("", "2".repeat(64), 75) + "]";
        String answer = post("B01", "/v1/pacs.008/transactions", both).text();
        assertEquals("1002.00", balance("B02-74"), answer);
    }

    @Test
    void whatWasPaidUnderALooseDayIsFoundFromTheExactOne() throws Exception {
        String sent = withIds(72, "<TxId>TX-72</TxId>");
        String duplicate = pacs008("second", dated(sent, "2026-01-09"));
        assertStatuses("<Env><AppHdr><PssblDplct>true</PssblDplct></AppHdr>" + duplicate + "</Env>", "ACSC");
        assertStatuses(pacs008("first", dated(sent, "2026-01-05")), "PDNG possible_duplicate");
        assertStatuses(pacs008("next", dated(sent, "2026-01-10")), "ACSC");

        String undated = withIds(73, "<TxId>TX-73</TxId>");
        assertStatuses(pacs008("late", undated).replace("2027-01-05T", "2026-01-05T"), "ACSC");
        assertStatuses(pacs008("late", dated(undated, "2026-01-06")), "PDNG possible_duplicate");
        assertStatuses(pacs008("later", dated(undated, "2026-01-07")), "ACSC");
    }

    @Test
    void theSameTxIdOnAnotherDateOrOfAnotherAgentIsAnotherPayment() throws Exception {
        String sent = withIds(3, "<TxId>1</TxId>");
        for (String date : List.of("2026-01-05", "2026-01-06")) {
            for (String bic : List.of("XXXXDEFF", "YYYYDEFF")) {
                String agent = "<BICFI>" + bic + "</BICFI>" + member("bank:B01");
                assertStatuses(pacs008("M", dated(sent, date).replace(member("B01"), agent)), "ACSC");
            }
        }
        assertEquals("1004.00", balance("B02-3"));
    }

    @ParameterizedTest
    @CsvSource({"4, <PssblDplct>true</PssblDplct>, ''", "5, <CpyDplct>DUPL</CpyDplct>, <TxId>NOTPROVIDED</TxId>"})
    void aFlaggedDuplicateWithNoNameOfItsOwnIsOnlyLookedUp(int payee, String flag, String txId) throws Exception {
        String sent = withIds(payee, "<EndToEndId>E" + payee + "</EndToEndId>" + txId);
        String flagged = "<Envelope><AppHdr>" + flag + "</AppHdr>%s</Envelope>";
        assertStatuses(pacs008("first", sent), "ACSC");

        assertStatuses(flagged.formatted(pacs008("second", sent)), "PDNG possible_duplicate");
        assertStatuses(flagged.formatted(pacs008("first", sent)), "ACSC");
        assertEquals("1001.00", balance("B02-" + payee));
    }

    @ParameterizedTest
    @ValueSource(strings = {"EndToEndId", "TxId"})
    void twinsAreAllRejectedAndSoIsEitherAlone(String element) throws Exception {
        String ids = "<%s>%%s</%1$s>".formatted(element);
        String one = withIds(6, ids.formatted("A 1"));
        String other = withIds(7, ids.formatted("A  1"));
        for (int resend = 0; resend < 2; resend++) {
            String report = send(pacs008("twins", one, withIds(8, ids.formatted("B")), other));
            assertEquals(List.of("RJCT AM05", "ACSC", "RJCT AM05"), statusesWithReasons(report));
            assertEquals(
                    List.of("identifiers_not_unique", "", "identifiers_not_unique"),
                    field(report, "StsRsnInf/AddtlInf"));
        }
        assertStatuses(pacs008("twins", one), "RJCT AM05");
        assertStatuses(pacs008("twins", other), "RJCT AM05");
        assertEquals(List.of("1000.00", "1000.00"), List.of(balance("B02-6"), balance("B02-7")));
    }

    @Test
    void everySpacingHasOneIdWhoseCancelTellsTheTruth() throws Exception {
        String paid = send(pacs008("spaced", withIds(9, "<EndToEndId>INV  12</EndToEndId>")));
        String copy = send(pacs008("spaced", withIds(9, "<EndToEndId>INV\u00a012 </EndToEndId>")));
        assertEquals(List.of("ACSC"), statusesWithReasons(copy));
        assertEquals(field(paid, "StsId"), field(copy, "StsId"));

        String id = field(copy, "StsId").getFirst().replaceFirst("(.{8})(.{4})(.{4})(.{4})", "$1-$2-$3-$4-");
        assertEquals(
                "applied", post("B01", "/v1/transfers/" + id + "/cancel", "").field("status"));
        assertEquals("1001.00", balance("B02-9"));
    }

    @Test
    void otherContentUnderAnIdThatHasPaidIsToldWhere() throws Exception {
        UUID id = randomUUID();
        String sent = transaction(id, "B01-10", "B02-10", "1");
        String first = send(pacs008("M", dated(sent, "2026-01-05")));
        assertAlreadyApplied(first, send(pacs008("M", dated(sent, "2026-01-06"))));

        var outcome = post("B01", "/v1/pacs.008/transactions", translated(id, "B01", ",\"agent_member_id\":\"B01\""));
        assertEquals("invalid", outcome.json().path(0).path("status").asString());
        assertEquals(
                field(first, "ClrSysRef").getFirst(),
                outcome.json().path(0).path("applied_at").asString());
    }

    @Test
    void whatAHoldMayPayIsNotRejected() throws Exception {
        UUID id = randomUUID();
        String hold = """
                {"kind":"hold","id":"%s","from":"B01-11","to":"B02-11","amount":"1.00","expires_ms":%d}
                """.formatted(id, System.currentTimeMillis() + 600_000);
        assertEquals("applied", post("B01", "/v1/operations", hold).field("status"));

        assertStatuses(
                pacs008("M", transaction(id, "B01-11", "B02-11", "1")),
                "PDNG content_not_compared, but this id has already applied");
        assertStatuses(pacs008("M", transaction(id, "B01-11", "B02-11", "2")), "RJCT AM05");
    }

    @Test
    void aCallerThatTranslatesCannotHaveASecondBankPay() throws Exception {
        UUID id = randomUUID();
        String path = "/v1/pacs.008/transactions";
        String agent = ",\"agent_member_id\":\"B01\"";
        assertEquals(
                "missing_field", post("B03", path, translated(id, "B03", "")).field("error"));
        String ofThirdRelease = translated(id, "B01", agent).replace("\"date\":\"\",\"created\":\"\",", "");
        assertTrue(post("B01", path, ofThirdRelease).field("message").contains("different releases"));
        assertTrue(post("B01", path, translated(id, "B01", agent)).text().contains("\"applied\""));
        assertTrue(post("B03", path, translated(id, "B03", agent)).text().contains("\"other_payer\""));
        assertEquals("1001.00", balance("B02-12"));
    }

    @Test
    void theInstructingAgentPaysAndOneThatIsUnknownIsNotPassedOver() throws Exception {
        String instructing = "<InstgAgt><FinInstnId>%s</FinInstnId></InstgAgt><Dbtr/>";
        String sent = transaction(randomUUID(), "B01-13", "B02-13", "1");
        String elsewhere = sent.replace("<Dbtr/>", instructing.formatted(member("B03")));
        assertEquals(403, post("B01", "/v1/pacs.008", pacs008("M", elsewhere)).status());
        assertStatuses(
                pacs008("M", sent.replace("<Dbtr/>", instructing.formatted(member("HUB")))),
                "PDNG agent_not_registered");

        String forAnother = sent.replace(member("B01"), "<BICFI>ZZZZDEFF</BICFI>");
        assertStatuses(pacs008("M", forAnother.replace("<Dbtr/>", instructing.formatted(member("B01")))), "ACSC");
    }

    private static void assertAlreadyApplied(String first, String report) throws Exception {
        assertEquals(List.of("PDNG possible_duplicate"), statusesWithReasons(report));
        assertEquals(field(first, "StsId"), field(report, "StsId"));
        String place = field(first, "ClrSysRef").getFirst();
        assertTrue(report.contains("this id has already applied at " + place + ";"), report);
    }

    /// It may be another payment, so the report must not say that its id has applied.
    private static void assertSimilar(String status, String first, String report) throws Exception {
        assertEquals(List.of(status), statusesWithReasons(report));
        assertNotEquals(field(first, "StsId"), field(report, "StsId"));
        String place = field(first, "ClrSysRef").getFirst();
        assertTrue(report.contains("one like it has paid this amount at " + place + ", under another id"), report);
        assertFalse(report.contains("already applied"), report);
    }

    private static String translated(UUID id, String bank, String agent) {
        return """
                [{"id":"%s","date":"","created":"","content":"%s","from":"%s-12","to":"B02-12","amount":"1.00"%s}]
                """.formatted(id, "ab".repeat(32), bank, agent);
    }

    private static String withIds(int payee, String ids) {
        return transaction(randomUUID(), "B01-1", "B02-" + payee, "1")
                .replaceFirst("<PmtId>.*</PmtId>", "<PmtId>" + ids + "</PmtId>");
    }

    private static String dated(String transaction, String date) {
        return transaction.replace("<ChrgBr>", "<IntrBkSttlmDt>" + date + "</IntrBkSttlmDt><ChrgBr>");
    }

    private static List<String> field(String report, String path) throws Exception {
        return select(report, "pacs.002.001.10", "//TxInfAndSts", path);
    }

    private void assertStatuses(String document, String... expected) throws Exception {
        assertEquals(List.of(expected), statusesWithReasons(send(document)));
    }

    private String send(String document) throws Exception {
        return post("B01", "/v1/pacs.008", document).text();
    }
}
