package meridian.testkit.http;

import static java.util.UUID.randomUUID;
import static meridian.testkit.http.SmallLedger.GATEWAY;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/// What the metrics of both banks show of payments by message.
class FailuresSeenApiTest extends FollowUpsOverHttp {
    private static String stamped(Instant time, String... transactions) {
        return pacs008("M", transactions).replace(STAMP, time.toString());
    }

    /// The sum of the series that have all these labels.
    private double metric(String name, String... labels) throws Exception {
        return ledger.call(GATEWAY, null, "/metrics", null)
                .text()
                .lines()
                .filter(line -> line.startsWith("meridian_gateway_" + name + "{"))
                .filter(line -> Stream.of(labels).allMatch(each -> line.contains(each.replace("=", "=\"") + '"')))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .sum();
    }

    private void awaitCount(int expected, String bank, String other, String... labels) throws Exception {
        String[] all = Stream.concat(Stream.of("bank=" + bank, "counterparty=" + other), Stream.of(labels))
                .toArray(String[]::new);
        SmallLedger.await(String.join(" ", all), () -> metric("messages_total", all) >= expected);
        assertEquals(expected, metric("messages_total", all));
    }

    @Test
    void aSystemThatIsDownShowsAtBothBanksAndAResendCountsNothing() throws Exception {
        assertEquals(Double.NaN, metric("inbox_unpolled_seconds", "bank=B03"));
        UUID first = randomUUID();
        var _ = post("B03", "/v1/messages", pacs028(first));
        SmallLedger.await(
                "B03 can be shown offers",
                () -> ledger.asBank("B03", "/v1/status", null).text().contains("\"ready\""));
        String sent = stamped(
                Instant.now().minusSeconds(52),
                transaction(first, "B01-1", "B03-1", "1.00"),
                transaction(randomUUID(), "B01-1", "B03-1", "2.00"));
        for (int attempt = 0; attempt < 2; attempt++) assertEquals("RJCT AB05, RJCT AB05", send("B01", sent));

        awaitCount(2, "B01", "B03", "direction=sent", "status=RJCT", "code=AB05", "reason=payee_silent");
        awaitCount(2, "B03", "B01", "direction=received", "status=RJCT", "code=AB05");
        assertTrue(metric("inbox_unpolled_seconds", "bank=B03") > 0);
    }

    @Test
    void paymentsRejectionsAndReturnsCountOnceOnEachSide() throws Exception {
        UUID paid = randomUUID();
        UUID rejected = randomUUID();
        var _ = offerAndJudge(
                stamped(Instant.now(), transaction(paid, "B01-2", "B02-2", "5.00")), paid, verdict(paid, "ACCP", ""));
        var _ = offerAndJudge(
                stamped(Instant.now(), transaction(rejected, "B01-2", "B02-2", "6.00")),
                rejected,
                verdict(rejected, "RJCT", tag("StsRsnInf", tag("Rsn", tag("Cd", "AC04")))));
        assertEquals("ACSC", send("B02", pacs004("R", part("R-1", paid, "1.00"))));

        awaitCount(1, "B01", "B02", "direction=sent", "status=ACSC");
        awaitCount(1, "B02", "B01", "direction=received", "status=ACSC");
        awaitCount(1, "B01", "B02", "direction=sent", "code=AC04", "reason=rejected_by_payee");
        awaitCount(1, "B02", "B01", "direction=received", "code=AC04");
        awaitCount(1, "B02", "B01", "direction=sent", "status=ACSC");
        awaitCount(1, "B01", "B02", "direction=received", "status=ACSC");
    }

    @Test
    void aTransactionThatIsPendingIsNotCountedAsInvalid() throws Exception {
        String dated = transaction(randomUUID(), "B02-3", "B03-3", "1.00")
                .replace(
                        "</IntrBkSttlmAmt>",
                        "</IntrBkSttlmAmt>"
                                + tag(
                                        "IntrBkSttlmDt",
                                        LocalDate.now(ZoneOffset.UTC).plusDays(3)));
        assertEquals("PDNG not_yet_due", sendUnasked("B02", stamped(Instant.now(), dated)));

        awaitCount(1, "B02", "B03", "direction=sent", "status=PDNG", "reason=not_yet_due");
        assertEquals(1, metric("outcomes_total", "bank=B02", "status=held"));
        assertEquals(0, metric("outcomes_total", "bank=B02", "status=invalid"));
    }
}
