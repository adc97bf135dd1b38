package meridian.testkit.http;

import static java.util.UUID.randomUUID;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.List;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// What the two banks of a payment read from its seal.
class SealsApiTest extends FollowUpsOverHttp {
    @Test
    void aPlainReferenceIsNeverToldAsAnAcceptedPayment() throws Exception {
        String plain = "00000000-0000-4000-8000-00000000";
        for (String tag : List.of("0c00", "0c08", "1000", "10e3")) transfer(plain + tag, 1, tag + "5a".repeat(30));
        UUID id = randomUUID();
        String offer = withBothNames(id, "T-2", 2, "2").replace("B03", "B01");
        assertEquals("ACSC", offerAndJudge(offer, id, verdict(id, "ACCP", "")));

        wipeTheGateway();
        var told = new StringBuilder();
        SmallLedger.await(
                "the accepted payment",
                () -> told.append(ledger.asBank("B02", "/v1/inbox", null).text())
                                .indexOf(id.toString())
                        >= 0);
        assertFalse(told.toString().contains(plain));
    }

    @Test
    void anOriginalThatAwaitsItsVerdictIsNotPaidBesideItsCopy() throws Exception {
        UUID id = randomUUID();
        String copy = withBothNames(id, "T-3", 3, "3").replace("B03", "B01");
        var original = new FutureTask<>(() -> send("B01", withoutUetr(copy)));
        Thread.startVirtualThread(original);
        String ref = next("B02", "pacs.008", "T-3").path("ref").asString();

        assertEquals("ACSC", offerAndJudge(copy, id, verdict(id, "ACCP", "")));
        var _ = send("B02", tag("FIToFIPmtStsRpt", tag("TxInfAndSts", tag("TxSts", "ACCP") + tag("AcctSvcrRef", ref))));
        assertEquals("PDNG possible_duplicate", original.get());
        assertEquals("1003.00", balance("B02-3"));
    }

    @ParameterizedTest
    @CsvSource({"4, R-1, ''", "5, '', R-1"})
    void aReturnThatGainsOrLosesItsRtrIdIsPaidOnce(int account, String first, String second) throws Exception {
        UUID id = pay(randomUUID(), "B01-" + account, "B02-" + account, "10");
        assertEquals("ACSC", send("B02", pacs004("M", part(first, id, "2"))));
        assertEquals("PDNG possible_duplicate", send("B02", pacs004("M", part(second, id, "2"))));
        assertEquals("ACSC", send("B02", pacs004("N", part("R-2", id, "2"))));
        assertEquals("1006.00", balance("B02-" + account));
    }

    @Test
    void aReturnIsNotPaidIfOnlyItsUetrFits() throws Exception {
        UUID id = randomUUID();
        assertEquals("ACSC", sendUnasked("B03", withBothNames(id, "T-31", 31, "5")));

        String another = pacs004("M", part("R", byTxId("another") + quote(id), "1"));
        assertEquals("PDNG conflicting_identifiers", send("B02", another));
        assertEquals("ACSC", send("B02", another.replace("another", "T-31")));
    }

    @Test
    void aReturnIsComparedWithEachIdentifierOfItsOffer() throws Exception {
        UUID id = randomUUID();
        String offer = withBothNames(id, "T-32", 32, "5").replace("B03", "B01");
        assertEquals("ACSC", offerAndJudge(offer, id, verdict(id, "ACCP", "")));

        for (String wrong : List.of(
                tag("OrgnlInstrId", "other"),
                tag("OrgnlEndToEndId", "other"),
                tag("OrgnlTxId", "other"),
                tag("OrgnlGrpInf", tag("OrgnlMsgId", "other")),
                tag("OrgnlGrpInf", tag("OrgnlMsgNmId", "pacs.009.001.08"))))
            assertEquals("PDNG conflicting_identifiers", send("B02", pacs004("M", part("R", id, "1", wrong))), wrong);
        String right = tag("OrgnlGrpInf", tag("OrgnlMsgId", "M") + tag("OrgnlMsgNmId", "pacs.008.001.08"));
        assertEquals("ACSC", send("B02", pacs004("M", part("R", id, "1", right, tag("OrgnlTxId", "T-32")))));
    }

    @Test
    void noOtherIdentifierExcusesAWrongMsgId() throws Exception {
        UUID id = randomUUID();
        String offer = withBothNames(id, "T-34", 34, "5").replace("B03", "B01");
        assertEquals("ACSC", offerAndJudge(offer, id, verdict(id, "ACCP", "")));
        String wrong = pacs004("N", part("R", id, "1", inMessage("other"), tag("OrgnlTxId", "T-34")));
        assertEquals("PDNG conflicting_identifiers", send("B02", wrong));
        assertEquals("ACSC", send("B02", wrong.replace("other", "NOTPROVIDED")));
    }

    @Test
    void aReturnOfAPlainTransferIsNotPaidWhileItQuotesIdentifiers() throws Exception {
        UUID id = randomUUID();
        transfer(id, 36, "5a");
        for (String name :
                List.of(tag("OrgnlInstrId", "I"), tag("OrgnlEndToEndId", "E"), tag("OrgnlTxId", "T"), inMessage("M")))
            assertEquals("PDNG identifiers_not_compared", send("B02", pacs004("M", part("R", id, "1", name))), name);
        String blanks = inMessage("NOTPROVIDED") + tag("OrgnlEndToEndId", "NOTPROVIDED");
        assertEquals("ACSC", send("B02", pacs004("M", part("R", id, "1", blanks))));
    }

    @Test
    void aPlaceholderForItsMsgIdDoesNotHideAPayment() throws Exception {
        for (int payment = 0; payment < 2; payment++) {
            UUID id = randomUUID();
            transfer(id, 39, "5a");
            var paid = ledger.asBank("B03", "/v1/transfers/" + id, null).json();
            String place =
                    paid.path("height").asLong() + "/" + paid.path("index").asLong();
            for (String name : List.of(place, id.toString().replace("-", ""))) {
                String quoted = inMessage("NOTPROVIDED") + tag("OrgnlClrSysRef", name);
                assertEquals(
                        "ACSC", send("B02", pacs004("M", part(name.equals(place) ? "P" : "I", quoted, "0.10"))), name);
            }
        }
    }

    static String inMessage(String id) {
        return tag("OrgnlGrpInf", tag("OrgnlMsgId", id) + tag("OrgnlMsgNmId", "pacs.008.001.08"));
    }
}
