package meridian.gateway.json;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import meridian.client.Answer;
import meridian.client.Basis;
import meridian.client.Reasons;
import meridian.client.Status;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

class OutcomeJsonTest {
    @Test
    void aRefusalSaysUnusedOnlyIfThatIsProven() {
        assertTrue(written(Answer.refusedAsUnused(Reasons.OVERLOADED)).contains("\"unused\":true"));
        assertFalse(
                written(Answer.uncertified(Status.REFUSED, Reasons.NO_QUORUM)).contains("unused"));
    }

    @Test
    void aConflictSaysWhereItsIdWasAppliedAndHasNoPlaceOfItsOwn() {
        String json = written(new Answer(Status.CONFLICT, Reasons.ID_REUSED, 51, 3, false, Basis.NONE));

        assertTrue(json.contains("\"applied_at\":\"51/3\"") && json.contains("\"height\":null"), json);
        assertFalse(
                written(Answer.uncertified(Status.CONFLICT, Reasons.ID_REUSED)).contains("applied_at"));
    }

    /// Checks that it is read back as it was.
    private static String written(Answer answer) {
        var text = new StringWriter();
        try (var json = JsonMapper.shared().createGenerator(text)) {
            json.writeStartObject();
            OutcomeJson.writeFields(json, "id", answer);
            json.writeEndObject();
        }
        var read = new ArrayList<Answer>();
        try (var json = JsonMapper.shared().createParser(text.toString())) {
            OutcomeJson.read(json, read::add);
        }
        assertEquals(List.of(answer), read);
        return text.toString();
    }
}
