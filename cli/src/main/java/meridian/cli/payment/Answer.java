package meridian.cli.payment;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.json.JsonMapper;

/// What became of a transfer.
///
/// @param reason empty if there is none
/// @param height of the block that holds it, once it is certified
public record Answer(
        String status,
        String reason,
        @Nullable Long height,
        @Nullable Long index,
        boolean replayed) {
    public static Answer uncertified(String status, String reason) {
        return new Answer(status, reason, null, null, false);
    }

    /// Reads an array of outcomes. A tree of each would take longer to build than the ledger takes to apply it.
    static List<Answer> readAll(byte[] array) {
        var answers = new ArrayList<Answer>();
        try (JsonParser json = JsonMapper.shared().createParser(array)) {
            if (json.nextToken() != JsonToken.START_ARRAY) return answers;
            while (json.nextToken() == JsonToken.START_OBJECT) answers.add(read(json));
        }
        return answers;
    }

    private static Answer read(JsonParser json) {
        String status = "";
        String reason = "";
        Long height = null;
        Long index = null;
        boolean replayed = false;
        for (String field; (field = json.nextName()) != null; ) {
            if (json.nextToken() == JsonToken.VALUE_NULL) continue;
            switch (field) {
                case "status" -> status = json.getString().intern();
                case "reason" -> reason = json.getString().intern();
                case "height" -> height = json.getLongValue();
                case "index" -> index = json.getLongValue();
                case "replayed" -> replayed = json.getBooleanValue();
                default -> json.skipChildren();
            }
        }
        return new Answer(status, reason, height, index, replayed);
    }

    public boolean isApplied() {
        return status.equals("applied");
    }

    public boolean isCertified() {
        return isApplied() || status.equals("declined") || status.equals("cancelled");
    }

    public boolean isPending() {
        return status.equals("pending");
    }

    /// Whether sending the transfer again can lead to another answer.
    public boolean isOpen() {
        return isPending() || status.equals("refused");
    }

    /// Such as `declined (insufficient_funds)`.
    public String describe() {
        return reason.isEmpty() ? status : status + " (" + reason + ")";
    }
}
