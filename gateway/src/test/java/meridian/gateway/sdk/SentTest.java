package meridian.gateway.sdk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import meridian.gateway.iso.Message.References;
import meridian.gateway.iso.Pacs002;
import meridian.gateway.iso.Verdict;
import org.junit.jupiter.api.Test;

class SentTest {
    @Test
    void theReportOfABulkThatTookSeveralCallsHasEachCallsVerdicts() throws InterruptedException {
        var answers = List.of(
                        report(entry(Verdict.PAID, "one"), entry(Verdict.pending("timeout"), "")),
                        report(entry(Verdict.PAID, ""), entry(Verdict.PAID, "two")))
                .iterator();

        Sent sent = new Messages((_, _) -> answers.next()).send(new byte[0], Duration.ofMinutes(5));

        assertEquals(
                List.of("one", "two"),
                sent.statuses().stream().map(Sent.Status::verdict).toList());
        assertEquals(sent, Sent.read(sent.text().getBytes(UTF_8)));
    }

    /// A group's rejection is answered for each offer that has arrived.
    @Test
    void aLaterAnswerMayHaveMoreRows() throws InterruptedException {
        var answers = List.of(
                        report(entry(Verdict.pending("rejected"), "")),
                        report(entry(Verdict.PAID, "one"), entry(Verdict.PAID, "two")))
                .iterator();

        Sent sent = new Messages((_, _) -> answers.next()).send(new byte[0], Duration.ofMinutes(5));

        assertEquals(
                List.of("one", "two"),
                sent.statuses().stream().map(Sent.Status::verdict).toList());
    }

    @Test
    void whatHasPaidIsNoRejectionAndIsNotSentAgain() throws InterruptedException {
        String own = "this id has already applied at 22/0; do not pay it again";
        String like = "one like it has paid this amount at 23/1, under another id; check that payment";
        String cover = "its UETR has paid at 24/2; do not pay it again";
        var answers = List.of(report(
                        entry(Verdict.PAID, "").saying(Verdict.rejected("AM05", "id_reused"), own),
                        entry(Verdict.PAID, "").saying(Verdict.pending("possible_duplicate"), like),
                        entry(Verdict.PAID, "").saying(Verdict.rejected("AG03", "settled_elsewhere"), cover)))
                .iterator();

        Sent sent = new Messages((_, _) -> answers.next()).send(new byte[0], Duration.ofMinutes(5));

        assertEquals(
                List.of("ALREADY_PAID 22/0", "ALREADY_PAID 23/1", "ALREADY_PAID 24/2"),
                sent.statuses().stream()
                        .filter(each -> each.isAlreadyPaid() && each.status().equals("PDNG") && !each.isFinal())
                        .map(each -> each.code() + " " + each.paidAt())
                        .toList());
    }

    @Test
    void aPaidReturnWhoseMessageIsNotSafeIsSentAgain() throws InterruptedException {
        String note = "this id has already applied at 22/0; do not pay it again";
        var answers = List.of(
                        report(entry(Verdict.PAID, "").saying(Verdict.pending("message_not_saved"), note)),
                        report(entry(Verdict.PAID, "")))
                .iterator();

        Sent sent = new Messages((_, _) -> answers.next()).send(new byte[0], Duration.ofMinutes(5));

        assertEquals("ACSC", sent.first().status());
    }

    private static Pacs002.Entry entry(Verdict status, String payeeVerdict) {
        var original = new References("$1 </TxInfAndSts>", "", "", "");
        return new Pacs002.Entry(null, "M", "pacs.008.001.08", original, status, List.of(), "", 0, 0, "", payeeVerdict);
    }

    private static byte[] report(Pacs002.Entry... entries) {
        var out = new ByteArrayOutputStream();
        Pacs002.write(out, List.of(), Stream.of(entries));
        return out.toByteArray();
    }
}
