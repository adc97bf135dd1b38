package meridian.testkit.live;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.gateway.iso.Drafts;
import meridian.gateway.json.Invalid;
import meridian.gateway.letter.SignedVerdict;
import meridian.gateway.letter.Ticket;
import meridian.gateway.sdk.InboxMessage;
import meridian.gateway.sdk.Sent;
import meridian.protocol.json.Json;
import meridian.protocol.wire.Reader;
import meridian.testkit.iso.IsoDocuments;
import meridian.transport.process.KeyFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Timeout(300)
class SdkMessagesTest extends EmbeddedBanks {
    @Test
    void bothSidesHearOneOutcomeAndCanProveIt() throws Exception {
        for (var story : List.of(
                List.of("1.00", "", "ACSC", ""),
                List.of("1.00", "AC04", "RJCT", "AC04"),
                List.of("99999999.00", "", "RJCT", "AM04"))) {
            Settled settled = settle(story.get(0), story.get(1));
            var expected = story.subList(2, 4);
            assertEquals(
                    expected,
                    List.of(
                            settled.sent().first().status(),
                            settled.sent().first().code()));
            assertEquals(
                    expected,
                    List.of(settled.outcome().status(), settled.outcome().text("code")));
            var proven = verify(settled.ofPayer()).value().status();
            assertEquals(expected, List.of(proven.status(), proven.code()));
            var atPayee = verify(settled.ofPayee()).value().status();
            assertEquals(List.of(proven.status(), proven.detail()), List.of(atPayee.status(), atPayee.detail()));
            assertEquals(
                    story.get(1),
                    requireNonNull(verify(settled.ofPayer()).value().word()).code());
        }
    }

    @Test
    void aProofWithAnyPartChangedOrBorrowedProvesNothing() throws Exception {
        JsonNode other = settle("2.00", "").ofPayer();
        for (String code : List.of("", "AC04")) {
            JsonNode proof = settle("2.00", code).ofPayer();
            String message = Json.text(proof, "message");
            assertFails(proof, "not the transaction", json -> json.put("message", message.replace("B02-1", "B02-9")));
            assertFails(proof, "not its salt", json -> json.set("salt", other.get("salt")));
            assertFails(proof, " id", json -> json.set("message", other.get("message")));
            assertFails(proof, " id", json -> json.set("receipt", other.get("receipt")));
            assertFails(proof, "another payment", json -> json.set("verdict", other.get("verdict")));
            assertFails(proof, "older than", json -> json.set("roster", other.get("roster")));
            assertFails(proof, "goes with", json -> json.remove("roster"));
            assertFails(proof, "verdict", json -> json.put("verdict", "?"));
            assertFails(proof, "status", json -> json.put("status", "ACSC"));

            var real = Reader.decode(Base64.getDecoder().decode(Json.text(proof, "verdict")), SignedVerdict::read);
            var reworded = new SignedVerdict.Word(real.word().ref(), "FRAD", 0, 0);
            assertFails(proof, "signature is false", saying(new SignedVerdict(reworded, real.path(), real.stamp())));
            var payersKey = KeyFile.read(dir.resolve("cluster/banks/B01/payment.key"));
            var root = real.stamp().root();
            var stamp = new SignedVerdict.Stamp(
                    root, payersKey.key(), verifier.epochs().domain().sign(payersKey, root));
            assertFails(proof, "not its bank's", saying(new SignedVerdict(real.word(), real.path(), stamp)));
        }
    }

    @Test
    void aReturnIsPaidOnceUnderItsIdAndBothSidesCanProveIt() throws Exception {
        UUID original = settle("9.00", "").id();
        Supplier<byte[]> draft = () -> Drafts.returnOf(original, "R-1", new BigDecimal("4.00"), "EUR", "AC04");
        byte[] xml = draft.get();
        Sent sent = payee.send(xml, PATIENCE);
        assertEquals("ACSC", sent.first().status());
        assertEquals(sent.first(), payee.send(draft.get(), PATIENCE).first());
        InboxMessage told = await(payer, InboxMessage::isPaidUnasked);
        assertEquals(original.toString(), told.text("original_id"));
        for (JsonNode proof : List.of(
                payee.proofs(xml, sent).values().iterator().next(),
                payer.proof(told).orElseThrow()))
            assertTrue(verify(proof).statement().startsWith("ACSC: B02 has paid"));
        assertOnlyItsMessageVerifies(payer.proof(told).orElseThrow(), "AC04");
    }

    @Test
    void theProofOfARejectedReturnPassesHoweverItNamesItsPaymentAndOnlyWithItsPointer() throws Exception {
        Settled paid = settle("9.00", "");
        var proofs = new ArrayList<JsonNode>();
        for (String name : List.of("P-1", "P-2")) {
            byte[] xml = new String(Drafts.returnOf(paid.id(), name, BigDecimal.TEN, "EUR", "AC04"), UTF_8)
                    .replaceFirst(
                            "<OrgnlUETR>.*</OrgnlUETR>",
                            "<OrgnlClrSysRef>" + paid.sent().first().position() + "</OrgnlClrSysRef>")
                    .getBytes(UTF_8);
            proofs.addAll(payee.proofs(xml, payee.send(xml, PATIENCE)).values());
            assertEquals("AM09", verify(proofs.getLast()).value().status().code());
        }

        assertFails(proofs.getFirst(), "another id", json -> json.remove("pointer"));
        assertFails(
                proofs.getFirst(),
                "another id",
                json -> json.set("pointer", proofs.getLast().get("pointer")));
        assertFails(
                proofs.getFirst(), "only points", json -> json.put("salt", "").set("receipt", json.remove("pointer")));
    }

    /// The payer uses the id of its offer of 10.00 for a plain transfer, with none or a part of the offer's seal.
    @ParameterizedTest
    @CsvSource({
        "11.00, 0, RJCT AM05",
        "10.00, 0, B01 has used up",
        "11.00, 24, RJCT AM05",
        "10.00, 24, B01 has used up",
        "10.00, 32, ACSC"
    })
    void thePayeeCanProveWhateverThePayerDoesWithTheIdOfAnOffer(String amount, int bytesOfSeal, String proven)
            throws Exception {
        InboxMessage offer = offerAndPayByHand(amount, seal -> seal.substring(0, 2 * bytesOfSeal));

        String statement = verify(payee.proof(offer).orElseThrow()).statement();
        assertTrue(statement.startsWith(proven), statement);
    }

    @Test
    void aSealThatKeepsOnly144BitsPaysNoOfferAndProvesNothing() throws Exception {
        InboxMessage offer = offerAndPayByHand("10.00", seal -> "1000" + seal.substring(4, 48) + "5a".repeat(8));
        assertEquals(
                "paid_under_another_ref", payee.outcome(offer).orElseThrow().text("reason"));

        JsonNode proof = ((ObjectNode) payee.proof(offer).orElseThrow()).put("salt", offer.text("salt"));
        assertFails(proof, "only a part of the seal's hash", _ -> {});
        Launcher.run(verifyMessage(proof)).failedWith("only a part of the seal's hash");
    }

    @Test
    void aProofIsRefusedIfItsMessageHasGainedWhatTheSealDoesNotCover() throws Exception {
        JsonNode proof = settle("10.00", "").ofPayee();
        String message = Json.text(proof, "message");
        String hidden = "<Txs><CdtTrfTxInf></CdtTrfTxInf></Txs>";
        var causes = Map.of(
                "<CtrlSum>99999</CtrlSum></GrpHdr>",
                "totals",
                "</GrpHdr><RmtInf>Invoice 99</RmtInf>",
                "RmtInf beside its transaction",
                hidden + "</GrpHdr>",
                "a second CdtTrfTxInf",
                "</GrpHdr><SplmtryData>" + hidden + "</SplmtryData>",
                "a second CdtTrfTxInf");
        causes.forEach((added, cause) ->
                assertFails(proof, cause, json -> json.put("message", message.replace("</GrpHdr>", added))));
    }

    @Test
    void aPayerCannotSpoilEitherProofByWhatItAddsOutsideTheSeal() throws Exception {
        String hidden = "<Txs><CdtTrfTxInf></CdtTrfTxInf></Txs>";
        Settled settled = settle("1.00", "", xml -> xml.replace("</GrpHdr>", hidden + "</GrpHdr><Note>99</Note>"));
        for (JsonNode proof : List.of(settled.ofPayer(), settled.ofPayee())) {
            assertTrue(verify(proof).statement().startsWith("ACSC"));
            assertFalse(Json.text(proof, "message").contains("Note"));
        }
    }

    @Test
    void anAcceptanceThatHadEndedIsNoConsentToTheTransfer() throws Exception {
        var proof = (ObjectNode) settle("2.00", "").ofPayer();
        assertFalse(verify(proof).statement().contains("had ended"));
        var real = Reader.decode(Base64.getDecoder().decode(Json.text(proof, "verdict")), SignedVerdict::read)
                .word();
        var payeesKey = KeyFile.read(dir.resolve("cluster/banks/B02/payment.key"));
        var lapsed = new SignedVerdict.Word(real.ref(), "", real.account(), 1);
        saying(SignedVerdict.signAll(1, List.of(lapsed), verifier.epochs().domain(), payeesKey)
                        .getFirst())
                .accept(proof);

        assertTrue(
                verify(proof).statement().contains("had ended"), verify(proof).statement());
        assertNull(verify(proof).value().word());
    }

    @Test
    void aBanksOwnCancelDoesNotPassForTheRejectionOfAnothersMessage() throws Exception {
        Settled rejected = settle("2.00", "AC04");
        var proof = ((ObjectNode) rejected.ofPayee()).put("salt", "");
        assertFalse(verify(proof).statement().contains("as its payer"));
        byte[] anothers = Drafts.payment(rejected.id(), "B03-1", "B02-1", BigDecimal.TWO, "EUR", Instant.now());

        String statement =
                verify(proof.put("message", new String(anothers, UTF_8))).statement();
        assertTrue(statement.contains("names another bank as its payer"), statement);
    }

    /// Offers 10.00, and uses its id for a plain transfer whose reference is made of the offer's seal.
    private static InboxMessage offerAndPayByHand(String amount, UnaryOperator<String> ofSeal) throws Exception {
        UUID id = UUID.randomUUID();
        var _ = payer.sendOnce(payment(id, "B02-1", "10.00"), Duration.ofMillis(100));
        InboxMessage offer =
                await(payee, each -> each.isOffer() && each.id().orElseThrow().equals(id));
        String reference =
                ofSeal.apply(Ticket.parse(offer.text("ticket")).seal().hex());
        Path file = Files.writeString(
                dir.resolve("instead.csv"),
                "id,from,to,amount,reference\n%s,B01-1,B02-1,%s,%s\n".formatted(id, amount, reference));
        cluster.run("submit", file).succeeded();
        var _ = await(payee, each -> each.isOutcome() && each.ref().equals(offer.ref()));
        return offer;
    }

    @Test
    void aPayerCanProveThatItsIdWasReusedButNotThatAnUnusedOneWas() throws Exception {
        UUID id = UUID.randomUUID();
        Path plain =
                Files.writeString(dir.resolve("first.csv"), "id,from,to,amount\n%s,B04-1,B05-2,1.00\n".formatted(id));
        cluster.run("submit", plain).succeeded();
        Path file = Files.write(
                dir.resolve("reused.xml"), Drafts.payment(id, "B04-1", "B05-2", BigDecimal.TEN, "EUR", Instant.now()));
        Path report = dir.resolve("reused.report.xml");

        cluster.run("message send B04", file, "--proofs", dir, "--report", report)
                .failedWith("has paid at");
        assertEquals(
                "AM05",
                verify(Json.parse(Files.readAllBytes(dir.resolve(id + ".json"))))
                        .value()
                        .status()
                        .code());

        // As when a copy is rejected because another id has paid.
        Files.writeString(report, Files.readString(report).replaceFirst("<StsId>.{8}", "<StsId>12345678"));
        Path none = dir.resolve("none");
        cluster.run("message prove B04", file, report, "--proofs", none).failedWith("has paid at");
        assertEquals(List.of(), List.of(none.toFile().list()));
    }

    @Test
    void aPaymentsProofWithoutItsSaltShowsNoRejection() throws Exception {
        var proof = (ObjectNode) settle("2.00", "").ofPayee();
        assertEquals("PDNG", verify(proof.put("salt", "")).value().status().status());
    }

    @Test
    void aFileWithAMessageThatIsNotHandledFailsTheCommand() throws Exception {
        String both = Stream.of(
                        payment(UUID.randomUUID(), "B02-1", "0"),
                        Drafts.returnOf(UUID.randomUUID(), "R", BigDecimal.ONE, "EUR", "AC04"))
                .map(xml -> new String(xml, UTF_8).replaceFirst("<[?].*?[?]>", ""))
                .collect(Collectors.joining("", "<File>", "</File>"));

        assertEquals(
                List.of("zero_amount", "not_handled"),
                payer.send(both.getBytes(UTF_8), PATIENCE).statuses().stream()
                        .map(Sent.Status::reason)
                        .toList());
        cluster.run("message send B01", Files.writeString(dir.resolve("both.xml"), both))
                .failedWith("only the file's pacs.008");
    }

    @Test
    void aPaymentWithNoUetrIsReturnedOnceByTheDraftsOfEitherRelease() throws Exception {
        UUID id = UUID.fromString("56d6bc36-6e9f-8b11-8000-000000000001");
        Path file =
                Files.writeString(dir.resolve("plain.csv"), "id,from,to,amount\n%s,B04-1,B02-1,9.00\n".formatted(id));
        cluster.run("submit", file).succeeded();
        byte[] draft = Drafts.returnOf(id, "N-1", BigDecimal.ONE, "EUR", "AC04");
        String former = new String(draft, UTF_8)
                .replaceFirst("<OrgnlClrSysRef>.*</OrgnlClrSysRef>", "<OrgnlUETR>" + id + "</OrgnlUETR>");

        Sent.Status paid = payee.send(former.getBytes(UTF_8), PATIENCE).first();
        assertEquals("ACSC", paid.status());
        assertEquals(paid, payee.send(draft, PATIENCE).first());

        Files.writeString(file, "id,from,to,amount\n%s,B05-1,B02-1,0.01\n".formatted(id));
        cluster.run("submit", file).succeeded();
        cluster.run("message return B02 " + id + " 2.00 --id N-2 --payer B04").succeeded();
    }

    @Test
    void aRespelledResendKeepsTheProofThatHasASalt() throws Exception {
        UUID id = UUID.randomUUID();
        Path plain =
                Files.writeString(dir.resolve("paid.csv"), "id,from,to,amount\n%s,B04-1,B02-1,9.00\n".formatted(id));
        cluster.run("submit", plain).succeeded();
        String draft = new String(Drafts.returnOf(id, "S-1", BigDecimal.ONE, "EUR", "AC04"), UTF_8);
        Path proofs = dir.resolve("respelled");

        for (String date : List.of("2026-01-05", "2026-01-05Z")) {
            String dated = draft.replace(
                    "</RtrdIntrBkSttlmAmt>", "</RtrdIntrBkSttlmAmt><IntrBkSttlmDt>" + date + "</IntrBkSttlmDt>");
            cluster.run("message send B02", Files.writeString(dir.resolve("dated.xml"), dated), "--proofs", proofs)
                    .succeeded();
            JsonNode proof =
                    Json.parse(Files.readAllBytes(proofs.toFile().listFiles()[0].toPath()));
            assertEquals("ACSC", verify(proof).value().status().status(), date);
        }
    }

    @Test
    void theQueuesCancelSpeaksOfAnIdAndRejectsNoPayment() throws Exception {
        UUID id = UUID.randomUUID();
        assertTrue(cluster.run("queue cancel B04 " + id).succeeded().contains(id + ",cancelled"));
    }

    @Test
    void aSandboxsBanksPayEachOtherWithoutNamingAnAccount() throws Exception {
        String bank = "<FinInstnId><ClrSysMmbId><MmbId>%s</MmbId></ClrSysMmbId></FinInstnId>";
        UUID id = UUID.randomUUID();
        assertEquals(200, cluster.get("B05", "/v1/inbox?timeout_ms=0").code());
        Path transfer = Files.writeString(dir.resolve("transfer.xml"), """
                <FICdtTrf><GrpHdr><MsgId>M</MsgId><CreDtTm>%s</CreDtTm><NbOfTxs>1</NbOfTxs></GrpHdr><CdtTrfTxInf>
                <PmtId><EndToEndId>LOAN</EndToEndId><UETR>%s</UETR></PmtId><IntrBkSttlmAmt Ccy="EUR">3</IntrBkSttlmAmt>
                <Dbtr>%s</Dbtr><Cdtr>%s</Cdtr></CdtTrfTxInf></FICdtTrf>
                """.formatted(
                        Instant.now().plusSeconds(50), id, bank.formatted("B04"), bank.formatted("B05")));
        cluster.run("message send B04", transfer, "--proofs", dir).succeeded();
        JsonNode proof = Json.parse(Files.readAllBytes(dir.resolve(id + ".json")));
        assertEquals("B05-1", Json.text(proof.path("receipt"), "to"));
        assertOnlyItsMessageVerifies(proof, "LOAN");

        String none = "<Id><Othr><Id>NOTPROVIDED</Id></Othr></Id>";
        String asPayment = Json.text(proof, "message")
                .replace("FICdtTrf", "FIToFICstmrCdtTrf")
                .replace("</CdtTrfTxInf>", """
                        <DbtrAgt>%s</DbtrAgt><DbtrAcct>%s</DbtrAcct><CdtrAgt>%s</CdtrAgt><CdtrAcct>%s</CdtrAcct>
                        <FICdtTrf/></CdtTrfTxInf>""".formatted(bank.formatted("B04"), none, bank.formatted("B05"), none));
        assertFails(proof, "holds a FICdtTrf", json -> json.put("message", asPayment));
        assertFails(proof, "holds a TxInf", json -> json.put("message", asPayment.replace("<FICdtTrf/>", "<TxInf/>")));
    }

    private static void assertOnlyItsMessageVerifies(JsonNode proof, String word) throws Exception {
        Launcher.run(verifyMessage(proof)).succeeded();
        JsonNode changed = ((ObjectNode) proof.deepCopy())
                .put("message", Json.text(proof, "message").replace(word, "FRAD"));
        Launcher.run(verifyMessage(changed)).failedWith("not the transaction that was paid");
    }

    private static Object[] verifyMessage(JsonNode proof) throws Exception {
        Path message = Files.writeString(dir.resolve("message.xml"), Json.text(proof, "message"));
        Path receipt = Files.write(dir.resolve("receipt.json"), Json.toBytes(proof.path("receipt")));
        return new Object[] {
            "verify-message",
            message,
            "--receipt",
            receipt,
            "--salt",
            Json.text(proof, "salt"),
            "--genesis",
            cluster.files().genesisFile()
        };
    }

    @Test
    void aRecallIsPendingUntilTheOtherBankTakesIt() throws Exception {
        String agent = "<Agt><FinInstnId><ClrSysMmbId><MmbId>%s</MmbId></ClrSysMmbId></FinInstnId></Agt>";
        Path recall = Files.writeString(
                dir.resolve("recall.xml"),
                "<FIToFIPmtCxlReq><Assgnmt><Id>C-1</Id><Assgnr>" + agent.formatted("B04") + "</Assgnr><Assgne>"
                        + agent.formatted("B02")
                        + "</Assgne></Assgnmt><Undrlyg><TxInf><OrgnlTxId>T</OrgnlTxId></TxInf></Undrlyg></FIToFIPmtCxlReq>");
        cluster.run("message send B04 --timeout 1", recall).failedWith("pending");
        var sent = begin(() -> cluster.run("message send B04", recall).succeeded());
        assertEquals("B04", await(payee, each -> each.type().equals("camt.056")).from());
        assertFalse(sent.isDone(), "its page has no ack yet");
        for (long ack = 0; !sent.isDone(); )
            ack = payee.inbox(ack, Duration.ofMillis(200)).ack();
        assertTrue(sent.get().contains("delivered"));
    }

    @Test
    void theCommandsProveWhatTheSdkSentButNotWithAnothersReport() throws Exception {
        Settled settled = settle("1.00", "");
        Path report =
                Files.writeString(dir.resolve("report.xml"), settled.sent().text());
        Path own = Files.write(dir.resolve("own.xml"), payment(settled.id(), "B02-1", "1.00"));
        Path other = Files.write(dir.resolve("other.xml"), payment(UUID.randomUUID(), "B02-1", "1.00"));
        cluster.run("message prove B01", own, report, "--proofs", dir).succeeded();
        cluster.run("message prove B01", other, report, "--proofs", dir).failedWith("another id");
        JsonNode proof = Json.parse(Files.readAllBytes(dir.resolve(settled.id() + ".json")));
        assertTrue(verify(proof).statement().contains("B02 accepted it for B02-1"));
    }

    @Test
    void whatIsRefusedNamesItsCause() {
        assertEquals(
                "malformed_message",
                assertThrows(Invalid.class, () -> payer.send("<a>".getBytes(UTF_8), PATIENCE))
                        .reason());
        assertEquals(
                "unknown_payment",
                assertThrows(Invalid.class, () -> payee.accept("MRD" + "0".repeat(32)))
                        .reason());
    }

    @Test
    void theCommandsStoreAnOfferAndAnswerItByItsRef() throws Exception {
        for (String answer : List.of("accept B03 %s --account B03-7", "reject B03 %s AC06")) {
            UUID id = UUID.randomUUID();
            Future<Sent> sent = begin(() -> payer.send(payment(id, "B03-1", "3.00"), PATIENCE));
            List<String> offers = List.of();
            while (offers.isEmpty() && !sent.isDone()) {
                offers = cluster.run("message inbox B03 --out", dir.resolve("inbox"))
                        .succeeded()
                        .lines()
                        .filter(row -> row.startsWith("pacs.008") && row.contains(id.toString()))
                        .toList();
            }
            String ref = offers.getFirst().split(",", -1)[1];
            assertTrue(Files.readString(dir.resolve("inbox/" + ref + ".pacs.008.xml"))
                    .contains("B03-1"));
            String said = cluster.run("message " + String.format(answer, ref)).succeeded();
            String expected = answer.startsWith("accept") ? "ACSC," : "RJCT,AC06";
            assertTrue(said.contains(id + "," + expected), said);
            assertEquals(
                    expected,
                    sent.get().first().status() + "," + sent.get().first().code());
            if (answer.startsWith("accept")) assertThatAStatusWhichIsNotTakenFailsTheCommand(ref);
        }
        assertEquals("100003.00", cluster.balance("B03-7"));
        cluster.run("message accept B03 MRD00 --account B02-7").failedWith("not an account of B03");
        cluster.run("message accept B03 MRD00").failedWith("no offer agrees");
    }

    /// @param ref of an offer that B03 has accepted
    private static void assertThatAStatusWhichIsNotTakenFailsTheCommand(String ref) throws Exception {
        String row = "<TxInfAndSts><TxSts>%s</TxSts><AcctSvcrRef>%s</AcctSvcrRef></TxInfAndSts>";
        var advice = Map.of(row.formatted("RJCT", ref), "pacs.004", row.formatted("ACTC", "MRD0"), "send ACCP or RJCT");
        for (var each : advice.entrySet()) {
            String report = "<FIToFIPmtStsRpt>" + row.formatted("ACCP", ref) + each.getKey() + "</FIToFIPmtStsRpt>";
            cluster.run("message send B03 --timeout 2", Files.writeString(dir.resolve("verdicts.xml"), report))
                    .failedWith(each.getValue());
        }
    }

    @Test
    void everyDraftIsValidByItsSchema() throws Exception {
        assertEquals(List.of("B02"), select(payment(UUID.randomUUID(), "B02-1", "1"), "pacs.008.001.08", "//CdtrAgt"));
        assertEquals(List.of("B02-7"), select(Drafts.acceptance("MRD0", "B02-7"), "pacs.002.001.10", "//CdtrAcct"));
        assertEquals(List.of("AC04"), select(Drafts.rejection("MRD0", "AC04"), "pacs.002.001.10", "//Rsn"));
        assertEquals(
                List.of("<R&1>"),
                select(
                        Drafts.returnOf(UUID.randomUUID(), "<R&1>", BigDecimal.ONE, "EUR", "AC04"),
                        "pacs.004.001.09",
                        "//RtrId"));
        assertEquals(
                List.of("B01"),
                select(
                        Drafts.returnOf(new UUID(0x8000, 1), "B01", "R", BigDecimal.ONE, "EUR", "AC04"),
                        "pacs.004.001.09",
                        "//InstdAgt"));
    }

    private static List<String> select(byte[] draft, String schema, String nodes) throws Exception {
        return IsoDocuments.select(new String(draft, UTF_8), schema, nodes, ".");
    }
}
