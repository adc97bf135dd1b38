package meridian.testkit.http;

import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// What a system on the way has rewritten is neither paid again nor called rejected.
class RewrittenResendsApiTest extends FollowUpsOverHttp {
    private static final LocalDate DAY = LocalDate.parse("2026-01-05");

    @Test
    void aReturnWithNoNameIsPaidOnceHoweverItsDateIsSpelled() throws Exception {
        List<String> zones = List.of("", "Z", "+00:00", "+05:45");
        for (String first : zones) {
            UUID paid = pay(UUID.randomUUID(), "B01-6", "B02-6", "1");
            assertEquals("ACSC", returnOn(paid, DAY + first));
            for (String zone : zones)
                assertEquals("PDNG possible_duplicate", returnOn(paid, DAY + zone), first + " and " + zone);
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
        for (String moved : List.of("2027-01-04T23:00:00-12:00", "2027-01-06T01:00:00+14:00")) {
            assertEquals("ACSC", send("B02", sent.replace(stamp, moved)), moved);
            String another = sent.replace(stamp, moved).replace(">R<", ">S<");
            assertEquals("PDNG conflicting_identifiers", send("B02", another), moved);
        }
        assertEquals("PDNG unknown_without_uetr", send("B02", sent.replace(stamp, "2027-01-07T11:00:00Z")));
        assertEquals("ACSC", send("B02", sent));
    }

    /// Each stamp is one instant, and each of its days has a payment with that `TxId`.
    @ParameterizedTest
    @CsvSource(textBlock = """
        2027-01-04T23:00:00-12:00, 2027-01-06T01:00:00+14:00, true
        2027-01-06T01:00:00+14:00, 2027-01-04T23:00:00-12:00, false
        2027-01-05T11:00:00Z,      2027-01-06T01:00:00+14:00, false
        2027-01-05T11:00:00Z,      2027-01-04T23:00:00-12:00, true
        """)
    void norDoesItReturnThatDaysPaymentWithTheSameTxId(String stamp, String moved, boolean hasUetr) throws Exception {
        String name = payDaily(hasUetr);
        String sent = stampedReturn(name, stamp);
        assertEquals("ACSC", send("B02", sent));
        String before = balance("B03-8");

        assertEquals("ACSC", send("B02", sent.replace(stamp, moved)));
        String withNoZone = send("B02", sent.replace(stamp, moved.substring(0, moved.length() - 6)));
        assertTrue(withNoZone.startsWith("PDNG"), withNoZone);
        assertEquals(before, balance("B03-8"), "one return has paid twice");

        String dated = tag("OrgnlIntrBkSttlmDt", moved.substring(0, 10)) + "<OrgnlTxId>";
        String whole = sent.replace("<OrgnlTxId>", dated).replace(">0.5<", ">1<");
        assertEquals("ACSC", send("B02", whole), "the other day's payment has no claim on it");
    }

    @Test
    void norIfBothTextsAreSentAtOnce() throws Exception {
        for (int round = 0; round < 8; round++) {
            String name = payDaily(round % 2 == 0);
            var before = new BigDecimal(balance("B03-8"));
            List<Callable<String>> both = Stream.of("2027-01-05T11:00:00Z", "2027-01-06T01:00:00+14:00")
                    .<Callable<String>>map(stamp -> () -> send("B02", stampedReturn(name, stamp)))
                    .toList();
            try (var threads = Executors.newFixedThreadPool(2)) {
                for (Future<String> said : threads.invokeAll(both))
                    assertFalse(said.get().startsWith("RJCT"), said.get());
            }
            for (Callable<String> again : both) assertEquals("ACSC", again.call());
            assertEquals(0, before.add(new BigDecimal("0.5")).compareTo(new BigDecimal(balance("B03-8"))));
        }
    }

    /// Gives the `TxId`.
    private String payDaily(boolean hasUetr) throws Exception {
        String name = UUID.randomUUID().toString().substring(0, 18);
        for (String day : List.of("2027-01-04", "2027-01-05", "2027-01-06")) {
            String payment = withBothNames(UUID.randomUUID(), name, 8, "1").replace(">2027-01-05<", ">" + day + "<");
            assertEquals("ACSC", sendUnasked("B03", hasUetr ? payment : withoutUetr(payment)));
        }
        return name;
    }

    private static String stampedReturn(String name, String stamp) {
        String quote = tag("OrgnlGrpInf", tag("OrgnlMsgId", "M") + tag("OrgnlCreDtTm", stamp))
                + tag("OrgnlTxId", name)
                + tag("OrgnlTxRef", agent("DbtrAgt", "B03"));
        return pacs004(name, part("R", quote, "0.5"));
    }

    @Test
    void oneThatHasGainedOrLostAnEmptyElementIsNotRejected() throws Exception {
        String sent = pacs008("M", transaction(UUID.randomUUID(), "B01-2", "B02-2", "1"))
                .replace("<ChrgBr>", tag("IntrBkSttlmDt", DAY) + "<SttlmTmIndctn/><ChrgBr>");
        assertEquals("ACSC", sendUnasked("B01", sent));
        for (String other : List.of("", "<PmtTpInf><SvcLvl> </SvcLvl></PmtTpInf>"))
            assertEquals("ACSC", sendUnasked("B01", sent.replace("<SttlmTmIndctn/>", other)));
        String flag = tag("SplmtryData", tag("Envlp", "<Urgent/>"));
        assertEquals("PDNG possible_duplicate", sendUnasked("B01", sent.replace("<SttlmTmIndctn/>", flag)));
    }

    @Test
    void norIsOneWithNoDate() throws Exception {
        String sent = pacs008("M", transaction(UUID.randomUUID(), "B01-3", "B02-3", "1"));
        assertEquals("ACSC", sendUnasked("B01", sent));
        assertEquals("ACSC", sendUnasked("B01", sent.replace("<ChrgBr>", "<SttlmTmIndctn/><ChrgBr>")));
        assertEquals("PDNG possible_duplicate", sendUnasked("B01", sent.replace("SLEV", "SHAR")));
    }

    @Test
    void norIsOneWhoseEmptyDateHidesThatOfItsHeader() throws Exception {
        String sent = pacs008("M", transaction(UUID.randomUUID(), "B01-3", "B02-3", "1"))
                .replace("</GrpHdr>", tag("IntrBkSttlmDt", DAY) + "</GrpHdr>");
        assertEquals("ACSC", sendUnasked("B01", sent));
        assertEquals("ACSC", sendUnasked("B01", sent.replace("<ChrgBr>", "<IntrBkSttlmDt/><ChrgBr>")));
    }

    @Test
    void norIsItPaidAgainIfItsTxIdNamesIt() throws Exception {
        String date = tag("IntrBkSttlmDt", "2027-01-05");
        String payment = withoutUetr(withBothNames(UUID.randomUUID(), "HIDDEN", 9, "1"))
                .replaceAll("<CreDtTm>[^<]*<", "<CreDtTm>2027-01-02T12:00:00Z<")
                .replace(date, "<IntrBkSttlmDt/>")
                .replace("</GrpHdr>", date + "</GrpHdr>");
        assertEquals("ACSC", sendUnasked("B03", payment.replace("<IntrBkSttlmDt/>", "")));
        String before = balance("B03-9");

        assertEquals("ACSC", sendUnasked("B03", payment));
        assertEquals(before, balance("B03-9"), "one payment has paid twice");
    }

    /// Each copy comes in a message of its own.
    @Test
    void aReturnWithNoNameIsPaidOnceWhereverItsDateStands() throws Exception {
        String date = tag("IntrBkSttlmDt", DAY);
        List<List<String>> places = List.of(
                List.of("", date),
                List.of(date, ""),
                List.of(date, "<IntrBkSttlmDt/>"),
                List.of(date, tag("IntrBkSttlmDt", " ")),
                List.of("<IntrBkSttlmDt/>", date),
                List.of("", "<IntrBkSttlmDt/>"),
                List.of("", ""));
        for (List<String> first : places) {
            UUID paid = pay(UUID.randomUUID(), "B01-7", "B02-7", "1");
            assertEquals("ACSC", send("B02", returnWithDates(paid, first)));
            for (List<String> copy : places)
                assertEquals(
                        "PDNG possible_duplicate", send("B02", returnWithDates(paid, copy)), first + " and " + copy);
        }
    }

    /// @param dates the header's and the transaction's
    private static String returnWithDates(UUID paid, List<String> dates) {
        return pacs004(UUID.randomUUID().toString().substring(0, 18), part("", paid, "0.1", dates.getLast()))
                .replace("</GrpHdr>", dates.getFirst() + "</GrpHdr>");
    }

    @Test
    void aReturnIsPaidOnceWhicheverElementIsEmptiedOrDropped() throws Exception {
        for (String element :
                List.of("RtrId", "CreDtTm", "IntrBkSttlmDt", "OrgnlGrpInf", "OrgnlMsgId", "OrgnlTxId", "OrgnlUETR")) {
            for (String lost : List.of("", "<" + element + "/>", tag(element, " \n "))) {
                for (boolean isWholeFirst : List.of(true, false)) {
                    UUID paid = UUID.randomUUID();
                    String name = paid.toString().substring(0, 18);
                    assertEquals("ACSC", sendUnasked("B03", withBothNames(paid, name, 10, "1")));
                    String quote = tag("OrgnlGrpInf", tag("OrgnlMsgId", "M")) + quote(paid) + byTxId(name);
                    String whole = pacs004(name, part("R", quote, "0.25"));
                    String copy = whole.replaceFirst("<%s>.*?</%1$s>".formatted(element), lost);
                    var before = new BigDecimal(balance("B03-10"));
                    for (String each : isWholeFirst ? List.of(whole, copy) : List.of(copy, whole)) {
                        var _ = post("B02", "/v1/messages", each);
                    }
                    assertEquals(new BigDecimal("0.25"), new BigDecimal(balance("B03-10")).subtract(before), copy);
                }
            }
        }
    }
}
