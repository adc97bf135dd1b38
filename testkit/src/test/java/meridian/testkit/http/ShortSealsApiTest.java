package meridian.testkit.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.UUID.randomUUID;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.UUID;
import meridian.gateway.iso.Pacs008;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// The same before the switch to version 4 of the rules.
class ShortSealsApiTest extends SealsApiTest {
    @Override
    int rules() {
        return 3;
    }

    /// The cancels that hold its other names point to the first attempt.
    @Test
    void aCopyOfARetryThatHasLostBothItsUetrAndItsTxIdIsNotPaid() throws Exception {
        change("freeze", "B03-9");
        assertEquals("RJCT AC06", sendUnasked("B03", withBothNames(randomUUID(), "T-9", 9, "9")));
        change("unfreeze", "B03-9");
        String retry = withBothNames(randomUUID(), "T-9", 9, "9");
        assertEquals("ACSC", sendUnasked("B03", retry));

        String copy = withoutUetr(retry).replace(tag("TxId", "T-9"), "");
        assertEquals("PDNG possible_duplicate", sendUnasked("B03", copy));
    }

    @ParameterizedTest
    @CsvSource({"10, TxId", "11, InstrId"})
    void aCopyOfWhatTheFourthReleasePaidIsNotPaidOnceItHasLostAnIdentifier(int account, String lost) throws Exception {
        String name = "N-" + account;
        String original = withoutUetr(withBothNames(randomUUID(), name, account, "1"))
                .replace("TxId", lost)
                .replace(">M<", ">M-" + account + "<");
        var read = Pacs008.read(original.getBytes(UTF_8), null, 1)
                .messages()
                .getFirst()
                .transactions()
                .getFirst();
        payAsTheFourthReleaseDid(read.identity().id(ledger.genesis().roster()), account);

        String copy = original.replace(tag(lost, name), "");
        assertEquals("PDNG possible_duplicate", sendUnasked("B03", copy));
    }

    private void payAsTheFourthReleaseDid(UUID id, int account) throws Exception {
        String receipt = "/v1/transfers/" + pay(randomUUID(), "B03-8", "B02-8", "8") + "/receipt";
        String keyId = ledger.asBank("B03", receipt, null).field("reference").substring(4, 12);
        transfer(id, account, "0801" + keyId + "5a".repeat(26));
    }

    /// Release 4.0.0 left no name in the seal of a UETR with no `TxId`.
    @Test
    void aCopyThatHasLostItsUetrIsFoundInTheFeed() throws Exception {
        UUID id = randomUUID();
        payAsTheFourthReleaseDid(id, 6);
        assertEquals("PDNG possible_duplicate", sendUnasked("B03", withoutUetr(withBothNames(id, "T-6", 6, "1"))));
        assertEquals("ACSC", sendUnasked("B03", withoutUetr(withBothNames(id, "T-7", 7, "1"))));
    }

    /// A short seal has no check of its identifiers, and a `TxId` with no date finds no other payment.
    @Test
    void aReturnIsNotPaidIfItsTxIdCannotBeCompared() throws Exception {
        UUID id = randomUUID();
        assertEquals("ACSC", sendUnasked("B03", withBothNames(id, "T-33", 33, "5")));

        String status = send("B02", pacs004("M", part("R", tag("OrgnlTxId", "another") + quote(id), "1")));

        assertEquals("PDNG identifiers_not_compared", status);
        for (String more : List.of(tag("OrgnlEndToEndId", "other"), inMessage("other"))) {
            String sent = pacs004("M", part("R", byTxId("T-33") + quote(id), "1", more));
            assertEquals("PDNG identifiers_not_compared", send("B02", sent), more);
        }
        assertEquals("ACSC", send("B02", pacs004("M", part("R", id, "1"))));
    }

    @Test
    void aReturnIsNotPaidIfItMayMisquoteTheType() throws Exception {
        UUID unasked = pay(randomUUID(), "B03-41", "B02-41", "5");
        UUID accepted = randomUUID();
        assertEquals("ACSC", send("B03", pacs009(accepted, "B03-41")));
        wipeTheGateway();

        assertEquals("PDNG identifiers_not_compared", returnAs("pacs.009.001.08", unasked));
        assertEquals("PDNG identifiers_not_compared", returnAs("pacs.008.001.08", accepted));
        assertEquals("ACSC", returnAs("pacs.008.001.08", unasked));
        assertEquals("ACSC", returnAs("NOTPROVIDED", accepted));
    }

    private String returnAs(String type, UUID payment) throws Exception {
        String quoted = tag("OrgnlGrpInf", tag("OrgnlMsgId", "NOTPROVIDED") + tag("OrgnlMsgNmId", type));
        return send("B02", pacs004("M", part("R", quoted + quote(payment), "1")));
    }

    @Test
    void aReturnIsPaidByTheIdentifiersThatGaveItsPaymentItsId() throws Exception {
        String sent = withoutUetr(withBothNames(randomUUID(), "T-37", 37, "37"));
        assertEquals("ACSC", sendUnasked("B03", sent));
        assertEquals("ACSC", send("B02", pacs004("M", part("R", byTxId("T-37"), "1"))));

        assertEquals(
                "ACSC", sendUnasked("B03", sent.replace(tag("TxId", "T-37"), "").replace(">M<", ">M-37<")));
        String quoted = inMessage("M-37") + tag("OrgnlEndToEndId", "R&amp;D &lt;1&gt;");
        assertEquals("ACSC", send("B02", pacs004("M", part("R", quoted, "1"))));
    }

    @Test
    void aReturnIsNotPaidIfItsRecipientCannotBeCompared() throws Exception {
        UUID id = randomUUID();
        String offer = withBothNames(id, "T-38", 38, "5").replace("B03", "B01");
        assertEquals("ACSC", offerAndJudge(offer, id, verdict(id, "ACCP", "")));
        wipeTheGateway();
        String stranger = tag("RtrChain", tag("CdtrAcct", tag("Id", tag("Othr", tag("Id", "4711")))));
        assertEquals("PDNG unknown_account", send("B02", pacs004("M", part("R", id, "1", stranger))));
    }
}
