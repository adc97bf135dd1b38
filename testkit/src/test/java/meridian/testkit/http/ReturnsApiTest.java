package meridian.testkit.http;

import static java.util.UUID.randomUUID;
import static meridian.testkit.http.SmallLedger.GATEWAY;
import static meridian.testkit.iso.IsoDocuments.account;
import static meridian.testkit.iso.IsoDocuments.member;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.select;
import static meridian.testkit.iso.IsoDocuments.statusesWithReasons;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.protocol.json.Json;
import meridian.testkit.ExpectedFailure;
import meridian.testkit.KnownBug;
import meridian.testkit.http.SmallLedger.Answer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// What follows a payment, as two banks' systems see it: returns, recalls and requests for its status. Each test has
/// accounts of its own.
class ReturnsApiTest extends MessagesOverHttp {
    private static final Path STORIES = Path.of("../../shared/iso20022/flows/samples");
    private static final String FLOWS = "../flows/xsd/";
    private static final String SUBJECT = "<Undrlyg><TxInf><OrgnlTxId>T</OrgnlTxId></TxInf></Undrlyg>";
    private static final String STAMP = "2027-01-05T09:00:00Z";

    @BeforeAll
    void giveTwoBanksADefaultAccount() throws Exception {
        ledger.stop(GATEWAY);
        var settings = (ObjectNode) Json.parse(Files.readAllBytes(ledger.settingsOf(GATEWAY)));
        settings.put("instant_limit_ms", 60_000)
                .putArray("default_accounts")
                .add("B01-99")
                .add("B02-99");
        Files.write(ledger.settingsOf(GATEWAY), Json.toBytes(settings));
        ledger.start(GATEWAY);
    }

    private void wipeTheGateway() throws Exception {
        ledger.wipe(GATEWAY);
        Files.move(directory.resolveSibling(GATEWAY + ".lost"), directory.resolveSibling("lost-" + randomUUID()));
    }

    private static String pacs004(String messageId, String... parts) {
        return """
                <Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.004.001.10"><PmtRtr>
                <GrpHdr><MsgId>%s</MsgId><CreDtTm>%s</CreDtTm><NbOfTxs>%d</NbOfTxs>
                <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>%s</PmtRtr></Document>
                """.formatted(messageId, Instant.now(), parts.length, String.join("", parts));
    }

    private static String part(String name, Object original, String amount, String... more) {
        return "<TxInf>%s%s<RtrdIntrBkSttlmAmt Ccy='EUR'>%s</RtrdIntrBkSttlmAmt>%s</TxInf>"
                .formatted(name.isEmpty() ? "" : tag("RtrId", name), quote(original), amount, String.join("", more));
    }

    private static String quote(Object original) {
        return original instanceof UUID ? tag("OrgnlUETR", original) : original.toString();
    }

    private static String pacs028(Object... originals) {
        return tag(
                "FIToFIPmtStsReq",
                Stream.of(originals).map(each -> tag("TxInf", quote(each))).collect(Collectors.joining()));
    }

    private static String camt056(String from, String to) {
        return tag(
                "FIToFIPmtCxlReq",
                tag(
                                "Assgnmt",
                                tag("Id", "C&amp;1")
                                        + tag("Assgnr", agent("Agt", from))
                                        + tag("Assgne", agent("Agt", to)))
                        + SUBJECT);
    }

    private static String tag(String name, Object content) {
        return "<" + name + ">" + content + "</" + name + ">";
    }

    private static String agent(String role, String bank) {
        return tag(role, tag("FinInstnId", member(bank)));
    }

    private String report(String bank, String xml) throws Exception {
        Answer answer = post(bank, "/v1/messages", xml);
        assertEquals(200, answer.status(), answer.text());
        return answer.text();
    }

    private String send(String bank, String xml) throws Exception {
        return String.join(", ", statusesWithReasons(report(bank, xml)));
    }

    private UUID pay(UUID id, String from, String to, String amount) throws Exception {
        var _ = post(from.substring(0, 3), "/v1/pacs.008", pacs008("M", transaction(id, from, to, amount)));
        return id;
    }

    /// It acknowledges nothing, so what it passes over comes again.
    private JsonNode next(String bank, String type, Object text) throws Exception {
        var found = new ArrayList<JsonNode>();
        SmallLedger.await("a " + type + " in the inbox", () -> {
            for (JsonNode message :
                    ledger.asBank(bank, "/v1/inbox", null).json().path("messages")) {
                if (Json.text(message, "type").equals(type)
                        && message.toString().contains(text.toString())) found.add(message);
            }
            return !found.isEmpty();
        });
        return found.getFirst();
    }

    private static List<String> fields(JsonNode message, String... names) {
        return Stream.of(names).map(name -> Json.text(message, name)).toList();
    }

    /// Offers a pacs.008 from B01, and has B02 answer it.
    private String offerAndJudge(String sent, UUID id, String verdict) throws Exception {
        var waiting = new FutureTask<>(() -> send("B01", sent));
        Thread.startVirtualThread(waiting);
        var _ = next("B02", "pacs.008", id);
        var _ = send("B02", verdict);
        return waiting.get();
    }

    private static String verdict(UUID id, String status, String more) {
        return tag("FIToFIPmtStsRpt", tag("TxInfAndSts", quote(id) + tag("TxSts", status) + more));
    }

    @Test
    void partsGoBackToTheAccountThatPaidUpToItsAmountAndArrive() throws Exception {
        UUID id = pay(randomUUID(), "B01-1", "B02-1", "100");
        assertEquals("ACSC", send("B02", pacs004("M1", part("R&amp;1", id, "40"))));
        JsonNode told = next("B01", "pacs.004", id);
        assertEquals(
                List.of("B02", "40.00", "B01-1", "ACSC", id.toString()),
                fields(told, "from", "amount", "account", "status", "original_id"));
        assertEquals(List.of("R&1"), select(Json.text(told, "xml"), FLOWS + "pacs.004.001.10", "//RtrId", "."));
        wipeTheGateway();

        assertEquals(
                "ACSC, RJCT AM09, ACSC, RJCT AM09",
                send(
                        "B02",
                        pacs004(
                                "M2",
                                part("R&amp;1", id, "40.0"),
                                part("R2", id, "60.01"),
                                part("R3", id, "60"),
                                part("R4", id, "0.01"))));
        assertEquals(
                List.of("R3"),
                select(Json.text(next("B01", "pacs.004", "R3"), "xml"), FLOWS + "pacs.004.001.10", "//RtrId", "."));
        assertTrue(report("B02", pacs004("M3", part("R3", id, "1"))).contains("this id has already applied"));
        assertEquals(List.of("1000.00", "1000.00"), List.of(balance("B01-1"), balance("B02-1")));
    }

    @Test
    void ofPartsThatRaceAsManyArePaidAsFit() throws Exception {
        UUID id = pay(randomUUID(), "B01-2", "B02-2", "100");
        var racing = new ArrayList<FutureTask<String>>();
        for (int i = 0; i < 12; i++) {
            String sent = pacs004("M" + i, part("P" + i / 2, id, "30"));
            racing.add(new FutureTask<>(() -> send("B02", sent)));
        }
        racing.forEach(Thread::startVirtualThread);

        var statuses = new ArrayList<String>();
        for (int i = 0; i < racing.size(); i += 2) {
            statuses.add(racing.get(i).get());
            assertEquals(statuses.getLast(), racing.get(i + 1).get());
        }
        assertEquals(
                List.of("ACSC", "ACSC", "ACSC", "RJCT AM09", "RJCT AM09", "RJCT AM09"),
                statuses.stream().sorted().toList());
        assertEquals("990.00", balance("B01-2"));
    }

    @Test
    void onlyTheBankThatWasCreditedReturnsAndOnlyToWhoPaid() throws Exception {
        UUID id = randomUUID();
        assertEquals("RJCT NOOR", send("B02", pacs004("M", part("early", id, "1"))));
        var _ = pay(id, "B01-3", "B02-3", "10");
        UUID declined = pay(randomUUID(), "B01-3", "B02-3", "5000");
        String elsewhere = tag("RtrChain", tag("CdtrAcct", tag("Id", account("B01-4"))));

        assertEquals(
                "RJCT NOOR, RJCT NOOR, RJCT AGNT, RJCT AC03, PDNG other_payer, RJCT AM01, RJCT AM12, RJCT AM03, PDNG not_yet_due",
                send(
                        "B02",
                        pacs004(
                                "M",
                                part("early", id, "1"),
                                part("a", declined, "1"),
                                part("b", id, "1", agent("InstdAgt", "B03")),
                                part("c", id, "1", elsewhere),
                                part("d", id, "1", agent("InstgAgt", "B03")),
                                part("e", id, "0"),
                                part("f", id, "0.001"),
                                part("g", id, "1").replace("EUR", "USD"),
                                part("h", id, "1", tag("IntrBkSttlmDt", "2999-01-01")))));
        assertEquals("RJCT NOOR", send("B03", pacs004("M", part("i", id, "1"))));
        assertEquals("RJCT NOOR", send("B01", pacs004("M", part("i", id, "1"))));
        assertEquals("1010.00", balance("B02-3"));

        var _ = pay(id, "B03-3", "B02-3", "7");
        assertEquals(
                "PDNG ambiguous_original, ACSC, ACSC",
                send(
                        "B02",
                        pacs004(
                                "M",
                                part("j", id, "1"),
                                part("k", id, "7", agent("InstdAgt", "B03")),
                                part("l", id, "10", agent("InstdAgt", "B01")))));
        assertEquals(List.of("1000.00", "1000.00"), List.of(balance("B01-3"), balance("B03-3")));
    }

    @Test
    void aDeclinedReturnTakesNoRoomAndOneWithNoNamePaysOnceUnderAnyMsgId() throws Exception {
        UUID id = pay(randomUUID(), "B01-5", "B02-5", "30");
        change("freeze", "B02-5");
        assertEquals("RJCT AC06", send("B02", pacs004("M0", part("", id, "30"))));
        change("unfreeze", "B02-5");

        assertEquals("ACSC", send("B02", pacs004("M1", part("", id, "10"))));
        assertEquals("RJCT AM05", send("B02", pacs004("M2", part("", id, "10"))));
        String flag = tag("AppHdr", tag("PssblDplct", true));
        assertEquals("ACSC", send("B02", tag("Envelope", flag + pacs004("M1", part("", id, "10")))));
        assertEquals("PDNG possible_duplicate", send("B02", tag("Envelope", flag + pacs004("M3", part("", id, "10")))));
        assertEquals("ACSC", send("B02", pacs004("M1", part("", id, "10"))));
        assertEquals("ACSC", send("B02", pacs004("M4", part("", id, "10", tag("IntrBkSttlmDt", "2027-01-05")))));
        assertEquals("990.00", balance("B01-5"));

        var racing = new ArrayList<FutureTask<String>>();
        for (int i = 0; i < 6; i++) {
            String sent = pacs004("N" + i, part("", id, "1"));
            racing.add(new FutureTask<>(() -> send("B02", sent)));
        }
        racing.forEach(Thread::startVirtualThread);
        var statuses = new ArrayList<String>();
        for (var each : racing) statuses.add(each.get());
        assertEquals(5, Collections.frequency(statuses, "RJCT AM05"), statuses.toString());
        assertEquals("991.00", balance("B01-5"));
    }

    @Test
    void moreReturnsThanMemoryHoldsAllArriveAfterARestart() throws Exception {
        UUID id = pay(randomUUID(), "B03-11", "B02-11", "60");
        String remark = tag("RtrRsnInf", tag("AddtlInf", "x".repeat(105)).repeat(1500));
        for (int first = 0; first < 60; first += 15) {
            String[] parts = IntStream.range(first, first + 15)
                    .mapToObj(i -> part("R" + i, id, "1", remark))
                    .toArray(String[]::new);
            assertEquals(String.join(", ", Collections.nCopies(15, "ACSC")), send("B02", pacs004("M", parts)));
        }
        ledger.stop(GATEWAY);
        ledger.start(GATEWAY);

        var arrived = new HashSet<String>();
        var ack = new AtomicLong();
        SmallLedger.await("every return", () -> {
            JsonNode page = ledger.asBank("B03", "/v1/inbox?ack=" + ack, null).json();
            ack.set(page.path("ack").asLong(0));
            for (JsonNode message : page.path("messages")) {
                if (message.path("original_id").asString("").equals(id.toString()))
                    arrived.add(Json.text(message, "id"));
            }
            return arrived.size() == 60;
        });
    }

    @Test
    void aPaymentWithNoUetrIsFoundByItsTxIdOrItsPlace() throws Exception {
        String sent =
                transaction(randomUUID(), "B01-6", "B02-6", "9").replaceFirst("<UETR>.*</UETR>", tag("TxId", "T6"));
        String paid = post("B01", "/v1/pacs.008", pacs008("M", sent)).text();
        String byPlace = tag(
                "OrgnlClrSysRef",
                select(paid, "pacs.002.001.10", "//ClrSysRef", ".").getFirst());
        String byName = tag("OrgnlTxId", "T6")
                + tag("OrgnlTxRef", tag("IntrBkSttlmDt", "2027-01-05") + agent("DbtrAgt", "B01"));

        assertEquals(
                "ACSC, ACSC, PDNG unknown_without_uetr",
                send("B01", pacs028(byName, byPlace, byName.replace("-05", "-04"))));
        assertEquals("PDNG not_settled", send("B03", pacs028(byPlace)));
        assertEquals("RJCT NOOR", send("B03", pacs004("M", part("a", byPlace, "1"))));
        assertEquals("RJCT NOOR", send("B02", pacs004("M", part("z", tag("OrgnlClrSysRef", "99999999/0"), "1"))));
        assertEquals("RJCT NOOR", send("B02", pacs004("M", part("z", byPlace.replace("</", "777</"), "1"))));
        assertEquals(
                "ACSC, ACSC, RJCT AM09",
                send("B02", pacs004("M", part("a", byName, "4"))) + ", "
                        + send("B02", pacs004("M", part("b", byPlace, "4"), part("c", byPlace, "4"))));
        for (String renamed : List.of(part("a", byPlace, "1"), part("b", byName, "1")))
            assertTrue(report("B02", pacs004("N", renamed)).contains("this id has already applied"));
        assertEquals("999.00", balance("B01-6"));
    }

    @Test
    void aStatusRequestGetsWhatTheLedgerHoldsAfterTheGatewayIsWiped() throws Exception {
        UUID paid = pay(randomUUID(), "B01-7", "B02-7", "5");
        UUID declined = pay(randomUUID(), "B01-7", "B02-7", "5000");
        UUID rejected = pay(randomUUID(), "B01-7", "B02-7", "0");
        UUID refused = randomUUID();
        UUID unsent = randomUUID();
        String offer = pacs008("M", transaction(refused, "B01-7", "B02-7", "1"))
                .replace(STAMP, Instant.now().toString());
        assertEquals(
                "RJCT AC04",
                offerAndJudge(
                        offer, refused, verdict(refused, "RJCT", tag("StsRsnInf", tag("Rsn", tag("Cd", "AC04"))))));
        assertEquals("RJCT AM09", send("B02", pacs004("M", part("R", paid, "6"))));
        wipeTheGateway();

        String ofAnotherAmount = quote(paid) + tag("OrgnlTxRef", tag("IntrBkSttlmAmt", "6"));
        assertEquals(
                "ACSC, RJCT AM04, RJCT AM01, RJCT AC04, PDNG not_settled, PDNG other_amount",
                send("B01", pacs028(paid, declined, rejected, refused, unsent, ofAnotherAmount)));
        String ofReturn = tag("OrgnlGrpInf", tag("OrgnlMsgId", "M") + tag("OrgnlMsgNmId", "pacs.004.001.10"))
                + tag("OrgnlTxId", "R")
                + quote(paid);
        assertEquals(
                "ACSC, PDNG not_settled, RJCT AM09",
                send(
                        "B02",
                        pacs028(
                                quote(paid) + agent("InstdAgt", "B01"),
                                quote(paid) + agent("InstdAgt", "B03"),
                                ofReturn)));
        assertEquals("PDNG not_settled", send("B03", pacs028(quote(paid) + agent("InstdAgt", "B01"))));
        assertEquals("ACSC", send("B01", pacs028(pay(unsent, "B01-7", "B02-7", "1"))));
    }

    @Test
    void aBankThatPassesAPaymentOnNeverGetsOneLegsStatusForTheOther() throws Exception {
        UUID declined = pay(pay(randomUUID(), "B01-10", "B02-10", "5"), "B02-10", "B03-10", "5000");
        UUID rejected = pay(pay(randomUUID(), "B01-10", "B02-10", "5"), "B02-10", "B03-10", "0");

        assertEquals(
                "ACSC, RJCT AM04, PDNG ambiguous_original, RJCT AM01",
                send(
                        "B02",
                        pacs028(
                                quote(declined) + agent("InstdAgt", "B01"), quote(declined) + agent("InstdAgt", "B03"),
                                quote(rejected) + agent("InstdAgt", "B01"),
                                        quote(rejected) + agent("InstdAgt", "B03"))));
    }

    @Test
    void aRecallWaitsForItsBankAndIsDeliveredOnceItsSystemHasIt() throws Exception {
        String recall = camt056("B01", "B03");
        Answer first = post("B01", "/v1/messages", recall);
        assertEquals("202 pending", first.status() + " " + first.field("status"));

        assertEquals(List.of("B01", first.field("ref")), fields(next("B03", "camt.056", "C&amp;1"), "from", "ref"));
        SmallLedger.await(
                "its delivery",
                () -> post("B01", "/v1/messages", recall).field("status").equals("delivered"));
        assertFalse(ledger.asBank("B02", "/v1/inbox?timeout_ms=0", null).text().contains("C&amp;1"));
    }

    private static String pacs009(UUID id, String from) {
        return pacs008(
                        "M",
                        tag(
                                "CdtTrfTxInf",
                                tag("PmtId", tag("EndToEndId", "E") + tag("UETR", id))
                                        + "<IntrBkSttlmAmt Ccy='EUR'>8</IntrBkSttlmAmt>" + agent("Dbtr", "B03")
                                        + tag("DbtrAcct", tag("Id", account(from))) + agent("Cdtr", "B02")))
                .replace("pacs.008", "pacs.009")
                .replace("FIToFICstmrCdtTrf", "FICdtTrf")
                .replace(STAMP, Instant.now().toString());
    }

    @Test
    void aBankThatHasNeverUsedMessagesGetsWhatNeedsNoVerdict() throws Exception {
        UUID paid = pay(randomUUID(), "B02-12", "B03-12", "3");
        wipeTheGateway();
        assertEquals("ACSC", send("B03", pacs004("M", part("R", paid, "3"))));
        String recall = post("B03", "/v1/messages", camt056("B03", "B02")).field("ref");
        UUID id = randomUUID();
        assertEquals("ACSC", send("B03", pacs009(id, "B03-12")));

        assertEquals(List.of("8.00", "B02-99"), fields(next("B02", "pacs.009", id), "amount", "account"));
        assertEquals(List.of("3.00"), fields(next("B02", "pacs.004", paid), "amount"));
        assertEquals(List.of("B03"), fields(next("B02", "camt.056", recall), "from"));
        try (Stream<Path> files = Files.walk(directory.resolveSibling(GATEWAY), 2)) {
            assertEquals(
                    2,
                    files.filter(file -> file.toString().matches(".*/credits[^/]*"))
                            .count(),
                    "B01 has no index");
        }
    }

    @Test
    void aTransferBetweenBanksNeedsNoVerdictAndPaysOnce() throws Exception {
        UUID id = randomUUID();
        String sent = pacs009(id, "B03-8");
        assertEquals("PDNG not_settled", send("B02", pacs028(id)));

        assertEquals("ACSC", send("B03", sent));
        assertEquals("ACSC", send("B03", sent.replace(">M<", ">N<")));
        assertEquals("RJCT AM05", send("B03", pacs008("M", transaction(id, "B03-8", "B02-99", "8"))));
        JsonNode told = next("B02", "pacs.009", id);
        assertEquals(List.of("B03", "8.00", "B02-99", "ACSC"), fields(told, "from", "amount", "account", "status"));
        assertEquals(List.of("B03"), select(Json.text(told, "xml"), FLOWS + "pacs.009.001.08", "//Dbtr", "."));
        assertEquals(403, post("B01", "/v1/messages", sent).status());
        for (String foreign : List.of(
                sent.replace("B03-8", "B02-8").replace("B03", "B01"),
                sent.replace("</Cdtr>", "</Cdtr>" + tag("CdtrAcct", tag("Id", account("B01-8")))))) {
            String from = foreign.contains("B03") ? "B03" : "B01";
            assertEquals(
                    from.equals("B01") ? "RJCT AC02" : "RJCT AC03",
                    send(from, foreign.replace(id.toString(), randomUUID().toString())));
        }
        assertEquals("992.00", balance("B03-8"));
    }

    @Test
    void aRejectedAnnouncementLeavesItsUetrToItsCover() throws Exception {
        for (String route : List.of("/v1/messages", "/v1/pacs.008")) {
            UUID id = randomUUID();
            String direct = pacs008("M", transaction(id, "B03-13", "B02-13", "8"));
            String announcement = direct.replace("CLRG", "COVE");
            assertEquals(
                    List.of("RJCT AG03"),
                    statusesWithReasons(post("B03", route, announcement).text()));

            assertEquals("ACSC", send("B03", pacs009(id, "B03-13")));
            assertEquals("ACSC", send("B03", pacs009(id, "B03-13")));
            assertEquals("RJCT AG03", send("B03", announcement));
            assertTrue(report("B03", announcement).contains("this id has already applied"));
            assertEquals("RJCT AM05", send("B03", direct));
            assertEquals("ACSC", send("B03", pacs028(id)));
        }
        assertEquals("984.00", balance("B03-13"));
    }

    private static String byTxId(String name) {
        return tag("OrgnlTxId", name) + tag("OrgnlTxRef", tag("IntrBkSttlmDt", "2027-01-05") + agent("DbtrAgt", "B03"));
    }

    private static String withTxId(String sent, String name) {
        return sent.replace("<UETR>", tag("TxId", name) + "<UETR>")
                .replace("</IntrBkSttlmAmt>", "</IntrBkSttlmAmt>" + tag("IntrBkSttlmDt", "2027-01-05"));
    }

    @Test
    void aStatusRequestByTxIdNeverDeniesAPaymentThatHadAUetr() throws Exception {
        String unfunded = withTxId(pacs009(randomUUID(), "B03-14"), "gained").replace(">8<", ">8000<");
        assertEquals("RJCT AM04", send("B03", unfunded.replaceFirst("<UETR>.*</UETR>", "")));
        for (String name : List.of("once", "twice", "twice", "gained"))
            assertEquals("ACSC", send("B03", withTxId(pacs009(randomUUID(), "B03-14"), name)));
        ledger.stop(GATEWAY);
        ledger.start(GATEWAY);

        assertEquals(
                "ACSC, PDNG ambiguous_original, PDNG ambiguous_original",
                send("B03", pacs028(byTxId("once"), byTxId("twice"), byTxId("gained"))));
        wipeTheGateway();
        assertEquals("PDNG unknown_without_uetr", send("B03", pacs028(byTxId("once"))));
    }

    @Test
    @KnownBug("RJCT NOOR")
    void aPaymentThatHadAUetrIsReturnedByItsTxId() throws Exception {
        assertEquals("ACSC", send("B03", withTxId(pacs009(randomUUID(), "B03-15"), "T15")));
        String status = send("B02", pacs004("M", part("R", byTxId("T15"), "1")));
        ExpectedFailure.promise(() -> assertEquals("ACSC", status));
    }

    @Test
    @KnownBug("RJCT AM04")
    void aGatewayThatDidNotSendItKnowsThatARejectedTxIdWasPaidUnderAUetr() throws Exception {
        String sent = withTxId(pacs009(randomUUID(), "B03-17"), "T17");
        assertEquals("RJCT AM04", send("B03", sent.replace(">8<", ">8000<").replaceFirst("<UETR>.*</UETR>", "")));
        assertEquals("ACSC", send("B03", sent));
        wipeTheGateway();
        String status = send("B03", pacs028(byTxId("T17")));
        ExpectedFailure.promise(() -> assertEquals("PDNG ambiguous_original", status));
    }

    @Test
    void ofEqualPartsOfOneMessageOnlyTheOneThatIsPaidSaysSo() throws Exception {
        UUID id = pay(randomUUID(), "B01-16", "B02-16", "30");
        String sent = pacs004("M", part("", id, "10"), part("", id, "10"), part("R", id, "1"), part("R", id, "1"));
        for (int i = 0; i < 2; i++) assertEquals("ACSC, RJCT AM05, ACSC, RJCT AM05", send("B02", sent));
        assertEquals("981.00", balance("B01-16"));
    }

    @Test
    @KnownBug("RJCT NOOR")
    void aPostedHoldIsReturned() throws Exception {
        UUID id = randomUUID();
        String hold = "{'kind':'hold','id':'%s','from':'B01-18','to':'B02-18','amount':'1','expires_ms':%d}"
                .formatted(id, System.currentTimeMillis() + 600_000);
        String posting = "{'kind':'post_hold','id':'%s','from':'B01-18','to':'B02-18','hold':'%s','amount':'1'}"
                .formatted(randomUUID(), id);
        assertEquals(
                "applied",
                post("B01", "/v1/operations", hold.replace('\'', '"')).field("status"));
        assertEquals(
                "applied",
                post("B02", "/v1/operations", posting.replace('\'', '"')).field("status"));
        String status = send("B02", pacs004("M", part("R", id, "1")));
        ExpectedFailure.promise(() -> assertEquals("ACSC", status));
    }

    @Test
    void aMalformedMessageGetsItsCauseAndMovesNothing() throws Exception {
        UUID id = pay(randomUUID(), "B01-9", "B02-9", "10");
        String good = part("R", id, "1");
        var causes = new LinkedHashMap<String, String>();
        causes.put(pacs004("M", good, part("S", id, "-1")), "TxInf/RtrdIntrBkSttlmAmt is '-1'");
        causes.put(pacs004("M", good, part("S", tag("OrgnlUETR", "x"), "1")), "OrgnlUETR is not a UUID");
        causes.put(pacs004("M", good, part("S", tag("OrgnlTxId", "T"), "1")), "names no payment");
        causes.put(pacs004("M", good, part("S".repeat(36), id, "1")), "RtrId is longer");
        causes.put(pacs004("M", good, tag("TxInf", quote(id))), "RtrdIntrBkSttlmAmt is missing");
        causes.put(pacs004("M", good).replace("<NbOfTxs>1", "<NbOfTxs>2"), "NbOfTxs is 2");
        causes.put(pacs004("M", good).replace("</Document>", ""), "not well-formed");
        causes.put(pacs004("M", good).replace("PmtRtr", "Other"), "holds one PmtRtr");
        causes.put(pacs004("M"), "has no TxInf");
        causes.put(tag("PmtRtr", good), "GrpHdr is missing");
        causes.put(tag("Both", pacs004("M", good) + pacs028(id)), "mixed_messages");
        causes.put(tag("Both", pacs004("M", good) + "<LqdtyCdtTrf/>"), "this is a camt.050");
        causes.put(pacs028(), "has no TxInf");
        causes.put(pacs028(""), "names no payment");
        causes.put(camt056("B02", "B77"), "unknown_bank");
        causes.put(camt056("B02", "B01").replace(SUBJECT, ""), "Undrlyg is missing");
        causes.put(camt056("B02", "B01").replace(SUBJECT, "<Undrlyg/>"), "names no payment");
        causes.put(camt056("B02", "B01").replace("OrgnlTxId", "CxlId"), "names no payment");
        causes.put(camt056("B02", "B01").replace("OrgnlTxId", "OrgnlUETR"), "not a UUID");
        causes.put("<FICdtTrf/>", "has no CdtTrfTxInf");
        for (var cause : causes.entrySet()) {
            Answer answer = post("B02", "/v1/messages", cause.getKey());
            assertTrue(
                    answer.status() == 400 && answer.text().contains(cause.getValue()),
                    cause.getValue() + ": " + answer.text());
        }
        assertEquals(403, post("B02", "/v1/messages", camt056("B03", "B01")).status());
        assertEquals("1010.00", balance("B02-9"));
    }

    /// A public sample with this ledger's banks, currency and time, a new UETR and amounts of 3.
    private static String story(String file, UUID id, String payer, String payee) throws Exception {
        return Files.readString(STORIES.resolve(file + ".xml"))
                .replaceAll("(<(\\w+:)?(Orgnl)?UETR>)[^<]+", "$1" + id)
                .replaceAll("(<(\\w+:)?CreDtTm>)[^<]+", "$1" + Instant.now())
                .replaceAll("Ccy=\"...\">[^<]+", "Ccy=\"EUR\">3")
                .replaceAll("(?s)<ClrSysId>.*?</ClrSysId>", "")
                .replaceAll(
                        "<((?:\\w+:)?)BICFI>(" + payer + "|" + payee + ")</[^>]+>",
                        "<$1ClrSysMmbId><$1MmbId>$2</$1MmbId></$1ClrSysMmbId>")
                .replace(">" + payer + "<", ">B01<")
                .replace(">" + payee + "<", ">B02<");
    }

    @ParameterizedTest
    @CsvSource({
        "011104238, 021040078, a1-fedwire-pacs.008 a2-fedwire-camt.029 a3-fedwire-pacs.004",
        "011104238, 021040078, b1-fedwire-pacs.008 b2-fedwire-pacs.028",
        "CHASUS33XXX, ANBTUS44XXX, c1-cbpr-pacs.008 c3-cbpr-pacs.004",
        "MYMBGB2LXXX, INGBROBUXXX, d2-cbpr-camt.056 d3-cbpr-camt.029",
        "BOFSGB2L, BSCHESMM, e2-cbpr-pacs.009-cover",
        "BOFSGB2L, AAKRDK22, f-cbpr-pacs.009",
        "234567891, 000000032, k-rtp-camt.056",
        "000000010, 234567891, l-rtp-camt.029",
        "991000009, 992000008, m1-fednow-pacs.008 m5-fednow-pacs.028 m3-fednow-camt.056 m4-fednow-pacs.004"
    })
    void thePublicStoriesPlay(String payer, String payee, String files) throws Exception {
        assumeTrue(Files.isDirectory(STORIES), "the public samples are not beside the checkout");
        UUID id = randomUUID();
        assertEquals("PDNG not_settled", send("B02", pacs028(id)));
        for (String file : files.split(" ", -1)) {
            String xml = story(file, id, payer, payee);
            String type = file.split("-", -1)[2];
            boolean isReply = type.equals("pacs.004") || type.equals("camt.029");
            String from = isReply ? "B02" : "B01";
            String to = isReply ? "B01" : "B02";
            switch (type) {
                case "pacs.008" -> assertEquals("ACSC", offerAndJudge(xml, id, verdict(id, "ACCP", "")));
                case "pacs.028" -> assertEquals("ACSC", send(from, xml));
                case "pacs.004", "pacs.009" -> {
                    assertEquals("ACSC", send(from, xml), file);
                    assertEquals(List.of("3.00", to + "-99"), fields(next(to, type, id), "amount", "account"));
                }
                default ->
                    assertEquals(
                            List.of(from),
                            fields(
                                    next(
                                            to,
                                            type,
                                            post(from, "/v1/messages", xml).field("ref")),
                                    "from"));
            }
        }
    }
}
