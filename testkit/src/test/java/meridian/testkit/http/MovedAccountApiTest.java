package meridian.testkit.http;

import static java.util.UUID.randomUUID;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Instant;
import java.util.UUID;
import meridian.testkit.ExpectedFailure;
import meridian.testkit.KnownBug;
import org.junit.jupiter.api.Test;

/// The directory gives a debtor another account while its payment waits in the queue.
class MovedAccountApiTest extends FollowUpsOverHttp {
    private static final String IBAN = "DE89370400440532013000";

    @Override
    int rules() {
        return 5;
    }

    @Test
    void nothingIsPaidFromTheNewAccountAndThePaymentGoesOnceTheOldOneIsBack() throws Exception {
        UUID id = randomUUID();
        String sent = queueAndMove(id, "B01-1", "B01-2");
        assertEquals("account_moved", awaitItsTurn(id));

        map("B01-1");

        var _ = offerAndJudge(sent, id, verdict(id, "ACCP", ""));
        SmallLedger.await("it is paid", () -> sendOnce("B01", sent).equals("ACSC"));
        assertEquals("993.00", balance("B01-1"));
        assertEquals("1000.00", balance("B01-2"));
    }

    @Test
    @KnownBug("account_moved")
    void thePaymentOfATokenWithNoLimitsFollowsItsDebtor() throws Exception {
        UUID id = randomUUID();
        var _ = queueAndMove(id, "B01-3", "B01-4");

        String reason = awaitItsTurn(id);

        ExpectedFailure.promise(() -> assertEquals("offered", reason));
    }

    /// It is queued behind a lack of funds, which come only after the move.
    private String queueAndMove(UUID id, String before, String after) throws Exception {
        map(before);
        move(before, "B01-9");
        String sent = pacs008("M-" + before, transaction(id, before, "B02-1", "7.00"))
                .replace(STAMP, Instant.now().toString())
                .replace("</SttlmInf>", "</SttlmInf>" + tag("PmtTpInf", tag("SvcLvl", tag("Cd", "NURG"))))
                .replace(tag("Othr", tag("Id", before)), tag("IBAN", IBAN));
        SmallLedger.await("it is queued", () -> sendOnce("B01", sent).startsWith("PDNG queued"));
        map(after);
        move("B01-9", before);
        return sent;
    }

    private void move(String from, String to) throws Exception {
        String transfer = "{\"id\":\"%s\",\"from\":\"%s\",\"to\":\"%s\",\"amount\":\"1000.00\"}"
                .formatted(randomUUID(), from, to);
        SmallLedger.await(
                "the money has moved",
                () -> post("B01", "/v1/transfers", transfer).text().contains("applied"));
    }

    /// Gives the reason why it then waits, unless it is offered.
    private String awaitItsTurn(UUID id) throws Exception {
        SmallLedger.await("its turn", () -> isOffered(id) || isStopped(id));
        return isOffered(id) ? "offered" : "account_moved";
    }

    private boolean isOffered(UUID id) throws Exception {
        return ledger.asBank("B02", "/v1/inbox?timeout_ms=50", null).text().contains(id.toString());
    }

    private boolean isStopped(UUID id) throws Exception {
        return ledger.asBank("B01", "/v1/queue?id=" + id, null).text().contains("account_moved");
    }

    private void map(String account) throws Exception {
        assertEquals(200, reload("iban," + IBAN + "," + account + "\n").status());
    }
}
