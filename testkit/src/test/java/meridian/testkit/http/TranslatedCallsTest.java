package meridian.testkit.http;

import static java.util.UUID.randomUUID;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.UUID;
import meridian.gateway.json.Vocabulary;
import meridian.testkit.http.SmallLedger.Answer;
import org.junit.jupiter.api.Test;

/// What a caller that sends transactions may name, and in which order they apply.
class TranslatedCallsTest extends MessagesOverHttp {
    private static final String TRANSLATED = "/v1/pacs.008/transactions";

    @Test
    void noCallTakesAReservedId() throws Exception {
        UUID id = Vocabulary.reserved(randomUUID());
        String transfer = "{\"id\":\"%s\",\"from\":\"B01-1\",\"to\":\"B02-1\",\"amount\":\"1.00\"}".formatted(id);
        String opening = "{\"kind\":\"open\",\"id\":\"%s\",\"account\":\"B01-777\"}".formatted(id);

        for (Answer answer : List.of(
                post("B01", "/v1/transfers", transfer),
                post("B01", "/v1/operations", opening),
                post("B01", "/v1/pacs.008", pacs008("M", transaction(id, "B01-1", "B02-1", "1"))),
                post("B01", TRANSLATED, translated(id)))) {
            assertEquals(400, answer.status(), answer.text());
            assertTrue(answer.text().contains("are reserved"), answer.text());
        }
        assertUnused(id);
    }

    @Test
    void aRequestWaitsForTheOneThatItNamesAndLetsTheNextIn() throws Exception {
        ledger.awaitServing(SmallLedger.GATEWAY);
        UUID label = randomUUID();
        UUID later = randomUUID();
        assertEquals("pending", send(later, "300&after=" + label));
        assertUnused(later);

        assertEquals("applied", send(randomUUID(), "60000&label=" + label));
        assertEquals("applied", send(later, "60000&after=" + label));
    }

    private String send(UUID id, String timeoutAndTurn) throws Exception {
        Answer answer = ledger.asBank("B01", TRANSLATED + "?timeout_ms=" + timeoutAndTurn, translated(id));
        return answer.json().path(0).path("status").asString();
    }

    private void assertUnused(UUID id) throws Exception {
        assertEquals(
                404,
                ledger.asBank("B01", "/v1/transfers/" + id + "?timeout_ms=60000", null)
                        .status());
    }

    private static String translated(UUID id) {
        return """
                [{"id":"%s","date":"","created":"","content":"%s","from":"B01-2","to":"B02-2","amount":"1.00",
                  "agent_member_id":"B01"}]
                """.formatted(id, "ab".repeat(32));
    }
}
