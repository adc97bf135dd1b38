package meridian.testkit.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.UUID.randomUUID;
import static meridian.testkit.http.SealsApiTest.inMessage;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.List;
import java.util.UUID;
import meridian.gateway.iso.Pacs008;
import meridian.protocol.crypto.Hash;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// What follows the payments that earlier releases made before the switch to version 4 of the rules.
class ShortSealsApiTest extends FollowUpsOverHttp {
    private static final String PLAIN = "00000000-0000-4000-8000-00000000";

    @Override
    int rules() {
        return 3;
    }

    /// Of the earlier payment between the accounts of this number.
    private static UUID idOf(int account) {
        return new UUID(0x1_0000_4000L, Long.MIN_VALUE + account);
    }

    private static String paymentOf(int account) {
        return withBothNames(idOf(account), "T-" + account, account, "5");
    }

    private static String withOnly(String identifier, int account) {
        return withoutUetr(withBothNames(idOf(account), "N-" + account, account, "1"))
                .replace("TxId", identifier)
                .replace(">M<", ">M-" + account + "<");
    }

    @BeforeAll
    void payAsEarlierReleasesDidAndSwitch() throws Exception {
        for (String tag : List.of("0c00", "0c08", "1000", "10e3")) transfer(PLAIN + tag, 1, tag + "5a".repeat(30));
        change("freeze", "B03-9");
        assertFalse(payWithAShortSeal(withBothNames(randomUUID(), "T-9", 9, "5"), "B03-9", "B02-9", false)
                .isApplied());
        change("unfreeze", "B03-9");
        for (int account : List.of(9, 31, 33, 41)) payBetween(account, paymentOf(account), false);
        payBetween(37, withoutUetr(paymentOf(37)), false);
        payBetween(
                37, withoutUetr(paymentOf(37)).replace(tag("TxId", "T-37"), "").replace(">M<", ">M-37<"), false);
        payBetween(38, paymentOf(38), true);
        payBetween(42, pacs009(idOf(42), "B03-42"), true);
        payAsTheFourthReleaseDid(idOf(6), 6);
        payAsTheFourthReleaseDid(derivedIdOf(withOnly("TxId", 10)), 10);
        payAsTheFourthReleaseDid(derivedIdOf(withOnly("InstrId", 11)), 11);

        var early = post("B03", "/v1/messages", pacs009(idOf(43), "B03-43"));
        assertEquals(List.of(409, "rules_not_switched"), List.of(early.status(), early.field("reason")));
        ledger.switchRules();
    }

    private void payBetween(int account, String xml, boolean isAccepted) throws Exception {
        assertEquals(
                "applied",
                payWithAShortSeal(xml, "B03-" + account, "B02-" + account, isAccepted)
                        .status()
                        .label());
    }

    private UUID derivedIdOf(String xml) {
        return Pacs008.read(xml.getBytes(UTF_8), null, 1)
                .messages()
                .getFirst()
                .transactions()
                .getFirst()
                .identity()
                .id(ledger.genesis().roster());
    }

    private void payAsTheFourthReleaseDid(UUID id, int account) throws Exception {
        String tagAndKey =
                ledger.saltKeysOf("B03").seal(Hash.ZERO).reference().hex().substring(0, 12);
        transfer(id, account, tagAndKey + "5a".repeat(26));
    }

    @Test
    void aMessageThatWasRefusedBeforeTheSwitchHasUsedNoId() throws Exception {
        assertEquals("ACSC", send("B03", pacs009(idOf(43), "B03-43")));
    }

    @Test
    void aPlainReferenceIsNeverToldAsAnAcceptedPayment() throws Exception {
        wipeTheGateway();
        var told = new StringBuilder();
        SmallLedger.await(
                "the accepted payment",
                () -> told.append(ledger.asBank("B02", "/v1/inbox", null).text())
                                .indexOf(idOf(38).toString())
                        >= 0);
        assertFalse(told.toString().contains(PLAIN));
    }

    /// The cancels that hold its other names point to the first attempt.
    @Test
    void aCopyOfARetryThatHasLostBothItsUetrAndItsTxIdIsNotPaid() throws Exception {
        String copy = withoutUetr(paymentOf(9)).replace(tag("TxId", "T-9"), "");
        assertEquals("PDNG possible_duplicate", sendUnasked("B03", copy));
    }

    @ParameterizedTest
    @CsvSource({"10, TxId", "11, InstrId"})
    void aCopyOfWhatTheFourthReleasePaidIsNotPaidOnceItHasLostAnIdentifier(int account, String lost) throws Exception {
        String copy = withOnly(lost, account).replace(tag(lost, "N-" + account), "");
        assertEquals("PDNG possible_duplicate", sendUnasked("B03", copy));
    }

    /// Release 4.0.0 left no name in the seal of a UETR with no `TxId`.
    @Test
    void aCopyThatHasLostItsUetrIsFoundInTheFeed() throws Exception {
        assertEquals("PDNG possible_duplicate", sendUnasked("B03", withoutUetr(withBothNames(idOf(6), "T-6", 6, "1"))));
        assertEquals("ACSC", sendUnasked("B03", withoutUetr(withBothNames(idOf(6), "T-7", 7, "1"))));
    }

    @Test
    void aReturnIsNotPaidIfOnlyItsUetrFits() throws Exception {
        String another = pacs004("M", part("R", byTxId("another") + quote(idOf(31)), "1"));
        assertEquals("PDNG conflicting_identifiers", send("B02", another));
        assertEquals("ACSC", send("B02", another.replace("another", "T-31")));
    }

    /// A short seal has no check of its identifiers, and a `TxId` with no date finds no other payment.
    @Test
    void aReturnIsNotPaidIfItsTxIdCannotBeCompared() throws Exception {
        UUID id = idOf(33);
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
        UUID unasked = idOf(41);
        UUID accepted = idOf(42);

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
        assertEquals("ACSC", send("B02", pacs004("M", part("R", byTxId("T-37"), "1"))));

        String quoted = inMessage("M-37") + tag("OrgnlEndToEndId", "R&amp;D &lt;1&gt;");
        assertEquals("ACSC", send("B02", pacs004("M", part("R", quoted, "1"))));
    }

    @Test
    void aReturnIsNotPaidIfItsRecipientCannotBeCompared() throws Exception {
        String stranger = tag("RtrChain", tag("CdtrAcct", tag("Id", tag("Othr", tag("Id", "4711")))));
        assertEquals("PDNG unknown_account", send("B02", pacs004("M", part("R", idOf(38), "1", stranger))));
    }
}
