package meridian.gateway.json;

import java.util.function.Consumer;
import meridian.client.Answer;
import meridian.client.Basis;
import meridian.client.Reasons;
import meridian.client.Status;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/// Writes the fields of an outcome into an object that the caller opens and closes. Every outcome has all seven, with
/// `null` for those that do not apply. A refusal adds `scope`, and `unused` if that is proven. A conflict
/// may add `applied_at`.
public final class OutcomeJson {
    private OutcomeJson() {}

    public static void writeFields(JsonGenerator json, @Nullable String id, Answer answer) {
        json.writeStringProperty("id", id);
        json.writeStringProperty("status", answer.status().label());
        json.writeStringProperty("reason", answer.reason().isEmpty() ? null : answer.reason());
        if (answer.status().isCertified()) {
            json.writeNumberProperty("height", answer.height());
            json.writeNumberProperty("index", answer.index());
        } else {
            json.writeNullProperty("height");
            json.writeNullProperty("index");
        }
        json.writeBooleanProperty("replayed", answer.replayed());
        json.writeStringProperty(
                "certificate",
                answer.basis() == Basis.NONE ? null : answer.basis().label());
        if (answer.status().isTurnedAway()) json.writeStringProperty("scope", "attempt");
        if (answer.status() == Status.EXPIRED)
            json.writeStringProperty("message", "the id is behind the horizon; the feed shows whether it has paid");
        if (answer.unused()) json.writeBooleanProperty("unused", true);
        answer.appliedAt().ifPresent(place -> json.writeStringProperty("applied_at", place));
    }

    /// Adds `message`, which explains the reason to a person.
    public static void writeFields(JsonGenerator json, @Nullable String id, Invalid invalid) {
        writeFields(json, id, Answer.uncertified(Status.INVALID, invalid.reason()));
        json.writeStringProperty("message", invalid.explanation());
    }

    /// Reads one outcome or an array of them. A tree of each would take longer to build than the ledger takes to apply
    /// it. An object with no status, such as an error, reads as pending.
    public static void read(JsonParser json, Consumer<Answer> answers) {
        for (JsonToken token; (token = json.nextToken()) != null; ) {
            if (token == JsonToken.START_OBJECT) answers.accept(readFields(json));
        }
    }

    private static Answer readFields(JsonParser json) {
        Status status = Status.PENDING;
        String reason = "";
        long height = 0;
        int index = 0;
        boolean replayed = false;
        boolean unused = false;
        // A gateway that does not say has waited for the COMMITs.
        Basis basis = Basis.COMMIT;
        for (String field; (field = json.nextName()) != null; ) {
            if (json.nextToken() == JsonToken.VALUE_NULL) continue;
            switch (field) {
                case "status" -> status = Status.labelled(json.getString());
                case "reason" -> reason = json.getString().intern();
                case "height" -> height = json.getLongValue();
                case "index" -> index = json.getIntValue();
                case "replayed" -> replayed = json.getBooleanValue();
                case "unused" -> unused = json.getBooleanValue();
                case "applied_at" -> {
                    String[] place = json.getString().split("/", 2);
                    if (status == Status.CONFLICT) {
                        height = Long.parseLong(place[0]);
                        index = Integer.parseInt(place[1]);
                    }
                }
                case "certificate" -> basis = Basis.labelled(json.getString());
                default -> json.skipChildren();
            }
        }
        return new Answer(status, reason, height, index, replayed, status.isCertified() ? basis : Basis.NONE, unused);
    }

    /// The HTTP status of a request for this one outcome.
    public static int httpStatus(Answer answer) {
        return switch (answer.status()) {
            case APPLIED, DECLINED, CANCELLED -> 200;
            case PENDING -> 202;
            case REFUSED, UNKNOWN -> {
                if (Reasons.isLimit(answer.reason())) yield 403;
                yield answer.reason().equals(Reasons.OVERLOADED) ? 429 : 503;
            }
            case CONFLICT -> 409;
            case EXPIRED -> 410;
            case INVALID -> 400;
        };
    }
}
