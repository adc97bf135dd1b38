package meridian.gateway.sdk;

import java.math.BigDecimal;
import java.util.Optional;
import java.util.UUID;
import meridian.protocol.json.Json;
import tools.jackson.databind.JsonNode;

/// One message to this bank. It may come more than once, with the same [#type] and [#ref]. Text that it lacks is empty.
///
/// @param json as in the HTTP API, and all that a system has to store
public record InboxMessage(JsonNode json) {
    /// Such as `pacs.008`.
    public String type() {
        return Json.text(json, "type");
    }

    /// Whether it is a payment that waits for this bank's verdict.
    public boolean isOffer() {
        return json.has("ticket");
    }

    /// Whether it is the final outcome of a payment.
    public boolean isOutcome() {
        return type().equals("pacs.002");
    }

    /// Whether it is a pacs.004 or a pacs.009, which comes once it is paid. An outcome with its [#ref] comes too.
    public boolean isPaidUnasked() {
        return json.has("salt") && !isOffer();
    }

    /// The same in an offer and its outcome.
    public String ref() {
        return Json.text(json, "ref");
    }

    /// The other bank.
    public String from() {
        return Json.text(json, "from");
    }

    public String xml() {
        return Json.text(json, "xml");
    }

    /// On the ledger.
    public Optional<UUID> id() {
        return Optional.ofNullable(Json.optional(json, "id", UUID::fromString));
    }

    public Optional<BigDecimal> amount() {
        return Optional.ofNullable(Json.optional(json, "amount", BigDecimal::new));
    }

    /// `ACSC` or `RJCT`.
    public String status() {
        return text("status");
    }

    /// Any other field, such as `account`, `code`, `deadline` or `original_id`.
    public String text(String field) {
        return json.path(field).asString("");
    }
}
