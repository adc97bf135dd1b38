package meridian.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Optional;
import java.util.function.Supplier;
import meridian.protocol.json.Json;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/// Member a hears nothing from b and c. It is still in touch with d, which executes nothing.
class CutOffTest {
    private static final String REFUSED = "refused: the peer answered wrong_key";
    private static final String DOWN = "unreachable: Connection refused";

    @Test
    void aKeyIsDroppedOnceMoreThanFMembersRefuseIt() {
        assertTrue(CutOff.ofKey(overview(REFUSED, REFUSED)).isSeen());
        assertFalse(CutOff.ofKey(overview(REFUSED, DOWN)).isSeen());
    }

    @Test
    void anAddressIsDroppedOnceMoreThanFMembersTakeCallsAndDoNotAnswer() {
        assertTrue(CutOff.ofAddress(overview("", "")).isSeen());
        assertFalse(CutOff.ofAddress(overview("", DOWN)).isSeen());
    }

    @Test
    void oneLookIsNotEnough() {
        assertFalse(CutOff.ofAddress(overview("", "")).hasLasted());
    }

    private static Supplier<Optional<JsonNode>> overview(String problemWithB, String problemWithC) {
        String json = """
                {"status": {"name": "a", "committee": ["a", "b", "c", "d"], "unreachable": {"b": "%s", "c": "%s"}},
                 "nodes": [{"name": "b", "silent": true}, {"name": "c", "silent": true}, {"name": "d", "silent": false}]}
                """.formatted(problemWithB, problemWithC);
        return () -> Optional.of(Json.parse(json.getBytes(UTF_8)));
    }
}
