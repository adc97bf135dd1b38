package meridian.testkit.http;

import static java.util.UUID.randomUUID;
import static meridian.testkit.http.SmallLedger.GATEWAY;
import static meridian.testkit.iso.IsoDocuments.account;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.select;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// A pacs.028 gets what the ledger holds, at any gateway.
class StatusRequestsApiTest extends FollowUpsOverHttp {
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
                                quote(declined) + agent("InstdAgt", "B01"),
                                        quote(declined) + agent("InstgAgt", "B02") + agent("InstdAgt", "B03"),
                                quote(rejected) + agent("InstdAgt", "B01"),
                                        quote(rejected) + agent("InstgAgt", "B02") + agent("InstdAgt", "B03"))));
    }

    @Test
    void aStatusRequestByTxIdNeverDeniesAPaymentThatHadAUetr() throws Exception {
        assertEquals("RJCT AC03", send("B03", declinable(withTxId(pacs009(randomUUID(), "B03-14"), "gained"))));
        for (String name : List.of("once", "twice", "twice", "gained"))
            assertEquals("ACSC", send("B03", withTxId(pacs009(randomUUID(), "B03-14"), name)));
        ledger.stop(GATEWAY);
        ledger.start(GATEWAY);

        assertEquals(
                "ACSC, PDNG ambiguous_original, PDNG ambiguous_original",
                send("B03", pacs028(byTxId("once"), byTxId("twice"), byTxId("gained"))));
        wipeTheGateway();
        assertEquals(
                "ACSC, PDNG ambiguous_original, PDNG ambiguous_original",
                send("B03", pacs028(byTxId("once"), byTxId("twice"), byTxId("gained"))));
    }

    /// With no UETR and another amount, to an account that the ledger lacks.
    private static String declinable(String pacs009) {
        return withoutUetr(pacs009)
                .replace(">8<", ">9<")
                .replace("</Cdtr>", "</Cdtr>" + tag("CdtrAcct", tag("Id", account("B02-404"))));
    }

    @Test
    void aGatewayThatDidNotSendItKnowsThatARejectedTxIdWasPaidUnderAUetr() throws Exception {
        String sent = withTxId(pacs009(randomUUID(), "B03-17"), "T17");
        assertEquals("RJCT AC03", send("B03", declinable(sent)));
        assertEquals("ACSC", send("B03", sent));
        wipeTheGateway();
        assertEquals("PDNG ambiguous_original", send("B03", pacs028(byTxId("T17"))));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noRejectionHidesAPaymentThatWasMadeUnasked(boolean isRejectedFirst) throws Exception {
        String name = "unasked-" + isRejectedFirst;
        String unfunded = withoutUetr(withBothNames(randomUUID(), name, 19, "8000"));
        if (isRejectedFirst) {
            assertEquals("RJCT AM04", sendUnasked("B03", unfunded));
            assertEquals("PDNG rejected_without_uetr", send("B03", pacs028(byTxId(name))));
        }
        UUID id = randomUUID();
        assertEquals("ACSC", sendUnasked("B03", withBothNames(id, name, 19, "8")));
        assertEquals("RJCT AM04", sendUnasked("B03", unfunded));
        wipeTheGateway();

        assertEquals("PDNG ambiguous_original, ACSC", send("B03", pacs028(byTxId(name), id)));
        assertEquals("ACSC", send("B02", pacs028(byTxId(name) + agent("InstdAgt", "B03"))));
        assertEquals("PDNG unknown_without_uetr", send("B01", pacs028(byTxId(name) + agent("InstdAgt", "B03"))));
    }

    @Test
    void noRejectionHidesACopyThatWaitsForItsVerdict() throws Exception {
        assertEquals("RJCT AM04", sendUnasked("B03", withoutUetr(withBothNames(randomUUID(), "T20", 20, "8000"))));
        UUID id = randomUUID();
        var _ = ledger.asBank("B03", "/v1/messages?timeout_ms=1", withBothNames(id, "T20", 20, "8"));
        var _ = next("B02", "pacs.008", id);
        wipeTheGateway();

        assertEquals("PDNG rejected_without_uetr", send("B03", pacs028(byTxId("T20"))));
    }

    private String openOffer(UUID id, String from, String to, String amount) throws Exception {
        String sent = pacs008("M", transaction(id, from, to, amount))
                .replace(STAMP, Instant.now().toString());
        ledger.awaitServing(GATEWAY);
        SmallLedger.await(
                "an open offer",
                () -> ledger.asBank(from.substring(0, 3), "/v1/messages?timeout_ms=50", sent)
                        .text()
                        .contains("under_way"));
        var _ = next(to.substring(0, 3), "pacs.008", id);
        return sent;
    }

    private static String ofType(String type) {
        return tag("OrgnlGrpInf", tag("OrgnlMsgId", "M") + tag("OrgnlMsgNmId", type));
    }

    /// The leg onward is paid, declined, or rejected by a cancel.
    @ParameterizedTest
    @CsvSource({"5, PDNG not_settled", "5000, PDNG not_settled", "0, PDNG ambiguous_original"})
    void theLegOnwardNeverAnswersForALegThatIsStillOnOffer(String onward, String status) throws Exception {
        UUID id = randomUUID();
        String sent = openOffer(id, "B01-21", "B02-21", "5");
        var _ = pay(id, "B02-21", "B03-21", onward);
        String incoming = quote(id) + agent("InstdAgt", "B01");

        assertEquals(status, send("B02", pacs028(incoming)));
        assertEquals("PDNG unknown_bank", send("B02", pacs028(quote(id) + agent("InstdAgt", "B77"))));
        assertEquals(
                "PDNG unknown_bank",
                send("B02", pacs028(quote(id) + agent("InstgAgt", "B02") + agent("InstdAgt", "B77"))));

        var _ = send("B02", verdict(id, "RJCT", ""));
        assertEquals("RJCT MS03", send("B01", sent));
        var _ = next("B02", "pacs.002", id);
        assertEquals(
                "RJCT MS03, RJCT MS03",
                send(
                        "B02",
                        pacs028(
                                incoming + tag("OrgnlTxRef", agent("DbtrAgt", "B01")),
                                quote(id) + agent("InstgAgt", "B01") + agent("InstdAgt", "B02"))));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void thePayeesCentUnderItsUetrNeverSettlesAPayment(boolean isSealed) throws Exception {
        UUID id = randomUUID();
        String sent = openOffer(id, "B01-22", "B02-22", "900");
        String cent = "{'id':'%s','from':'B02-22','to':'B01-22','amount':'0.01'}"
                .formatted(id)
                .replace('\'', '"');
        if (isSealed) assertEquals(id, pay(id, "B02-22", "B01-22", "0.01"));
        else assertEquals("applied", post("B02", "/v1/transfers", cent).field("status"));
        String own = quote(id) + agent("InstgAgt", "B01") + agent("InstdAgt", "B02");

        assertEquals(isSealed ? "PDNG ambiguous_original" : "PDNG not_settled", send("B01", pacs028(own)));

        var _ = send("B02", verdict(id, "RJCT", ""));
        assertEquals("RJCT MS03", send("B01", sent));
        assertEquals(
                "RJCT MS03, RJCT MS03, RJCT MS03",
                send(
                        "B01",
                        pacs028(
                                id,
                                own + tag("OrgnlTxRef", tag("IntrBkSttlmAmt", 900)),
                                own + tag("OrgnlTxRef", agent("DbtrAgt", "B01")))));
    }

    @Test
    void aRequestNeverGetsTheLegThatWentTheOtherWay() throws Exception {
        String id = quote(pay(randomUUID(), "B02-27", "B01-27", "5"));
        String toB02 = id + agent("InstgAgt", "B01") + agent("InstdAgt", "B02");
        assertEquals(
                "PDNG other_direction, ACSC, ACSC",
                send(
                        "B01",
                        pacs028(
                                toB02,
                                id + agent("InstdAgt", "B02"),
                                toB02 + tag("OrgnlTxRef", agent("DbtrAgt", "B02")))));
        String fromB01 = id + agent("InstdAgt", "B01");
        assertEquals("PDNG other_direction, ACSC", send("B02", pacs028(fromB01, fromB01 + agent("InstgAgt", "B02"))));
    }

    @Test
    void anOfferWhoseCopyWasPaidUnaskedEndsAsADuplicate() throws Exception {
        UUID id = randomUUID();
        String original = withBothNames(id, "T28", 28, "8").replace(">M<", ">M28<");
        ledger.awaitServing(GATEWAY);
        var _ = ledger.asBank("B03", "/v1/messages?timeout_ms=1", original);
        var offer = next("B02", "pacs.008", id);
        String ticket = fields(offer, "ticket").getFirst();
        assertEquals("ACSC", sendUnasked("B03", withoutUetr(original)));
        var _ = send("B02", withRefOf(offer, verdict(id, "ACCP", "")));

        assertEquals(List.of("RJCT", "AM05", "paid_under_another_id"), outcomeOf(ticket));
        assertEquals("1008.00", balance("B02-28"));
    }

    @Test
    void oneWhoseTextIsLostIsNotRejectedForItsPayer() throws Exception {
        UUID id = randomUUID();
        String original = withBothNames(id, "T31", 31, "8").replace(">M<", ">M31<");
        ledger.awaitServing(GATEWAY);
        var _ = ledger.asBank("B03", "/v1/messages?timeout_ms=1", original);
        String ticket = fields(next("B02", "pacs.008", id), "ticket").getFirst();
        wipeTheGateway();
        assertEquals("ACSC", sendUnasked("B03", withoutUetr(original)));

        assertEquals("RJCT", outcomeOf(ticket).getFirst());
        assertEquals("1008.00", balance("B02-31"));
        assertTrue(send("B03", pacs028(id)).startsWith("PDNG"));
        assertEquals("PDNG possible_duplicate", send("B03", original));
    }

    @Test
    void eachOfTwoOffersUnderOneIdKeepsItsOutcomeWhicheverIsAskedFirst() throws Exception {
        UUID id = randomUUID();
        var offers = new ArrayList<List<String>>();
        for (String amount : List.of("2001.00", "7002.00")) {
            var _ = openOffer(id, "B01-29", "B02-29", amount);
            offers.add(fields(next("B02", "pacs.008", amount), "ticket", "ref"));
        }
        var _ = send(
                "B02", verdict(id, "ACCP", tag("AcctSvcrRef", offers.getLast().getLast())));
        for (int life = 0; life < 2; life++) {
            assertEquals(
                    List.of("RJCT", "AM05", "id_reused"),
                    outcomeOf(offers.getFirst().getFirst()));
            assertEquals(
                    List.of("RJCT", "AM04", "insufficient_funds"),
                    outcomeOf(offers.getLast().getFirst()));
            if (life == 0) wipeTheGateway();
        }
    }

    private List<String> outcomeOf(String ticket) throws Exception {
        SmallLedger.await(
                "its outcome",
                () -> ledger.asBank("B02", "/v1/inbox/" + ticket, null).status() == 200);
        return fields(ledger.asBank("B02", "/v1/inbox/" + ticket, null).json(), "status", "code", "reason");
    }

    @Test
    void aRequestWithNoUetrHearsOfARejectionOnlyByItsPlace() throws Exception {
        String copy = pacs008("M23", transaction(randomUUID(), "B03-23", "B02-23", "8"));
        String rejected = post("B03", "/v1/pacs.008", withoutUetr(copy).replace(">8<", ">8000<"))
                .text();
        assertEquals("ACSC", sendUnasked("B03", copy));
        String byMessage = rejected.replaceFirst("(?s).*(<OrgnlGrpInf>.*)<TxSts>.*", "$1");
        String place = tag(
                "OrgnlClrSysRef",
                select(rejected, "pacs.002.001.10", "//ClrSysRef", ".").getFirst());

        assertEquals("PDNG rejected_without_uetr, RJCT AM04", send("B03", pacs028(byMessage, byMessage + place)));
    }

    @Test
    void aStatusIsOnlyOfTheKindOfMessageAndTheMoneyThatWereAskedAbout() throws Exception {
        UUID id = pay(randomUUID(), "B01-24", "B02-24", "5");
        assertEquals("ACSC", send("B02", pacs004("M", part("", id, "1"))));

        assertEquals(
                "PDNG not_a_payment, PDNG other_amount, ACSC",
                send(
                        "B01",
                        pacs028(
                                ofType("camt.056.001.08") + quote(id),
                                quote(id) + tag("OrgnlTxRef", "<IntrBkSttlmAmt Ccy='USD'>5</IntrBkSttlmAmt>"),
                                ofType("pacs.008.001.08") + quote(id))));
        String ofReturn = ofType("pacs.004.001.10") + quote(id);
        assertEquals("ACSC, PDNG not_settled", send("B02", pacs028(ofReturn, ofReturn + tag("OrgnlTxId", "unsent"))));
    }

    @Test
    void anAnnouncementIsRejectedAndNeverSettledByItsCover() throws Exception {
        UUID id = randomUUID();
        assertEquals(
                "RJCT AG03",
                sendUnasked(
                        "B03",
                        pacs008("M", transaction(id, "B03-25", "B02-25", "8")).replace("CLRG", "COVE")));
        String both = pacs028(ofType("pacs.008.001.08") + quote(id), ofType("pacs.009.001.08") + quote(id));

        assertEquals("RJCT AG03, PDNG not_settled", send("B03", both));
        assertEquals("ACSC", send("B03", pacs009(id, "B03-25")));
        assertEquals("RJCT AG03, ACSC", send("B03", both));
        assertTrue(report("B03", both).contains("its UETR has paid at"));
    }

    @Test
    void aCancelOfAUetrDoesNotDenyACopyThatWasPaidWithout() throws Exception {
        UUID id = randomUUID();
        String original = withBothNames(id, "T26", 26, "8");
        cancel("B03", id);
        assertEquals("ACSC", sendUnasked("B03", withoutUetr(original)));

        assertEquals("PDNG possible_duplicate", send("B03", pacs028(quote(id) + byTxId("T26"))));
        assertEquals(
                "PDNG conflicting_identifiers", send("B02", pacs004("M", part("R", quote(id) + byTxId("T26"), "1"))));
    }
}
