package meridian.testkit.http;

import static java.util.UUID.randomUUID;
import static meridian.testkit.http.SmallLedger.GATEWAY;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.util.List;
import java.util.UUID;
import meridian.gateway.store.SandboxFile;
import meridian.testkit.ExpectedFailure;
import meridian.testkit.KnownBug;
import meridian.transport.process.DurableFiles;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A paid message is final only on evidence, and its receiver can read it. One disk serves all banks, so only an
/// acknowledgement makes a message safe.
class SafeLettersApiTest extends FollowUpsOverHttp {
    private static final String NOT_SAVED = "PDNG message_not_saved";
    private static final String OF_A_STATUS = " xmlns='urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10'>";

    @BeforeAll
    void endTheSandbox() throws Exception {
        ledger.stop(GATEWAY);
        Files.delete(directory.resolveSibling(SandboxFile.NAME));
        ledger.start(GATEWAY);
    }

    /// It does not wait all the time in which a second disk may turn up.
    private void awaitStatus(String status, String bank, String xml) throws Exception {
        ledger.awaitServing(GATEWAY);
        SmallLedger.await(status, () -> {
            return ledger.asBank(bank, "/v1/messages?timeout_ms=500", xml)
                    .text()
                    .contains(status);
        });
    }

    private void acknowledgeUntilFinal(String receiver, String sender, String xml) throws Exception {
        var ack = new String[] {"0"};
        SmallLedger.await("it is taken, and so final", () -> {
            ack[0] = ledger.asBank(receiver, "/v1/inbox?timeout_ms=100&ack=" + ack[0], null)
                    .field("ack");
            return send(sender, xml).equals("ACSC");
        });
    }

    private static String returnOf(UUID payment, String version, String party) {
        String charges = tag("ChrgsInf", "<Amt Ccy='EUR'>1</Amt>" + agent(party, "B02"));
        return pacs004("M", part("R", payment, "4", charges)).replace("001.10", "001." + version);
    }

    @Test
    void aReturnThatIsResentInAnotherVersionIsFinalOnlyOnceItsMessageIsSafe() throws Exception {
        UUID payment = pay(randomUUID(), "B03-1", "B02-1", "5");
        String converted = returnOf(payment, "09", "Agt");
        awaitStatus("message_not_saved", "B02", returnOf(payment, "02", "Pty"));

        assertEquals(NOT_SAVED, send("B02", converted));
        assertEquals(NOT_SAVED, send("B02", converted), "the answer from memory");

        acknowledgeUntilFinal("B03", "B02", converted);
    }

    @Test
    void andSuchAResendStandsInForAMessageThatIsLost() throws Exception {
        UUID payment = pay(randomUUID(), "B03-7", "B02-7", "5");
        awaitStatus("message_not_saved", "B02", returnOf(payment, "02", "Pty"));
        ledger.stop(GATEWAY);
        DurableFiles.deleteTree(directory.resolveSibling("gateway-backups"));
        DurableFiles.deleteTree(directory.resolveSibling(GATEWAY));
        ledger.start(GATEWAY);

        awaitStatus("message_not_saved", "B02", returnOf(payment, "09", "Agt"));

        assertTrue(next("B03", "pacs.004", payment).path("xml").asString().contains("pacs.004.001.09"));
    }

    @Test
    @KnownBug("its message is on one disk")
    void theRecordCallsAReturnFinalOnlyOnceItsMessageIsSafe() throws Exception {
        UUID payment = pay(randomUUID(), "B01-9", "B02-9", "5");
        awaitStatus("message_not_saved", "B02", pacs004("M", part("R", payment, "4")));
        var row = new String[] {""};
        SmallLedger.await("its row", () -> {
            row[0] = ledger.asBank("B02/read", "/v1/payments?type=pacs.004&id=" + payment, null)
                    .text();
            return row[0].contains("\"height\"");
        });

        ExpectedFailure.promise(() -> assertFalse(row[0].contains("ACSC"), "its message is on one disk"));
    }

    /// Nothing shows that such a text is the one that was sealed, so it cannot be sent.
    @Test
    void aRespelledResendIsFinalOnlyOnceTheFirstTextIsSafe() throws Exception {
        UUID payment = pay(randomUUID(), "B03-8", "B02-8", "5");
        String first = pacs004("M", part("R", payment, "4"));
        String respelled = pacs004("M", part("R", payment, "4", "<RtrRsnInf/>"));
        awaitStatus("message_not_saved", "B02", first);

        assertEquals(NOT_SAVED, send("B02", respelled));

        acknowledgeUntilFinal("B03", "B02", respelled);
    }

    @Test
    void aTransferBetweenBanksInAnotherVersionIsFinalOnlyOnceItsMessageIsSafe() throws Exception {
        String first = pacs009(randomUUID(), "B03-2")
                .replace("</IntrBkSttlmAmt>", "</IntrBkSttlmAmt>" + agent("PrvsInstgAgt", "B01"))
                .replaceFirst("pacs.009.001.\\d+", "pacs.009.001.02");
        String converted = first.replace("PrvsInstgAgt", "PrvsInstgAgt1").replace("009.001.02", "009.001.08");
        awaitStatus("message_not_saved", "B03", first);

        assertEquals(NOT_SAVED, send("B03", converted));

        acknowledgeUntilFinal("B02", "B03", converted);
    }

    @Test
    void aReturnArrivesThoughItsHeaderHasTheNamespaceOfAnotherType() throws Exception {
        UUID payment = pay(randomUUID(), "B03-3", "B02-3", "5");
        String odd = pacs004("M", part("R", payment, "4")).replace("<GrpHdr>", "<GrpHdr" + OF_A_STATUS);
        awaitStatus("message_not_saved", "B02", odd);

        assertEquals(
                List.of("4.00", payment.toString()), fields(next("B03", "pacs.004", payment), "amount", "original_id"));
    }

    @Test
    void soDoesARecall() throws Exception {
        UUID name = randomUUID();
        String odd = camt056("B03", "B01")
                .replace("<Assgnmt>", "<Assgnmt" + OF_A_STATUS)
                .replace(">T<", ">" + name.toString().substring(1) + "<");
        assertEquals(202, post("B03", "/v1/messages", odd).status());

        assertEquals(
                "B03",
                next("B01", "camt.056", name.toString().substring(1))
                        .path("from")
                        .asString());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theCreditOfAPaymentThatWasPaidUnaskedSaysSoAndAPlainTransferIsNotTold(boolean afterARestart) throws Exception {
        UUID plain = randomUUID();
        transfer(plain, 5, "0801" + "ab".repeat(30));
        UUID unasked = pay(randomUUID(), "B03-5", "B02-5", "2");
        if (afterARestart) {
            var _ = next("B02", "pacs.002", unasked);
            ledger.stop(GATEWAY);
            ledger.start(GATEWAY);
        }

        var seen = new StringBuilder();
        SmallLedger.await(
                "its credit",
                () -> seen.append(ledger.asBank("B02", "/v1/inbox", null).text())
                                .indexOf(unasked.toString())
                        >= 0);
        assertEquals(-1, seen.indexOf(plain.toString()));
        assertTrue(next("B02", "pacs.002", unasked).path("unasked").asBoolean());
    }

    @Test
    void anOpenOfferDoesNotHideACreditUnderItsId() throws Exception {
        UUID id = randomUUID();
        String offered = withBothNames(id, "OPEN", 6, "1");
        awaitStatus("under_way", "B03", offered);
        var _ = next("B02", "pacs.008", id);

        assertEquals("ACSC", sendUnasked("B03", withBothNames(id, "OPEN", 6, "7.77")));

        assertEquals(List.of(id.toString(), "ACSC"), fields(next("B02", "pacs.002", "7.77"), "id", "status"));
    }
}
