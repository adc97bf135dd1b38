package meridian.gateway.sdk;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.Optional;
import java.util.UUID;
import meridian.gateway.record.NextStep;
import meridian.protocol.json.Json;
import tools.jackson.databind.JsonNode;

/// One payment in the bank's record. Text that it lacks is empty.
///
/// @param json as in the HTTP API
public record PaymentRow(JsonNode json) {
    public boolean isSent() {
        return text("direction").equals("sent");
    }

    /// Money moves once for each `ref` and [direction][#isSent].
    public String ref() {
        return text("ref");
    }

    /// On the ledger. It is the UETR, if the payment has one.
    public UUID id() {
        return UUID.fromString(text("id"));
    }

    /// Empty if the ledger cannot express it.
    public Optional<BigDecimal> amount() {
        return Optional.ofNullable(Json.optional(json, "amount", BigDecimal::new));
    }

    /// `ACSC`, `RJCT` or `PDNG`.
    public String status() {
        return text("status");
    }

    public NextStep next() {
        return NextStep.valueOf(text("next").toUpperCase(Locale.ROOT));
    }

    /// Of the operation that ended it, or 0.
    public long height() {
        return json.path("height").asLong(0);
    }

    public String xml() {
        return text("xml");
    }

    /// Any other field, such as `counterparty`, `code`, `end_to_end_id` or `creditor_account`.
    public String text(String field) {
        return json.path(field).asString("");
    }
}
