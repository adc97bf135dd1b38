package meridian.testkit.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.UUID.randomUUID;
import static meridian.testkit.http.SmallLedger.GATEWAY;
import static meridian.testkit.iso.IsoDocuments.account;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.select;
import static meridian.testkit.iso.IsoDocuments.statusesWithReasons;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import meridian.gateway.iso.Pacs008;
import meridian.gateway.iso.SaltFile;
import meridian.gateway.iso.Seal;
import meridian.gateway.letter.SignedVerdict;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.json.Json;
import meridian.protocol.operation.Operation;
import meridian.protocol.proof.Verifier;
import meridian.protocol.wire.Reader;
import meridian.testkit.http.SmallLedger.Answer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// Ask, then pay, as two banks' systems see it. Each test has a payee of its own.
class InboxApiTest extends MessagesOverHttp {
    private static String fresh(String... transactions) {
        return stamped(Instant.now(), transactions);
    }

    private static String stamped(Instant time, String... transactions) {
        return pacs008("M", transactions).replace("2027-01-05T09:00:00Z", time.toString());
    }

    /// The limit is a minute here, so that a slow machine fails no test.
    private String endingIn(Duration left, String transaction) throws Exception {
        ledger.awaitServing(GATEWAY);
        return stamped(Instant.now().minusSeconds(60).plus(left), transaction);
    }

    private static String verdict(UUID uetr, String status, String more) {
        return """
                <Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10"><FIToFIPmtStsRpt>
                <GrpHdr><MsgId>V</MsgId><CreDtTm>2027-01-05T09:00:00Z</CreDtTm></GrpHdr>
                <TxInfAndSts><OrgnlUETR>%s</OrgnlUETR><TxSts>%s</TxSts>%s</TxInfAndSts></FIToFIPmtStsRpt></Document>
                """.formatted(uetr, status, more);
    }

    @BeforeAll
    void giveB03OneAccountForAllItsCustomers() throws Exception {
        ledger.stop(GATEWAY);
        var settings = (ObjectNode) Json.parse(Files.readAllBytes(ledger.settingsOf(GATEWAY)));
        settings.put("instant_limit_ms", 60_000).putArray("default_accounts").add("B03-99");
        Files.write(ledger.settingsOf(GATEWAY), Json.toBytes(settings));
        ledger.start(GATEWAY);
    }

    private List<String> send(String bank, String xml) throws Exception {
        Answer answer = post(bank, "/v1/messages", xml);
        assertEquals(200, answer.status(), answer.text());
        return statusesWithReasons(answer.text());
    }

    private void offer(String bank, String xml) throws Exception {
        ledger.awaitServing(GATEWAY);
        SmallLedger.await(
                "the offer is made",
                () -> ledger.asBank(bank, "/v1/messages?timeout_ms=50", xml)
                        .text()
                        .contains("under_way"));
    }

    private JsonNode next(String bank, String type, UUID id) throws Exception {
        var found = new ArrayList<JsonNode>();
        SmallLedger.await("a " + type + " in the inbox", () -> {
            for (JsonNode message :
                    ledger.asBank(bank, "/v1/inbox", null).json().path("messages")) {
                if (Json.text(message, "type").equals(type)
                        && Json.text(message, "id").equals(id.toString())) found.add(message);
            }
            return !found.isEmpty();
        });
        return found.getFirst();
    }

    private record Shown(UUID id, String sent, JsonNode offer) {}

    /// An offer that B02 has been shown, and that had a second or more left after `then`. It tries ever longer ones
    /// until the machine is quick enough for that.
    private Shown endingSoon(String to, Executable then, Executable undo) throws Throwable {
        for (Duration left = Duration.ofSeconds(3); ; left = left.multipliedBy(2)) {
            assertTrue(left.toSeconds() < 60, "no offer was shown in time");
            UUID id = randomUUID();
            ledger.awaitServing(GATEWAY);
            Instant last = Instant.now().plus(left).minusSeconds(1);
            String sent = endingIn(left, transaction(id, "B01-1", to, "1"));
            Optional<JsonNode> offer = Optional.empty();
            while (offer.isEmpty() && Instant.now().isBefore(last)) {
                var _ = ledger.asBank("B01", "/v1/messages?timeout_ms=50", sent);
                offer = ledger.asBank("B02", "/v1/inbox?timeout_ms=100", null)
                        .json()
                        .path("messages")
                        .valueStream()
                        .filter(each ->
                                each.has("ticket") && Json.text(each, "id").equals(id.toString()))
                        .findFirst();
            }
            if (offer.isEmpty()) continue;
            then.execute();
            if (Instant.now().isBefore(last)) return new Shown(id, sent, offer.get());
            undo.execute();
        }
    }

    private List<String> outcomeAt(String bank, UUID id) throws Exception {
        return statusesWithReasons(Json.text(next(bank, "pacs.002", id), "xml"));
    }

    private JsonNode proofOf(JsonNode offer) throws Exception {
        String path = "/v1/inbox/" + Json.text(offer, "ticket") + "/proof?timeout_ms=60000";
        SmallLedger.await("a proof", () -> ledger.asBank("B02", path, null).status() == 200);
        return ledger.asBank("B02", path, null).json();
    }

    private Verifier verifier() {
        return new Verifier(ledger.genesis(), Ed25519.SCHEME);
    }

    @Test
    void anAcceptedPaymentArrivesAndBothBanksCanProveIt() throws Exception {
        UUID id = randomUUID();
        String sent = fresh(
                transaction(id, "B01-1", "B02-1", "12.50").replace("<Dbtr/>", "<Dbtr><Nm>Zoë &amp; Søn</Nm></Dbtr>"));
        offer("B01", sent);
        JsonNode offer = next("B02", "pacs.008", id);
        assertEquals(List.of("Zoë & Søn"), select(Json.text(offer, "xml"), "pacs.008.001.08", "//Dbtr", "Nm"));
        assertEquals(
                List.of("B01", "12.50", "B02-1"),
                Stream.of("from", "amount", "account")
                        .map(field -> Json.text(offer, field))
                        .toList());
        assertEquals("1000.00", balance("B02-1"));
        assertEquals(
                202,
                ledger.asBank("B02", "/v1/inbox/" + Json.text(offer, "ticket"), null)
                        .status());

        assertEquals(List.of("PDNG accepted"), send("B02", withRefOf(offer, verdict(id, "ACCP", ""))));
        assertEquals(List.of("ACSC"), outcomeAt("B02", id));
        assertEquals(List.of("ACSC"), send("B01", sent));
        assertEquals(
                List.of("ACSC"),
                statusesWithReasons(post("B01", "/v1/pacs.008", sent).text()));
        assertEquals(
                "already_accepted",
                post("B02", "/v1/messages", verdict(id, "RJCT", "")).field("reason"));
        assertEquals("1012.50", balance("B02-1"));
        String spoiled = new StringBuilder(Json.text(offer, "ticket"))
                .replace(36, 68, "0".repeat(32))
                .toString();
        assertEquals(
                "invalid_ticket",
                ledger.asBank("B02", "/v1/inbox/" + spoiled, null).field("reason"));

        var paid =
                (Operation.Transfer) verifier().receipt(proofOf(offer)).value().operation();
        var read = Pacs008.read(Json.text(offer, "xml").getBytes(UTF_8), null, 1)
                .messages()
                .getFirst()
                .transactions()
                .getFirst();
        assertTrue(Seal.binds(paid.reference(), HexFormat.of().parseHex(Json.text(offer, "salt")), read.content()));
        assertEquals(
                paid,
                verifier()
                        .receipt(ledger.asBank("B01", "/v1/transfers/" + id + "/receipt?timeout_ms=60000", null)
                                .json())
                        .value()
                        .operation());
    }

    @Test
    void aRejectionGivesThePayerItsReasonSignedAndHidesItFromTheLedger() throws Exception {
        UUID id = randomUUID();
        String sent = fresh(transaction(id, "B01-1", "B02-2", "1"));
        var waiting = new FutureTask<>(() -> post("B01", "/v1/messages", sent).text());
        Thread.startVirtualThread(waiting);
        JsonNode offer = next("B02", "pacs.008", id);
        assertEquals(
                List.of("PDNG rejected"),
                send("B02", verdict(id, "RJCT", "<StsRsnInf><Rsn><Cd>FRAD</Cd></Rsn></StsRsnInf>")));

        assertEquals(List.of("RJCT FRAD"), statusesWithReasons(waiting.get()));
        assertEquals(List.of("RJCT FRAD"), outcomeAt("B02", id));
        assertEquals(
                List.of("RJCT FRAD"),
                statusesWithReasons(post("B01", "/v1/pacs.008", sent).text()));
        var cancel =
                (Operation.Cancel) verifier().receipt(proofOf(offer)).value().operation();
        assertFalse(new String(cancel.reference().bytes(), UTF_8).contains("FRAD"));
        SignedVerdict signed = Reader.decode(
                Base64.getDecoder()
                        .decode(select(waiting.get(), "pacs.002.001.10", "//Vrdct", ".")
                                .getFirst()),
                SignedVerdict::read);
        assertEquals(
                List.of(Json.text(offer, "ref"), "FRAD"),
                List.of(signed.word().ref().toString(), signed.word().code()));
        assertTrue(signed.isUnderItsStamp()
                && signed.stamp().isValid(ledger.genesis().domain(Ed25519.SCHEME)));
        assertTrue(ledger.genesis().roster().mayPay(1, signed.stamp().key()));
    }

    @Test
    void silenceEndsInACertifiedRejectionAtBothBanks() throws Throwable {
        Shown shown = endingSoon("B02-3", () -> {}, () -> {});
        UUID id = shown.id();
        String sent = shown.sent();

        assertEquals(List.of("RJCT AB05"), send("B01", sent));
        assertEquals("RJCT", Json.text(next("B02", "pacs.002", id), "status"));
        assertTrue(send("B02", verdict(id, "ACCP", "")).getFirst().startsWith("RJCT"));
        assertEquals(
                "cancelled",
                ledger.asBank("B01", "/v1/transfers/" + id + "?timeout_ms=60000", null)
                        .field("status"));
        assertEquals(
                List.of("RJCT TM01"),
                send("B01", endingIn(Duration.ofMinutes(-1), transaction(randomUUID(), "B01-1", "B02-3", "1"))));
        assertEquals("1000.00", balance("B02-3"));
    }

    @Test
    void aTicketGivesTheOutcomeAndItsProofAfterBothGatewaysAreLost() throws Throwable {
        Shown shown = endingSoon("B02-4", () -> ledger.stop(GATEWAY), () -> ledger.start(GATEWAY));
        UUID id = shown.id();
        JsonNode offer = shown.offer();
        ledger.start(GATEWAY);

        var cancel =
                (Operation.Cancel) verifier().receipt(proofOf(offer)).value().operation();
        assertEquals(id, cancel.id());
        assertEquals(
                List.of("RJCT TM01"),
                statusesWithReasons(post("B01", "/v1/pacs.008", fresh(transaction(id, "B01-1", "B02-4", "1")))
                        .text()));
        assertEquals(
                "RJCT",
                ledger.asBank("B02", "/v1/inbox/" + Json.text(offer, "ticket"), null)
                        .field("status"));
    }

    @Test
    void aPaymentThatWasCreditedIsRefusedFromAnyOtherBank() throws Exception {
        UUID id = randomUUID();
        assertEquals(
                List.of("ACSC"),
                statusesWithReasons(post("B01", "/v1/pacs.008", fresh(transaction(id, "B01-1", "B02-5", "1")))
                        .text()));
        assertEquals(200, ledger.asBank("B02", "/v1/inbox?timeout_ms=0", null).status());

        assertEquals(List.of("RJCT AM05"), send("B03", fresh(transaction(id, "B03-1", "B02-5", "1"))));
        assertEquals("1001.00", balance("B02-5"));
    }

    @Test
    void aPayerThatPaysOtherwiseThanItOfferedIsNotReportedAsHavingPaid() throws Exception {
        UUID less = payInstead("B02-8", "0.01");
        UUID elsewhere = payInstead("B02-9", "100.00");
        var heard = new TreeSet<String>();
        SmallLedger.await("both outcomes", () -> {
            for (JsonNode message :
                    ledger.asBank("B02", "/v1/inbox", null).json().path("messages")) {
                if (message.has("status")
                        && Set.of(less, elsewhere).contains(UUID.fromString(Json.text(message, "id"))))
                    heard.add(Json.text(message, "status") + " "
                            + message.path("reason").asString(""));
            }
            return heard.size() >= 2;
        });

        assertEquals(Set.of("ACSC paid_to_another_account", "RJCT id_reused"), heard);
    }

    @Test
    void aPayeeCanProveThatAnOfferedIdPaidAThirdBank() throws Exception {
        UUID id = randomUUID();
        offer("B01", fresh(transaction(id, "B01-38", "B02-38", "100")));
        JsonNode offer = next("B02", "pacs.008", id);
        ObjectNode other = Json.object()
                .put("id", id.toString())
                .put("from", "B01-38")
                .put("to", "B03-38")
                .put("amount", "1.00");
        assertEquals("applied", post("B01", "/v1/transfers", other.toString()).field("status"));

        JsonNode proof = proofOf(offer);

        verifier().receipt(proof);
        assertEquals("B03-38", Json.text(proof, "to"));
    }

    /// Offers 100.00 for B02-8, and then pays by JSON under that offer's id and seal.
    private UUID payInstead(String to, String amount) throws Exception {
        UUID id = randomUUID();
        String sent = fresh(transaction(id, "B01-8", "B02-8", "100"));
        offer("B01", sent);
        var _ = next("B02", "pacs.008", id);
        var read = Pacs008.read(sent.getBytes(UTF_8), null, 1)
                .messages()
                .getFirst()
                .transactions()
                .getFirst();
        Seal seal =
                SaltFile.open("B01", directory.resolveSibling("B01.payment")).seal(read.content());
        ObjectNode transfer = Json.object()
                .put("kind", "transfer")
                .put("id", id.toString())
                .put("from", "B01-8")
                .put("to", to)
                .put("amount", amount)
                .put("reference", "0c00" + seal.reference().hex().substring(4));
        assertEquals(
                "applied", post("B01", "/v1/operations", transfer.toString()).field("status"));
        return id;
    }

    @Test
    void eachBankOfABulkSeesOnlyItsOwnAndNamesItsAccount() throws Exception {
        List<UUID> ids = Stream.generate(UUID::randomUUID).limit(5).toList();
        String sent = fresh(
                transaction(ids.get(0), "B01-1", "B03-6", "1").replace("B03-6", "771234"),
                transaction(ids.get(1), "B01-1", "B02-6", "2").replace("B02-6", "881234"),
                transaction(ids.get(2), "B01-1", "B02-6", "3").replace("B02-6", "991234"),
                transaction(ids.get(3), "B01-1", "B02-6", "5000"),
                transaction(ids.get(4), "B01-1", "B01-6", "4"),
                transaction(ids.get(4), "B01-1", "B01-6", "4"));
        offer("B01", sent);
        assertEquals(
                List.of("771234"),
                select(Json.text(next("B03", "pacs.008", ids.get(0)), "xml"), "pacs.008.001.08", "//CdtrAcct", "."));
        List<String> banks = List.of("B03", "B02", "B02", "B02", "B01");
        for (int i = 0; i < ids.size(); i++) {
            JsonNode offer = next(banks.get(i), "pacs.008", ids.get(i));
            if (i == 1 || i == 4) assertEquals(i == 4, offer.has("account"));
            String named = "<OrgnlTxRef><CdtrAcct><Id>" + account("B02-6") + "</Id></CdtrAcct></OrgnlTxRef>";
            String said = withRefOf(offer, verdict(ids.get(i), "ACCP", i == 1 ? named : ""));
            String bank = banks.get(i);
            SmallLedger.await(
                    "the verdict is taken",
                    () -> post(bank, "/v1/messages", said).status() == 200);
        }

        assertEquals(
                List.of("ACSC", "ACSC", "RJCT AC03", "RJCT AM04", "ACSC", "PDNG possible_duplicate"),
                send("B01", sent));
        assertEquals(List.of("RJCT AM04"), outcomeAt("B02", ids.get(3)));
        assertEquals(
                List.of("1001.00", "1002.00", "1004.00"),
                List.of(balance("B03-99"), balance("B02-6"), balance("B01-6")));
    }

    @Test
    void anyOtherMessageGetsItsCause() throws Exception {
        String reversal =
                "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:pacs.007.001.08'><FIToFIPmtRvsl>%s</FIToFIPmtRvsl></Document>"
                        .formatted(fresh(transaction(randomUUID(), "B01-1", "B02-7", "1")));
        Map<String, String> causes = Map.of(
                reversal,
                "400 unsupported_message",
                "<Nothing/>",
                "400 malformed_message",
                "{}",
                "400 malformed_message",
                verdict(randomUUID(), "PDNG", ""),
                "400 not_a_verdict",
                verdict(randomUUID(), "RJCT", "<StsRsnInf><Rsn><Cd>no way</Cd></Rsn></StsRsnInf>"),
                "400 malformed_message",
                verdict(randomUUID(), "ACCP", ""),
                "404 unknown_payment",
                fresh(transaction(randomUUID(), "B03-1", "B02-7", "1")),
                "403 foreign_account");
        for (var cause : causes.entrySet()) {
            Answer answer = post("B01", "/v1/messages", cause.getKey());
            assertEquals(cause.getValue(), answer.status() + " " + answer.field("reason"), answer.text());
        }
        assertEquals(403, ledger.asBank("B02/read", "/v1/inbox", null).status());
        assertEquals(400, ledger.asBank("B02", "/v1/inbox/12", null).status());
        assertEquals("1000.00", balance("B02-7"));
    }
}
