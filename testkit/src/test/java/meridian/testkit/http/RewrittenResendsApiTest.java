package meridian.testkit.http;

import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.time.LocalDate;
import java.util.List;
import java.util.UUID;
import meridian.testkit.ExpectedFailure;
import meridian.testkit.KnownBug;
import org.junit.jupiter.api.Test;

/// What a system on the way has rewritten is neither paid again nor called rejected.
class RewrittenResendsApiTest extends FollowUpsOverHttp {
    private static final LocalDate DAY = LocalDate.parse("2026-01-05");

    @Test
    void aReturnWithNoNameIsPaidOnceHoweverItsDateIsSpelled() throws Exception {
        List<String> zones = List.of("", "Z", "+00:00", "+05:45");
        for (String first : zones) {
            UUID paid = pay(UUID.randomUUID(), "B01-6", "B02-6", "1");
            assertEquals("ACSC", returnOn(paid, DAY + first));
            for (String zone : zones) assertEquals("RJCT AM05", returnOn(paid, DAY + zone), first + " and " + zone);
            assertEquals("ACSC", returnOn(paid, DAY.plusDays(1) + first));
        }
    }

    private String returnOn(UUID paid, String date) throws Exception {
        return send(
                "B02",
                pacs004(
                        UUID.randomUUID().toString().substring(0, 18),
                        part("", paid, "0.1", tag("IntrBkSttlmDt", date))));
    }

    @Test
    void aReturnWhosePaymentsStampHasMovedToAnotherDayIsNotRejected() throws Exception {
        assertEquals("ACSC", sendUnasked("B03", withoutUetr(withBothNames(UUID.randomUUID(), "STAMPED", 7, "1"))));
        String stamp = "2027-01-05T11:00:00Z";
        String quote = tag("OrgnlGrpInf", tag("OrgnlMsgId", "M") + tag("OrgnlCreDtTm", stamp))
                + tag("OrgnlTxId", "STAMPED")
                + tag("OrgnlTxRef", agent("DbtrAgt", "B03"));
        String sent = pacs004("M", part("R", quote, "0.5"));
        assertEquals("ACSC", send("B02", sent));
        for (String moved : List.of("2027-01-04T23:00:00-12:00", "2027-01-06T01:00:00+14:00"))
            assertEquals("PDNG conflicting_identifiers", send("B02", sent.replace(stamp, moved)), moved);
        assertEquals("RJCT NOOR", send("B02", sent.replace(stamp, "2027-01-07T11:00:00Z")));
        assertEquals("ACSC", send("B02", sent));
    }

    @Test
    @KnownBug("one return has paid twice")
    void norDoesItReturnThatDaysPaymentWithTheSameTxId() throws Exception {
        for (String day : List.of("2027-01-05", "2027-01-06")) {
            String payment = withoutUetr(withBothNames(UUID.randomUUID(), "DAILY", 8, "1"));
            assertEquals("ACSC", sendUnasked("B03", payment.replace(">2027-01-05<", ">" + day + "<")));
        }
        String stamp = "2027-01-05T11:00:00Z";
        String quote = tag("OrgnlGrpInf", tag("OrgnlMsgId", "M") + tag("OrgnlCreDtTm", stamp))
                + tag("OrgnlTxId", "DAILY")
                + tag("OrgnlTxRef", agent("DbtrAgt", "B03"));
        String sent = pacs004("DAILY", part("R", quote, "0.5"));
        assertEquals("ACSC", send("B02", sent));
        String before = balance("B03-8");

        var _ = send("B02", sent.replace(stamp, "2027-01-06T01:00:00+14:00"));
        String after = balance("B03-8");
        ExpectedFailure.promise(() -> assertEquals(before, after, "one return has paid twice"));
    }

    @Test
    void oneThatHasGainedOrLostAnEmptyElementIsNotRejected() throws Exception {
        String sent = pacs008("M", transaction(UUID.randomUUID(), "B01-2", "B02-2", "1"))
                .replace("<ChrgBr>", tag("IntrBkSttlmDt", DAY) + "<SttlmTmIndctn/><ChrgBr>");
        assertEquals("ACSC", sendUnasked("B01", sent));
        for (String other : List.of("", "<PmtTpInf><SvcLvl> </SvcLvl></PmtTpInf>"))
            assertEquals("ACSC", sendUnasked("B01", sent.replace("<SttlmTmIndctn/>", other)));
        String flag = tag("SplmtryData", tag("Envlp", "<Urgent/>"));
        assertEquals("RJCT AM05", sendUnasked("B01", sent.replace("<SttlmTmIndctn/>", flag)));
    }

    @Test
    @KnownBug("a paid payment is called rejected")
    void norIsOneWhoseSealHasNoCheckOfItsMeaning() throws Exception {
        String sent = pacs008("M", transaction(UUID.randomUUID(), "B01-3", "B02-3", "1"));
        assertEquals("ACSC", sendUnasked("B01", sent));

        String again = sendUnasked("B01", sent.replace("<ChrgBr>", "<SttlmTmIndctn/><ChrgBr>"));
        ExpectedFailure.promise(() -> assertNotEquals("RJCT AM05", again, "a paid payment is called rejected"));
    }
}
