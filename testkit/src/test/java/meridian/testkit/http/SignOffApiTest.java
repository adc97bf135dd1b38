package meridian.testkit.http;

import static java.util.UUID.randomUUID;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/// A bank that signs off for maintenance. An offer lasts a minute here, so only its payee's gateway can end it soon.
class SignOffApiTest extends FollowUpsOverHttp {
    @Override
    int rules() {
        return 5;
    }

    private static String offer(UUID id) {
        return pacs008("M", transaction(id, "B01-1", "B02-1", "1.00"))
                .replace(STAMP, Instant.now().toString());
    }

    private void sign(String way) throws Exception {
        assertEquals(
                String.valueOf(way.equals("off")),
                post("B02/operate", "/v1/sign-" + way, "").field("signed_off"));
    }

    @AfterEach
    void signOn() throws Exception {
        sign("on");
    }

    @Test
    void offersAreRejectedUnseenUntilItSignsOnAlsoAfterItsDiskIsWiped() throws Exception {
        assertEquals(403, post("B02", "/v1/sign-off", "").status());
        sign("off");
        sign("off");
        UUID rejected = randomUUID();
        assertEquals("RJCT AB08", send("B01", offer(rejected)));
        assertEquals("ACSC", sendUnasked("B02", pacs008("M", transaction(randomUUID(), "B02-1", "B01-1", "1.00"))));

        wipeTheGateway();
        assertFalse(ledger.asBank("B02", "/v1/inbox", null).text().contains(rejected.toString()));
        assertEquals("RJCT AB08", send("B01", offer(randomUUID())));
        assertEquals("true", ledger.asBank("B02", "/v1/status", null).field("signed_off"));

        sign("on");
        UUID paid = randomUUID();
        assertEquals("ACSC", offerAndJudge(offer(paid), paid, verdict(paid, "ACCP", "")));
    }

    /// As when a frozen gateway wakes with an attempt that its twin has served long since.
    @Test
    void aCallThatWasHeldUpUndoesNoLaterOne() throws Exception {
        for (String way : List.of("off", "on")) {
            String seen = ledger.asBank("B02", "/v1/sign-offs", null).field("changes");
            String call = "/v1/sign-" + way + "?timeout_ms=60000&changes=" + seen;
            for (int attempt = 0; attempt < 2; attempt++)
                assertEquals(200, ledger.asBank("B02/operate", call, "").status());
            sign(way.equals("off") ? "on" : "off");

            assertEquals("signed_since", ledger.asBank("B02/operate", call, "").field("error"));
            assertEquals(
                    String.valueOf(way.equals("on")),
                    ledger.asBank("B02", "/v1/sign-offs", null).field("signed_off"));
            sign(way);
        }
    }

    @Test
    void whatMayWaitIsNeitherRejectedNorPaidUntilItSignsOn() throws Exception {
        sign("off");
        UUID id = randomUUID();
        String notUrgent =
                offer(id).replace("</SttlmInf>", "</SttlmInf>" + tag("PmtTpInf", tag("SvcLvl", tag("Cd", "NURG"))));
        String betweenBanks = pacs009(randomUUID(), "B03-1");
        assertTrue(send("B01", notUrgent).startsWith("PDNG queued"));
        assertTrue(sendOnce("B03", betweenBanks).startsWith("PDNG queued"));
        assertEquals("RJCT AB08", send("B01", offer(randomUUID())));
        assertFalse(ledger.asBank("B02", "/v1/inbox", null).text().contains(id.toString()));
        assertTrue(send("B01", notUrgent).startsWith("PDNG"));
        assertTrue(sendOnce("B03", betweenBanks).startsWith("PDNG"));

        sign("on");
        var _ = send("B02", withRefOf(next("B02", "pacs.008", id), verdict(id, "ACCP", "")));
        SmallLedger.await(
                "both are paid",
                () -> send("B01", notUrgent).equals("ACSC")
                        && send("B03", betweenBanks).equals("ACSC"));
    }

    @Test
    void anOfferThatItsSystemHasCanStillBeAccepted() throws Exception {
        UUID id = randomUUID();
        var waiting = new FutureTask<>(() -> send("B01", offer(id)));
        Thread.startVirtualThread(waiting);
        String verdict = withRefOf(next("B02", "pacs.008", id), verdict(id, "ACCP", ""));
        sign("off");

        var _ = send("B02", verdict);
        assertEquals("ACSC", waiting.get());
    }
}
