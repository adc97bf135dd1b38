package meridian.testkit.http;

import static java.util.UUID.randomUUID;
import static meridian.testkit.http.SmallLedger.GATEWAY;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Instant;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
                                quote(declined) + agent("InstdAgt", "B01"), quote(declined) + agent("InstdAgt", "B03"),
                                quote(rejected) + agent("InstdAgt", "B01"),
                                        quote(rejected) + agent("InstdAgt", "B03"))));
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
        assertEquals(
                "ACSC, PDNG ambiguous_original, PDNG ambiguous_original",
                send("B03", pacs028(byTxId("once"), byTxId("twice"), byTxId("gained"))));
    }

    @Test
    void aGatewayThatDidNotSendItKnowsThatARejectedTxIdWasPaidUnderAUetr() throws Exception {
        String sent = withTxId(pacs009(randomUUID(), "B03-17"), "T17");
        assertEquals("RJCT AM04", send("B03", sent.replace(">8<", ">8000<").replaceFirst("<UETR>.*</UETR>", "")));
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
            assertEquals("RJCT AM04", send("B03", pacs028(byTxId(name))));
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

        assertEquals("PDNG ambiguous_original", send("B03", pacs028(byTxId("T20"))));
    }
}
