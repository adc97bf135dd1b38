package meridian.testkit.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.UUID.randomUUID;
import static meridian.testkit.iso.IsoDocuments.account;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.UnaryOperator;
import meridian.gateway.sdk.Sent;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// A return is rejected only if no copy of it has paid or can, and goes only to the payment that all its names mean.
class ReturnCopiesApiTest extends FollowUpsOverHttp {
    private static final String STRANGER = tag("InstdAgt", tag("FinInstnId", tag("BICFI", "EBAPFRPAXXX")));

    /// What a converter does to a return.
    private enum Change {
        NONE(xml -> xml),
        LOSES_UETR(xml -> without(xml, "OrgnlUETR")),
        GAINS_A_UETR(xml -> unlessItHas(xml, "OrgnlUETR", tag("OrgnlUETR", randomUUID()))),
        LOSES_TX_ID(xml -> without(xml, "OrgnlTxId")),
        LOSES_THE_PAYMENTS_DATE(xml -> without(xml, "OrgnlIntrBkSttlmDt")),
        LOSES_THE_PAYMENTS_AGENT(xml -> without(xml, "OrgnlTxRef")),
        LOSES_THE_PAYMENTS_MSG_ID(xml -> without(xml, "OrgnlGrpInf")),
        LOSES_END_TO_END_ID(xml -> without(xml, "OrgnlEndToEndId")),
        LOSES_RTR_ID(xml -> without(xml, "RtrId")),
        GAINS_A_RTR_ID(xml -> unlessItHas(xml, "RtrId", tag("RtrId", "gained"))),
        NEW_MSG_ID(xml -> xml.replace("<MsgId>", "<MsgId>new ")),
        GAINS_A_DATE(xml -> adding(xml, tag("IntrBkSttlmDt", "2027-01-06"))),
        GAINS_A_REASON(xml -> adding(xml, tag("RtrRsnInf", tag("Rsn", tag("Cd", "MS03"))))),
        GAINS_ITS_RECEIVER(xml -> unlessItHas(xml, "InstdAgt", agent("InstdAgt", "B03"))),
        GAINS_A_CLEARING_SYSTEM(xml -> unlessItHas(xml, "InstdAgt", STRANGER)),
        GAINS_A_REFERENCE(xml -> adding(xml, tag("OrgnlClrSysRef", "20270105/1"))),
        KEEPS_A_BULKS_SUM(xml -> xml.replace("</NbOfTxs>", "</NbOfTxs>" + tag("CtrlSum", "999"))),
        IS_FLAGGED(xml -> tag("Envelope", tag("AppHdr", tag("PssblDplct", true)) + xml));

        @SuppressWarnings("ImmutableEnumChecker") // Each is a pure function.
        final UnaryOperator<String> apply;

        Change(UnaryOperator<String> apply) {
            this.apply = apply;
        }
    }

    private static String without(String xml, String name) {
        return xml.replaceFirst("<" + name + ">.*</" + name + ">", "");
    }

    private static String adding(String xml, String element) {
        return xml.replace("</TxInf>", element + "</TxInf>");
    }

    private static String unlessItHas(String xml, String name, String element) {
        return xml.contains("<" + name + ">") ? xml : adding(xml, element);
    }

    /// Each payment is of 10.00, so a return of 3 leaves room for a copy, and one of 10 leaves none.
    @ParameterizedTest
    @CsvSource({
        "1, true, true, R, 3", "2, true, false, R, 10", "3, false, true, R, 10", "4, false, false, R, 3",
        "5, true, true, '', 10", "6, true, false, '', 3", "7, false, true, '', 3", "8, false, false, '', 10"
    })
    void noCopyOfAPaidReturnIsRejectedOrPaid(int account, boolean hasUetr, boolean hasTxId, String name, int amount)
            throws Exception {
        UUID uetr = randomUUID();
        String own = "P" + account;
        String names = tag("EndToEndId", own) + (hasTxId ? tag("TxId", own) : "") + (hasUetr ? tag("UETR", uetr) : "");
        assertEquals("ACSC", sendUnasked("B03", pacs008(own, payment(names, account, "10"))));
        String quote = ofMessage(own)
                + tag("OrgnlEndToEndId", own)
                + (hasTxId ? tag("OrgnlTxId", own) : "")
                + (hasUetr ? tag("OrgnlUETR", uetr) : "")
                + tag("OrgnlIntrBkSttlmDt", "2027-01-05")
                + tag("OrgnlTxRef", agent("DbtrAgt", "B03"));
        String first = pacs004("back " + own, part(name.isEmpty() ? "" : name + own, quote, "" + amount));
        assertEquals("ACSC", send("B02", first));

        var rejected = new ArrayList<String>();
        for (Change one : Change.values()) {
            for (Change other : Change.values()) {
                if (one.compareTo(other) >= 0) continue;
                // With another UETR or RtrId it is another return.
                if (one == Change.LOSES_UETR && other == Change.GAINS_A_UETR) continue;
                if (one == Change.LOSES_RTR_ID && other == Change.GAINS_A_RTR_ID) continue;
                // That is how a sender makes a second part.
                boolean isAnother = one == Change.GAINS_A_RTR_ID && other == Change.NEW_MSG_ID && name.isEmpty();
                if (isAnother && amount < 10) continue;
                var answer = post("B02", "/v1/messages", other.apply.apply(one.apply.apply(first)));
                if (answer.status() == 400 && answer.text().contains("names no payment")) continue;
                assertEquals(200, answer.status(), answer.text());
                Sent.Status heard = Sent.read(answer.text().getBytes(UTF_8)).first();
                if (heard.isRejected()) rejected.add(one + " and " + other + ": " + heard.reason());
            }
        }

        assertEquals(List.of(), rejected);
        assertEquals((990 + amount) + ".00", balance("B03-" + account));
        assertEquals("ACSC", send("B02", first));
    }

    @Test
    void aReturnThatFindsNothingWithoutAUetrHasNoIdAndIsPaidOnceItDoes() throws Exception {
        String early = pacs004("M", part("R", byTxId("T20"), "1"));
        Sent.Status heard = heard(early);
        assertEquals("PDNG unknown_without_uetr", heard.status() + " " + heard.reason());
        assertNull(heard.id());

        assertEquals("ACSC", sendUnasked("B03", withBothNames(randomUUID(), "T20", 20, "8")));
        assertEquals("ACSC", send("B02", early));
    }

    @Test
    void anIdThatAnAnswerNamesIsTheOneThatPays() throws Exception {
        assertEquals("ACSC", sendUnasked("B03", withBothNames(randomUUID(), "T21", 21, "8")));
        String sent = pacs004("M", part("R", byTxId("T21"), "1"));
        UUID early = Sent.read(ledger.asBank("B02", "/v1/messages?timeout_ms=0", sent)
                        .text()
                        .getBytes(UTF_8))
                .first()
                .id();
        Sent.Status paid = heard(sent);
        assertEquals("ACSC", paid.status());
        assertEquals(paid.id(), early == null ? paid.id() : early);

        String waiting = pacs004("M", part("S", byTxId("T21"), "2", tag("IntrBkSttlmDt", "2999-01-01")));
        cancel("B02", idOf(heard(waiting)));
        assertEquals("RJCT DS02", send("B02", pacs004("M", part("S", byTxId("T21"), "2"))));
    }

    @Test
    void anIdBesideOtherNamesIsCompared() throws Exception {
        String blank = tag("EndToEndId", "NOTPROVIDED");
        String bulk = pacs008(
                "M22",
                payment(blank, 22, "5"),
                payment(tag("InstrId", "I") + blank, 23, "6"),
                payment(tag("EndToEndId", "E") + tag("UETR", randomUUID()), 24, "7"));
        List<Sent.Status> paid = Sent.read(
                        post("B03", "/v1/pacs.008", bulk).text().getBytes(UTF_8))
                .statuses();
        String ofFirst = ofMessage("M22") + tag("OrgnlEndToEndId", "NOTPROVIDED");
        for (String quote : List.of(
                ofFirst + reference(idOf(paid.get(1))),
                ofFirst + reference(idOf(paid.get(2))),
                tag("OrgnlUETR", idOf(paid.get(2))) + reference(idOf(paid.get(1))),
                tag("OrgnlUETR", randomUUID()) + reference(idOf(paid.get(1))),
                tag("OrgnlUETR", randomUUID())
                        + tag("OrgnlClrSysRef", paid.get(1).position()))) {
            assertEquals("PDNG conflicting_identifiers", send("B02", pacs004("M", part("R", quote, "1"))), quote);
        }
        assertFalse(send("B03", pacs028(ofFirst + reference(idOf(paid.get(1))))).contains("ACSC"));

        String ofThird = ofMessage("M22") + tag("OrgnlEndToEndId", "E") + reference(idOf(paid.get(2)));
        Sent.Status returned = heard(pacs004("back", part("R", ofThird, "1")));
        assertEquals("ACSC", returned.status());
        String aboutIt = tag("OrgnlGrpInf", tag("OrgnlMsgId", "back") + tag("OrgnlMsgNmId", "pacs.004.001.10"));
        assertEquals("ACSC", send("B02", pacs028(aboutIt + reference(idOf(returned)))));
        assertEquals(
                "ACSC",
                send("B02", pacs004("M", part("R", ofFirst + reference(randomUUID()), "2"))),
                "its sender's own");
        assertEquals(
                List.of("997.00", "994.00", "994.00"),
                List.of(balance("B03-22"), balance("B03-23"), balance("B03-24")));
    }

    @Test
    void aPartyThatIsUnknownOrDisagreesLeavesTheReturnToBeCorrected() throws Exception {
        UUID id = randomUUID();
        assertEquals("ACSC", sendUnasked("B03", withBothNames(id, "T25", 25, "8")));

        assertEquals("PDNG unknown_bank", send("B02", pacs004("M", part("R", id, "1", STRANGER))));
        assertEquals(
                "PDNG unknown_account",
                send(
                        "B02",
                        pacs004(
                                "M",
                                part("R", id, "1", tag("RtrChain", tag("DbtrAcct", tag("Id", account("4711"))))))));
        assertEquals(
                "PDNG conflicting_identifiers",
                send("B02", pacs004("M", part("R", byTxId("T25"), "1", agent("InstdAgt", "B01")))));
        assertEquals("ACSC", send("B02", pacs004("M", part("R", id, "1"))));
    }

    @Test
    void aCopyThatHasLostItsNameDoesNotPayAfterARejection() throws Exception {
        UUID id = pay(randomUUID(), "B03-26", "B02-26", "8");
        change("freeze", "B02-26");
        assertEquals("RJCT AC06", send("B02", pacs004("M", part("R", id, "1"))));
        change("unfreeze", "B02-26");

        for (String messageId : List.of("M", "N"))
            assertEquals("PDNG possible_duplicate", send("B02", pacs004(messageId, part("", id, "1"))));
        assertEquals("ACSC", send("B02", pacs004("O", part("S", id, "1"))));
        assertEquals("RJCT AC06", send("B02", pacs004("M", part("R", id, "1"))));
    }

    @ParameterizedTest
    @CsvSource({"28, R, ''", "29, '', R"})
    void norDoesOneAfterARejectionThatNoCreditFitted(int account, String name, String nameOfCopy) throws Exception {
        UUID id = randomUUID();
        String early = pacs004("early", part(name, id, "1"));
        assertEquals("RJCT NOOR", send("B02", early));
        var _ = pay(id, "B03-" + account, "B02-" + account, "8");
        String astray = pacs004("astray", part(name.repeat(2), id, "2", agent("InstdAgt", "B01")));
        assertEquals("RJCT AGNT", send("B02", astray));

        assertEquals("PDNG possible_duplicate", send("B02", pacs004("early", part(nameOfCopy, id, "1"))));
        assertEquals("PDNG possible_duplicate", send("B02", pacs004("astray", part(nameOfCopy.repeat(2), id, "2"))));
        assertEquals(List.of("RJCT NOOR", "RJCT AGNT"), List.of(send("B02", early), send("B02", astray)));
        assertEquals("992.00", balance("B03-" + account));
    }

    @Test
    void aLaterRowWithTheIdOfOneThatIsPendingDoesNotPay() throws Exception {
        UUID id = pay(randomUUID(), "B03-27", "B02-27", "8");
        String rows = pacs004("M", part("R", id, "1", STRANGER), part("R", id, "1"));

        assertEquals("PDNG unknown_bank, PDNG possible_duplicate", send("B02", rows));
        assertEquals("992.00", balance("B03-27"));
    }

    private static UUID idOf(Sent.Status status) {
        return requireNonNull(status.id());
    }

    private Sent.Status heard(String xml) throws Exception {
        return Sent.read(report("B02", xml).getBytes(UTF_8)).first();
    }

    /// From B03 to B02, between their accounts of this number.
    private static String payment(String names, int account, String amount) {
        return transaction(randomUUID(), "B03-" + account, "B02-" + account, amount)
                .replaceFirst("<PmtId>.*</PmtId>", tag("PmtId", names))
                .replace("</IntrBkSttlmAmt>", "</IntrBkSttlmAmt>" + tag("IntrBkSttlmDt", "2027-01-05"));
    }

    private static String ofMessage(String messageId) {
        return tag("OrgnlGrpInf", tag("OrgnlMsgId", messageId) + tag("OrgnlMsgNmId", "pacs.008.001.08"));
    }

    private static String reference(UUID id) {
        return tag("OrgnlClrSysRef", id.toString().replace("-", ""));
    }
}
