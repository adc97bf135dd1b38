package meridian.testkit.http;

import static java.util.UUID.randomUUID;
import static meridian.testkit.http.SmallLedger.GATEWAY;
import static meridian.testkit.iso.IsoDocuments.account;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.statusesWithReasons;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import meridian.protocol.json.Json;
import meridian.testkit.http.SmallLedger.Answer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/// Only a clear yes for this very payment is consent, and every status of a pacs.002 gets an answer.
class VerdictsApiTest extends FollowUpsOverHttp {
    private record Bulk(String name, String xml, List<String> refs) {
        String row(int position, String status, String... more) {
            return tag(
                    "TxInfAndSts",
                    (status.isEmpty() ? "" : tag("TxSts", status))
                            + String.join("", more)
                            + tag("AcctSvcrRef", refs.get(position)));
        }

        String named() {
            return tag("OrgnlGrpInf", tag("OrgnlMsgId", name));
        }

        String group(String status, String... more) {
            return tag("OrgnlGrpInfAndSts", tag("OrgnlMsgId", name) + tag("GrpSts", status) + String.join("", more));
        }
    }

    private Bulk offer(int count) throws Exception {
        return offer("B01", randomUUID().toString().substring(0, 18), count);
    }

    private Bulk offer(String payer, String name, int count) throws Exception {
        List<UUID> ids = Stream.generate(UUID::randomUUID).limit(count).toList();
        String xml = pacs008(
                        name,
                        ids.stream()
                                .map(id -> transaction(id, payer + "-1", "B02-1", "1"))
                                .toArray(String[]::new))
                .replace(STAMP, Instant.now().toString());
        ledger.awaitServing(GATEWAY);
        var refs = new HashMap<UUID, String>();
        SmallLedger.await("its offers", () -> {
            var _ = ledger.asBank(payer, "/v1/messages?timeout_ms=50", xml);
            for (JsonNode each : ledger.asBank("B02", "/v1/inbox?timeout_ms=200", null)
                    .json()
                    .path("messages")) refs.put(UUID.fromString(Json.text(each, "id")), Json.text(each, "ref"));
            return refs.keySet().containsAll(ids);
        });
        return new Bulk(name, xml, ids.stream().map(refs::get).toList());
    }

    private Answer answerTo(String... parts) throws Exception {
        return post("B02", "/v1/messages", tag("FIToFIPmtStsRpt", String.join("", parts)));
    }

    private String say(String... parts) throws Exception {
        Answer answer = answerTo(parts);
        return answer.status() == 200
                ? String.join(", ", statusesWithReasons(answer.text()))
                : answer.status() + " " + answer.field("reason");
    }

    private static String because(String code) {
        return tag("StsRsnInf", tag("Rsn", tag("Cd", code)));
    }

    private void assertStillOpen(Bulk single) throws Exception {
        assertEquals("PDNG rejected", say(single.row(0, "RJCT", because("AG01"))));
        assertEquals("RJCT AG01", send("B01", single.xml));
    }

    @ParameterizedTest
    @ValueSource(strings = {"ACCP", "ACSP", "ACSC", "ACCC"})
    void aYesPaysWhetherTheRowOrItsOwnGroupGivesIt(String yes) throws Exception {
        Bulk bulk = offer(2);
        assertEquals("PDNG accepted, PDNG missing_ref", say(bulk.group(yes), bulk.row(0, "")));
        assertEquals("PDNG accepted", say(bulk.row(1, yes)));
        assertEquals("ACSC, ACSC", send("B01", bulk.xml));
    }

    @Test
    void noOtherStatusPays() throws Exception {
        Bulk one = offer(1);
        var reasons = new HashMap<String, String>();
        for (String code : "RCVD ACTC PDNG PART PATC ACFC ACFW ACWC ACIS ACPD CPUC PRES RCVC RVCM RVMC RVNA RVNC RVNM"
                .split(" ", -1)) reasons.put(code, "400 not_a_verdict");
        for (String code : List.of("ACWP", "BLCK", "CANC")) reasons.put(code, "400 not_posted");
        for (String code : List.of("accp", "OK", "")) reasons.put(code, "400 unknown_status");
        for (var each : reasons.entrySet()) {
            String code = each.getKey();
            assertEquals(each.getValue(), say(one.row(0, code)), code);
            assertEquals(each.getValue(), say(one.group(code)), code);
            assertEquals(each.getValue(), say(one.group(code), one.row(0, "")), code);
            if (!code.isEmpty()) assertEquals(each.getValue(), say(one.group("ACCP"), one.row(0, code)), code);
        }
        assertStillOpen(one);
    }

    @Test
    void aGroupAcceptsNoTransactionOfAnotherMessage() throws Exception {
        Bulk one = offer(1);
        Bulk two = offer(1);
        assertEquals("400 unknown_status", say(one.group("ACCP"), two.row(0, "", two.named())));
        assertEquals("404 unknown_payment", say(one.group("ACCP"), two.row(0, "")));
        assertEquals("400 missing_ref", say(one.group("ACCP")));
        assertStillOpen(one);
        assertStillOpen(two);
    }

    @Test
    void aYesThatItsOwnReportContradictsIsNoConsent() throws Exception {
        Bulk one = offer(1);
        String yes = one.row(0, "ACCP");
        String other = tag("OrgnlGrpInfAndSts", tag("OrgnlMsgId", "other"));
        for (String report : List.of(
                one.row(0, "ACCP", because("AC04")),
                one.group("ACCP") + one.row(0, "", because("AC04")),
                one.group("ACCP", because("AC04")) + one.row(0, ""),
                one.group("RJCT") + yes,
                one.group("ACWP") + yes,
                one.group("RJCT") + other + yes,
                yes + one.row(0, "RJCT"),
                yes + one.row(0, "ACWP"),
                yes + one.row(0, "RJCT", because("closed")),
                yes + tag("TxInfAndSts", one.named() + tag("TxSts", "RJCT")),
                one.row(0, "ACCP", crediting("B02-2")) + one.row(0, "ACCP", crediting("B02-3"))))
            assertEquals("400 conflicting_statuses", say(report), report);
        assertStillOpen(one);
    }

    @Test
    void aStatusThatHoldsElementsIsNeitherAYesNorItsGroups() throws Exception {
        Bulk one = offer(1);
        for (String report : List.of(
                one.group("ACCP") + one.row(0, tag("Cd", "RJCT")),
                one.group("ACCP") + one.row(0, tag("Prtry", "NO")),
                one.group("ACCP" + tag("Cd", "RJCT")) + one.row(0, ""),
                one.row(0, "ACCP" + tag("Cd", "RJCT")))) assertEquals("400 malformed_message", say(report), report);
        assertStillOpen(one);
    }

    @Test
    void anObjectionCountsHoweverItIsWritten() throws Exception {
        Bulk one = offer(1);
        String yes = one.row(0, "ACCP");
        String unreadableNo = tag("TxSts", "RJCT") + because("closed");
        String uetr = one.xml.replaceFirst("(?s).*<UETR>(.*)</UETR>.*", "<OrgnlUETR>$1</OrgnlUETR>");
        for (String report : List.of(
                yes + tag("TxInfAndSts", uetr + unreadableNo),
                yes + tag("TxInfAndSts", one.named() + unreadableNo),
                one.group("PART") + yes + tag("TxInfAndSts", unreadableNo),
                yes + one.row(0, "ACCP", crediting("B02-2")),
                yes + tag("TxInfAndSts", uetr + tag("TxSts", "ACCP") + crediting("B02-2")),
                one.row(0, "ACCP", tag("StsRsnInf", tag("Rsn", "AC04"))),
                one.group("ACCP") + one.row(0, "", tag("StsRsnInf", tag("StsRsn", tag("Cd", "AC04")))),
                one.group("PART", tag("OrgnlNbOfTxs", 1), counted(1, "RJCT")) + yes))
            assertEquals("400 conflicting_statuses", say(report), report);
        String ofReturn = tag("OrgnlGrpInf", tag("OrgnlMsgId", "NOTPROVIDED") + tag("OrgnlMsgNmId", "pacs.004.001.10"));
        assertEquals("404 unknown_payment", say(one.group("PART"), one.row(0, "ACCP", ofReturn)));
        assertStillOpen(one);
    }

    @Test
    void aGroupsYesThatIsNotForAllAcceptsOnlyThoseThatSaySo() throws Exception {
        Bulk bulk = offer(3);
        String silent = bulk.row(0, "", bulk.named());
        assertEquals("400 not_a_verdict", say(bulk.group("ACCP", counted(1, "RJCT")), silent));
        assertEquals("400 not_a_verdict", say(bulk.group("ACCP", counted(2, "ACCP"), counted(1, "PDNG")), silent));
        assertEquals("400 not_a_verdict", say(bulk.group("ACCP"), bulk.group("PDNG"), silent));
        assertEquals(
                "PDNG rejected, PDNG accepted",
                say(
                        bulk.group("PART", tag("OrgnlNbOfTxs", 3), counted(1, "RJCT")),
                        bulk.row(0, "RJCT"),
                        bulk.row(1, "ACCP")));
        assertEquals("PDNG accepted", say(bulk.group("ACCP", counted(1, "ACCP"), counted(0, "RJCT")), bulk.row(2, "")));
        assertEquals("RJCT MS03, ACSC, ACSC", send("B01", bulk.xml));
    }

    private static String counted(int transactions, String status) {
        return tag("NbOfTxsPerSts", tag("DtldNbOfTxs", transactions) + tag("DtldSts", status));
    }

    private static String crediting(String account) {
        return tag("OrgnlTxRef", tag("CdtrAcct", tag("Id", account(account))));
    }

    @Test
    void oneBadRowLosesNoOther() throws Exception {
        Bulk bulk = offer(3);
        assertEquals(
                "PDNG not_a_verdict, PDNG accepted, PDNG malformed_message, PDNG malformed_message, PDNG rejected",
                say(
                        bulk.group("PART"),
                        bulk.row(0, "PDNG"),
                        bulk.row(1, "ACCP"),
                        bulk.row(0, "ACCP", tag("OrgnlUETR", "none")),
                        bulk.row(0, "ACCP", tag("TxSts", "RJCT")),
                        bulk.row(2, "RJCT", because("AC04"))));
        assertEquals("PDNG accepted", say(bulk.row(0, "ACCP")));
        assertEquals("ACSC, ACSC, RJCT AC04", send("B01", bulk.xml));
    }

    @Test
    void aGroupsRejectionRejectsEachOfferOfItsMessage() throws Exception {
        Bulk bulk = offer(3);
        Bulk other = offer(1);
        assertEquals(
                "PDNG accepted, PDNG rejected, PDNG rejected, PDNG rejected",
                say(
                        bulk.group("RJCT", because("AG01")),
                        other.row(0, "ACCP", other.named()),
                        bulk.row(1, "RJCT", because("AC04"))));
        assertEquals("RJCT AG01, RJCT AC04, RJCT AG01", send("B01", bulk.xml));
        assertEquals("ACSC", send("B01", other.xml));
    }

    @Test
    void butNotMoreThanItCountsNorAnotherBanks() throws Exception {
        Bulk bulk = offer(3);
        String ofOne = bulk.group("RJCT", tag("OrgnlNbOfTxs", 1));
        assertEquals("404 ambiguous_payment", say(ofOne));
        assertEquals("PDNG rejected", say(ofOne, bulk.row(0, "", because("AC04"))));
        Bulk namesake = offer("B03", bulk.name, 1);
        assertEquals("404 ambiguous_payment", say(bulk.group("RJCT")));

        assertEquals(
                200,
                answerTo(tag("GrpHdr", agent("InstdAgt", "B01")), bulk.group("RJCT"))
                        .status());
        assertEquals("RJCT AC04, RJCT MS03, RJCT MS03", send("B01", bulk.xml));
        assertEquals("PDNG accepted", say(namesake.row(0, "ACCP")));
    }

    @Test
    void aLaterWordAgainstAnAcceptanceIsToldToSendAReturn() throws Exception {
        Bulk bulk = offer(2);
        assertEquals("PDNG accepted", say(bulk.row(0, "ACCP")));
        for (String later : List.of(
                bulk.row(0, "RJCT"),
                bulk.row(0, "ACWP"),
                bulk.row(0, "BLCK"),
                bulk.row(0, "ACCP", crediting("B02-2")))) {
            assertEquals("409 already_accepted", say(later), later);
            assertTrue(answerTo(later).text().contains("pacs.004"));
        }
        assertTrue(answerTo(bulk.group("RJCT")).text().contains("already_accepted"));
        assertEquals("ACSC, RJCT MS03", send("B01", bulk.xml));
        assertTrue(answerTo(bulk.row(1, "ACCP")).text().contains("new payment"));
    }

    @Test
    void theInboxHasNoRejectionOfAnOfferThatItNeverHandedOut() throws Exception {
        var _ = ledger.asBank("B03", "/v1/inbox?timeout_ms=500", null);
        UUID unseen = randomUUID();
        String late = pacs008("M", transaction(unseen, "B01-4", "B03-4", "1"))
                .replace(STAMP, Instant.now().minusSeconds(57).toString());
        assertEquals("RJCT AB05", send("B01", late));
        SmallLedger.await(
                "its end at the payee",
                () -> send("B03", pacs028(quote(unseen) + agent("InstdAgt", "B01")))
                        .equals("RJCT AB05"));

        assertFalse(
                ledger.asBank("B03", "/v1/inbox?timeout_ms=100", null).text().contains(unseen.toString()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReturnComesBeforeTheOutcomeThatHasItsRef(boolean isFirstPageLost) throws Exception {
        UUID paid = pay(randomUUID(), "B01-5", "B02-5", "9");
        long ack = 0;
        for (int i = 0; i < 3; i++) {
            String sent = pacs004("M", part("R" + i, paid, "1"));
            var _ = ledger.asBank("B02", "/v1/messages?timeout_ms=1", sent);
            var types = new ArrayList<String>();
            boolean isLost = isFirstPageLost;
            for (int polls = 0; polls < 20 && types.size() < 2; polls++) {
                JsonNode page = ledger.asBank("B01", "/v1/inbox?timeout_ms=1000&limit=1&ack=" + ack, null)
                        .json();
                if (isLost) {
                    isLost = page.path("messages").isEmpty();
                    continue;
                }
                ack = Json.integer(page, "ack");
                page.path("messages").forEach(each -> types.add(Json.text(each, "type")));
            }
            assertEquals(List.of("pacs.004", "pacs.002"), types);
        }
        var _ = ledger.asBank("B01", "/v1/inbox?timeout_ms=0&ack=" + ack, null);
    }
}
