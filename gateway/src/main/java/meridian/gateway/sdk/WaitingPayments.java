package meridian.gateway.sdk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import meridian.client.UnavailableException;
import meridian.protocol.json.Json;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/// One bank's queue of payments that may wait, from [Messages#queue]. It blocks and throws as [Messages] does.
public final class WaitingPayments {
    private static final byte[] NO_BODY = {};

    /// Text that it lacks is empty.
    ///
    /// @param type `pacs.008` or `pacs.009`
    /// @param to the payee's bank
    /// @param account that pays
    /// @param reason what it waits for, such as `funds_short`
    public record Waiting(
            UUID id,
            String type,
            String to,
            String account,
            String amount,
            String reason,
            Instant due,
            Instant deadline,
            String messageId,
            String endToEndId) {
        private static Waiting in(JsonNode json) {
            return new Waiting(
                    UUID.fromString(Json.text(json, "id")),
                    Json.text(json, "type"),
                    Json.text(json, "to"),
                    Json.text(json, "account"),
                    Json.text(json, "amount"),
                    Json.text(json, "reason"),
                    Instant.parse(Json.text(json, "due")),
                    Instant.parse(Json.text(json, "deadline")),
                    json.path("message_id").asString(""),
                    json.path("end_to_end_id").asString(""));
        }
    }

    /// One page.
    ///
    /// @param depth how many wait in all
    /// @param oldest for how long the one has been due that has been so for longest
    /// @param isHeld whether any waits for [#release]
    /// @param isWhole false while the gateway may still be fetching payments from its twin or its backup store
    /// @param next null on the last page
    public record Listed(
            long depth,
            Duration oldest,
            boolean isHeld,
            boolean isWhole,
            List<Waiting> payments,
            @Nullable String next) {}

    private final Messages messages;
    private final Messages.Routes routes;

    WaitingPayments(Messages messages, Messages.Routes routes) {
        this.messages = messages;
        this.routes = routes;
    }

    /// Sends a pacs.008 or a pacs.009, and again while there is time and any of it is neither
    /// [queued][Sent.Status#isQueued] nor final.
    public Sent add(byte[] xml, Duration timeout) throws InterruptedException {
        return messages.send(xml, timeout, Sent.Status::isQueued);
    }

    /// The first page, for all payees.
    public Listed list() throws InterruptedException {
        return list(null, null);
    }

    /// A page, by payee and then by when they are due.
    ///
    /// @param to a bank's name, or null for all
    /// @param after the `next` of a page, or null for the first
    public Listed list(@Nullable String to, @Nullable String after) throws InterruptedException {
        String query = (to == null ? "" : "&to=" + URLEncoder.encode(to, UTF_8))
                + (after == null ? "" : "&after=" + URLEncoder.encode(after, UTF_8));
        JsonNode page = Json.parse(routes.call("/v1/queue?limit=500&timeout_ms=10000" + query, null));
        return new Listed(
                Json.integer(page, "depth"),
                Duration.ofMillis(Json.integer(page, "oldest_ms")),
                Json.bool(page, "held"),
                Json.bool(page, "whole"),
                page.path("payments").valueStream().map(Waiting::in).toList(),
                page.has("next") ? Json.text(page, "next") : null);
    }

    /// Makes sure that this id never pays, and says so with true. False means that it has paid. A copy with another id
    /// may still pay, so send the payment again, and refund it only on `RJCT`.
    public boolean cancel(UUID id) throws InterruptedException {
        return !outcomeOf("/v1/transfers/" + id + "/cancel").equals("applied");
    }

    /// Lets the payments go on that a restart ceremony holds. First [#cancel] each that you have heard end unpaid.
    public void release() throws InterruptedException {
        var _ = outcomeOf("/v1/queue/release");
    }

    private String outcomeOf(String path) throws InterruptedException {
        JsonNode answer = Json.parse(routes.call(path + "?timeout_ms=10000", NO_BODY));
        if (!answer.has("height")) throw new UnavailableException("that is not certified yet; try again");
        return Json.text(answer, "status");
    }
}
