package meridian.testkit.http;

import static java.util.UUID.randomUUID;
import static meridian.testkit.http.SmallLedger.GATEWAY;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import meridian.transport.process.DurableFiles;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/// A credit whose offer was only on a lost disk gets its message from its payer.
class LostTextsApiTest extends FollowUpsOverHttp {
    @Test
    void theCursorTellsOfItAgainWithItsMessage() throws Exception {
        UUID id = randomUUID();
        String sent = pacs008("M", transaction(id, "B01-1", "B02-1", "8"))
                .replace(STAMP, Instant.now().toString());
        assertEquals("ACSC", offerAndJudge(sent, id, verdict(id, "ACCP", "")));
        SmallLedger.await(
                "the payer's row",
                () -> ledger.asBank("B01/read", "/v1/payments?id=" + id, null)
                        .text()
                        .contains("\"debit\""));
        ledger.stop(GATEWAY);
        DurableFiles.deleteTree(directory.resolveSibling("gateway-backups"));
        DurableFiles.deleteTree(directory.resolveSibling(GATEWAY).resolve("B02"));
        ledger.start(GATEWAY);

        var rows = new ArrayList<JsonNode>();
        var query = new String[] {""};
        SmallLedger.await("its credit", () -> {
            JsonNode page =
                    ledger.asBank("B02/read", "/v1/outcomes" + query[0], null).json();
            if (page.has("cursor")) query[0] = "?cursor=" + page.path("cursor").asString();
            page.path("outcomes").forEach(rows::add);
            return !rows.isEmpty() && rows.getLast().path("next").asString().equals("credit");
        });

        assertEquals(List.of(id.toString(), "await_message"), fields(rows.getFirst(), "id", "next"));
        assertEquals(List.of(id.toString(), "pacs.008"), fields(rows.getLast(), "id", "type"));
        assertTrue(rows.getLast().path("xml").asString().contains(id.toString()));
    }
}
