package meridian.testkit.http;

import static java.util.UUID.randomUUID;
import static meridian.testkit.http.SmallLedger.GATEWAY;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Instant;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/// The cursor ends each offer that a bank's system has had, though no gateway remembers it.
class ForgottenOffersApiTest extends FollowUpsOverHttp {
    /// The payee signs off, so that its gateway does not hand the offer out again after its restart.
    @Test
    void aQueuedOfferThatIsCancelledAfterARestartEndsLongBeforeItsDeadline() throws Exception {
        UUID id = randomUUID();
        String queued = pacs008("M", transaction(id, "B01-1", "B02-1", "1.00"))
                .replace(STAMP, Instant.now().toString())
                .replace("</SttlmInf>", "</SttlmInf>" + tag("PmtTpInf", tag("SvcLvl", tag("Cd", "NURG"))));
        SmallLedger.await("it is queued", () -> send("B01", queued).equals("PDNG queued"));
        var _ = next("B02", "pacs.008", id);
        assertEquals(200, post("B02/operate", "/v1/sign-off", "").status());
        ledger.stop(GATEWAY);
        ledger.start(GATEWAY);

        cancel("B01", id);

        SmallLedger.await("its end", () -> {
            String page = ledger.asBank("B02/read", "/v1/outcomes", null).text();
            return page.contains(id.toString()) && page.contains("\"forget\"");
        });
    }
}
