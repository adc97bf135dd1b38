package meridian.cli.payment;

import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/// A transfer to send, spelled as the gateway's API takes it.
public record Order(
        UUID id,
        String from,
        String to,
        String amount,
        @Nullable Long deadlineMs,
        @Nullable String reference,
        boolean linked) {
    public Order(UUID id, String from, String to, String amount) {
        this(id, from, to, amount, null, null, false);
    }

    void writeTo(JsonGenerator json) {
        json.writeStartObject();
        json.writeStringProperty("id", id.toString());
        json.writeStringProperty("from", from);
        json.writeStringProperty("to", to);
        json.writeStringProperty("amount", amount);
        if (deadlineMs != null) json.writeNumberProperty("deadline_ms", deadlineMs);
        if (reference != null) json.writeStringProperty("reference", reference);
        if (linked) json.writeBooleanProperty("linked", true);
        json.writeEndObject();
    }
}
