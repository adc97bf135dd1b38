package meridian.testkit.http;

import static meridian.testkit.http.SmallLedger.GATEWAY;
import static meridian.testkit.iso.IsoDocuments.account;
import static meridian.testkit.iso.IsoDocuments.member;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.statusesWithReasons;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.gateway.iso.ShortForms;
import meridian.protocol.json.Json;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.testkit.http.SmallLedger.Answer;
import meridian.transport.process.DurableFiles;
import org.junit.jupiter.api.BeforeAll;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// Tests of what follows a payment, as two banks' systems see it. Each test has accounts of its own.
abstract class FollowUpsOverHttp extends MessagesOverHttp {
    static final String FLOWS = "../flows/xsd/";
    static final String SUBJECT = "<Undrlyg><TxInf><OrgnlTxId>T</OrgnlTxId></TxInf></Undrlyg>";
    static final String STAMP = "2027-01-05T09:00:00Z";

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

    /// With any backup of its credits and parties, which it may or may not have made by now.
    void wipeTheGateway() throws Exception {
        ledger.stop(GATEWAY);
        DurableFiles.deleteTree(directory.resolveSibling("gateway-backups/tables"));
        DurableFiles.deleteTree(directory.resolveSibling(GATEWAY));
        ledger.start(GATEWAY);
    }

    static String pacs004(String messageId, String... parts) {
        return """
                <Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.004.001.10"><PmtRtr>
                <GrpHdr><MsgId>%s</MsgId><CreDtTm>%s</CreDtTm><NbOfTxs>%d</NbOfTxs>
                <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>%s</PmtRtr></Document>
                """.formatted(messageId, Instant.now(), parts.length, String.join("", parts));
    }

    static String part(String name, Object original, String amount, String... more) {
        return "<TxInf>%s%s<RtrdIntrBkSttlmAmt Ccy='EUR'>%s</RtrdIntrBkSttlmAmt>%s</TxInf>"
                .formatted(name.isEmpty() ? "" : tag("RtrId", name), quote(original), amount, String.join("", more));
    }

    static String quote(Object original) {
        return original instanceof UUID ? tag("OrgnlUETR", original) : original.toString();
    }

    static String pacs028(Object... originals) {
        return tag(
                "FIToFIPmtStsReq",
                Stream.of(originals).map(each -> tag("TxInf", quote(each))).collect(Collectors.joining()));
    }

    static String camt056(String from, String to) {
        return tag(
                "FIToFIPmtCxlReq",
                tag(
                                "Assgnmt",
                                tag("Id", "C&amp;1")
                                        + tag("Assgnr", agent("Agt", from))
                                        + tag("Assgne", agent("Agt", to)))
                        + SUBJECT);
    }

    static String tag(String name, Object content) {
        return "<" + name + ">" + content + "</" + name + ">";
    }

    static String agent(String role, String bank) {
        return tag(role, tag("FinInstnId", member(bank)));
    }

    String report(String bank, String xml) throws Exception {
        Answer answer = post(bank, "/v1/messages", xml);
        assertEquals(200, answer.status(), answer.text());
        return answer.text();
    }

    String sendOnce(String bank, String xml) throws Exception {
        return String.join(", ", statusesWithReasons(report(bank, xml)));
    }

    /// A pacs.009 is sent again while it is queued, since a call waits only briefly for that.
    String send(String bank, String xml) throws Exception {
        var heard = new String[] {""};
        SmallLedger.await("an answer", () -> {
            heard[0] = sendOnce(bank, xml);
            return !xml.contains("<FICdtTrf>") || !heard[0].contains("PDNG queued");
        });
        return heard[0];
    }

    UUID pay(UUID id, String from, String to, String amount) throws Exception {
        var _ = post(from.substring(0, 3), "/v1/pacs.008", pacs008("M", transaction(id, from, to, amount)));
        return id;
    }

    /// It acknowledges nothing, so what it passes over comes again.
    JsonNode next(String bank, String type, Object text) throws Exception {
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

    static List<String> fields(JsonNode message, String... names) {
        return Stream.of(names).map(name -> Json.text(message, name)).toList();
    }

    /// Offers a pacs.008 from B01, and has B02 answer it.
    String offerAndJudge(String sent, UUID id, String verdict) throws Exception {
        var waiting = new FutureTask<>(() -> send("B01", sent));
        Thread.startVirtualThread(waiting);
        var _ = send("B02", withRefOf(next("B02", "pacs.008", id), verdict));
        return waiting.get();
    }

    static String verdict(UUID id, String status, String more) {
        return tag("FIToFIPmtStsRpt", tag("TxInfAndSts", quote(id) + tag("TxSts", status) + more));
    }

    static String pacs009(UUID id, String from) {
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

    static String byTxId(String name) {
        return tag("OrgnlTxId", name) + tag("OrgnlTxRef", tag("IntrBkSttlmDt", "2027-01-05") + agent("DbtrAgt", "B03"));
    }

    static String withTxId(String sent, String name) {
        return sent.replace("<UETR>", tag("TxId", name) + "<UETR>")
                .replace("</IntrBkSttlmAmt>", "</IntrBkSttlmAmt>" + tag("IntrBkSttlmDt", "2027-01-05"));
    }

    /// A pacs.008 from B03 to B02, between their accounts of this number.
    static String withBothNames(UUID id, String name, int account, String amount) {
        return withTxId(pacs008("M", transaction(id, "B03-" + account, "B02-" + account, amount)), name)
                .replace(STAMP, Instant.now().toString());
    }

    static String withoutUetr(String sent) {
        return sent.replaceFirst("<UETR>.*</UETR>", "");
    }

    String sendUnasked(String bank, String xml) throws Exception {
        return String.join(
                ", ", statusesWithReasons(post(bank, "/v1/pacs.008", xml).text()));
    }

    /// From B03 to B02, between their accounts of this number.
    void transfer(Object id, int account, String reference) throws Exception {
        String json = "{'id':'%s','from':'B03-%d','to':'B02-%d','amount':'1.00','reference':'%s'}"
                .formatted(id, account, account, reference)
                .replace('\'', '"');
        assertEquals("applied", post("B03", "/v1/transfers", json).field("status"));
    }

    /// As release 5.0.0 paid a message under version 3 of the rules.
    meridian.client.Answer payWithAShortSeal(String xml, String from, String to, boolean isAccepted) throws Exception {
        ledger.awaitServing(GATEWAY);
        String bank = from.substring(0, 3);
        long payByMs = isAccepted ? System.currentTimeMillis() + 9_000 : Operation.NO_DEADLINE;
        var operations = new ShortForms(ledger.genesis(), ledger.saltKeysOf(bank))
                .of(xml, accountId(from), accountId(to), payByMs);
        return ledger.gatewayOf(bank)
                .submit(operations, Duration.ofMinutes(1))
                .get()
                .get(0);
    }

    private static AccountId accountId(String name) {
        return new AccountId(Integer.parseInt(name, 1, 3, 10) - 1, Long.parseLong(name.substring(4)));
    }
}
