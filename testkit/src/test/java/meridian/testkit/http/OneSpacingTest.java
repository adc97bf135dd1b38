package meridian.testkit.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.statusesWithReasons;
import static meridian.testkit.iso.IsoDocuments.withNoUetr;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.ByteArrayInputStream;
import java.util.List;
import meridian.gateway.iso.Pacs008;
import meridian.testkit.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Identifiers that differ only in their spaces are paid in one spacing, whatever else their messages hold.
class OneSpacingTest extends MessagesOverHttp {
    private static final String HELD_BACK = "PDNG spaced_otherwise";
    private static final String WAITING = "PDNG not_yet_due";
    private static final String CANCELLED = "RJCT DS02";

    @ParameterizedTest
    @CsvSource({
        "B02-1, 'A 1', 'A 1', 'A 1', 'A  1'",
        "B02-2, 'A 1', 'A 1', 'A  1', 'A 1'",
        "B02-3, 'A   1', 'A   1', 'A   1', 'A  1'",
        "B02-4, 'A  1', 'A  1', 'A  1', 'A   1'",
        "B02-5, 'A  1', 'A   1', 'A  1', 'A    1'",
        "B02-6, 'A 1', 'A  1', 'A 1', 'A   1'",
        "B02-7, 'A  1', 'A  1', 'A 1', 'A   1'"
    })
    void noRespacingOfTwoPaysMore(String payee, String one, String other, String oneAgain, String otherAgain)
            throws Exception {
        String sent = pacs008(payee, withNoUetr(payee, one), withNoUetr(payee, other));
        List<String> first = send(sent);
        assertEquals(List.of("ACSC", one.equals(other) ? "ACSC" : HELD_BACK), first);
        String balance = balance(payee);

        send(pacs008(payee, withNoUetr(payee, oneAgain), withNoUetr(payee, otherAgain)));
        assertEquals(first, send(sent));
        assertEquals(balance, balance(payee));
    }

    @Test
    void aTidyOneThatHasToWaitKeepsItsIdAndTheOtherCanBeCancelled() throws Exception {
        String message = pacs008("two", withNoUetr("B02-8", "A  1"), notYetDue("A 1"));
        assertEquals(List.of(HELD_BACK, WAITING), send(message));

        cancelFirstOf(message);
        assertEquals(List.of(CANCELLED, WAITING), send(message));
    }

    @Test
    void whatWasCancelledWhileItWaitedIsNotPaidInAnotherSpacing() throws Exception {
        String sent = pacs008("waited", notYetDue("A  1"));
        assertEquals(List.of(WAITING), send(sent));
        cancelFirstOf(sent);

        assertEquals(List.of(HELD_BACK), send(pacs008("waited", withNoUetr("B02-9", "A 1"))));
        assertEquals(List.of(CANCELLED), send(sent));
    }

    @Test
    void norIsWhatWasReportedAsCancelled() throws Exception {
        String sent = pacs008("early", withNoUetr("B02-10", "A  1"));
        cancelFirstOf(sent);

        assertEquals(List.of(CANCELLED), send(sent));
        assertEquals(List.of(HELD_BACK), send(sent.replace("A  1", "A 1")));
    }

    @Test
    @KnownBug("paid after its rejection")
    void norIsWhatWasCancelledBesideATidyOneThatWaits() throws Exception {
        String sent = pacs008("beside", withNoUetr("B02-11", "A  1"), notYetDue("A 1"));
        cancelFirstOf(sent);
        assertEquals(List.of(CANCELLED, WAITING), send(sent));

        send(sent.replace("A  1", "A 1"));
        assertEquals("1000.00", balance("B02-11"), "paid after its rejection");
    }

    private static String notYetDue(String endToEnd) {
        return withNoUetr("B02-9", endToEnd).replace("<ChrgBr>", "<IntrBkSttlmDt>2999-01-01</IntrBkSttlmDt><ChrgBr>");
    }

    private void cancelFirstOf(String message) throws Exception {
        var read = Pacs008.read(new ByteArrayInputStream(message.getBytes(UTF_8)), 2);
        cancel("B01", read.messages().getFirst().transactions().getFirst().id());
    }

    private List<String> send(String message) throws Exception {
        return statusesWithReasons(post("B01", "/v1/pacs.008", message).text());
    }
}
