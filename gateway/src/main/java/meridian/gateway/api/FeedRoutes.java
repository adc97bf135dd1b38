package meridian.gateway.api;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;
import meridian.client.Feed;
import meridian.client.RestartedException;
import meridian.protocol.operation.Operation;
import meridian.protocol.proof.FeedEntry;
import meridian.protocol.proof.Receipt;
import meridian.protocol.proof.Spelling;
import meridian.server.http.Response;
import tools.jackson.core.JsonGenerator;

/// The bank's debits and credits, and a receipt for each, also where another bank paid.
final class FeedRoutes {
    /// Longer pages are written in steps of so many, as the caller takes them.
    private static final int ENTRIES_WRITTEN_AT_ONCE = 256;

    private static final long BYTES_OF_AN_ENTRY = 200;

    private static final Duration FIRST_ATTEMPT = Duration.ofSeconds(2);

    private FeedRoutes() {}

    static void addTo(Api api) {
        api.addCostly(
                "/v1/feed",
                Set.of("from_height", "from_index", "restarts", "min_height", "own_floor", "timeout_ms"),
                FeedRoutes::page);
        api.addCostly("/v1/feed/{height}/{index}/receipt", Call.PROOF_PARAMETERS, FeedRoutes::receipt);
    }

    private static CompletionStage<Response> page(Call call) {
        long fromHeight = Math.max(1, call.request().queryNumber("from_height", 1, Long.MAX_VALUE));
        int fromIndex = (int) call.request().queryNumber("from_index", 0, Integer.MAX_VALUE);
        int restarts = (int) call.request().queryNumber("restarts", 0, Integer.MAX_VALUE);
        var page = call.gateway().feed(fromHeight, fromIndex, restarts, call.minHeight(), call.readTimeout());
        return call.answer(page, feed -> {
            call.request().hold(feed.entries().size() * BYTES_OF_AN_ENTRY);
            var steps = stepsOf(feed, call.spelling());
            return feed.entries().size() <= ENTRIES_WRITTEN_AT_ONCE
                    ? Response.json(200, json -> steps.forEach(step -> step.accept(json)))
                    : Response.jsonInSteps(call.request().thread(), steps);
        });
    }

    /// No node can prove that a position has no operation, so the first attempt is short. The feed then settles what
    /// a missing receipt means: it has nothing there, or the nodes need more time.
    private static CompletionStage<Response> receipt(Call call) {
        long height = call.pathNumber("height", 1, Long.MAX_VALUE);
        int index = (int) call.pathNumber("index", 0, Integer.MAX_VALUE);
        var gateway = call.gateway();
        // The entry's height is no floor of the caller's, so it must not stand in for the confirmation of one.
        var floor =
                gateway.certifiedHeight(call.minHeight(), call.readTimeout()).thenApply(seen -> Math.max(seen, height));
        Function<Receipt, CompletionStage<Response>> found = receipt -> call.answer(
                floor.thenCompose(least -> gateway.certifiedHeight(least, call.readTimeout())),
                asOf -> Response.json(200, call.toJson(receipt).put("as_of", asOf)));
        Duration first =
                Collections.min(List.of(FIRST_ATTEMPT, call.readTimeout().dividedBy(2)));
        return gateway.receiptAt(height, index, first)
                .handle((receipt, _) -> receipt)
                .thenCompose(receipt -> {
                    if (receipt != null && receipt.proof().concerns(gateway.bank())) return found.apply(receipt);
                    return floor.thenCompose(
                                    least -> gateway.feed(height, index, Feed.PRESENT, least, call.readTimeout()))
                            .thenComposeAsync(
                                    feed -> hasOperation(feed, height, index)
                                            ? gateway.receiptAt(height, index, call.readTimeout())
                                                    .thenCompose(found)
                                            : CompletableFuture.completedFuture(Call.notFound(
                                                    "unknown_entry",
                                                    "this bank's feed has no operation there",
                                                    feed.asOf())),
                                    call.request().thread());
                });
    }

    static Response restarted(RestartedException refusal) {
        return Response.json(409, json -> {
            json.writeStartObject();
            json.writeStringProperty("error", "restarted");
            json.writeStringProperty("message", refusal.getMessage());
            json.writeNumberProperty("from_height", refusal.fromHeight());
            json.writeNumberProperty("restarts", refusal.restarts());
            json.writeEndObject();
        });
    }

    private static boolean hasOperation(Feed feed, long height, int index) {
        return feed.entries().stream()
                .filter(entry -> entry.height() == height && entry.index() == index)
                .anyMatch(entry ->
                        entry.event() != FeedEntry.Event.HOLD_EXPIRED && entry.event() != FeedEntry.Event.DAY_CLOSED);
    }

    private static List<Consumer<JsonGenerator>> stepsOf(Feed feed, Spelling spelling) {
        var steps = new ArrayList<Consumer<JsonGenerator>>();
        steps.add(json -> writeStart(json, feed));
        feed.entries().stream()
                .gather(Gatherers.windowFixed(ENTRIES_WRITTEN_AT_ONCE))
                .forEach(entries -> steps.add(json -> write(json, entries, spelling)));
        steps.add(json -> json.writeEndArray().writeEndObject());
        return steps;
    }

    private static void writeStart(JsonGenerator json, Feed feed) {
        json.writeStartObject();
        // These come first, so that a reader can ask for the next page while it works on this one.
        json.writeNumberProperty("as_of", feed.asOf());
        json.writeNumberProperty("next_height", feed.throughHeight() + 1);
        json.writeNumberProperty("restarts", feed.restarts());
        json.writeArrayPropertyStart("entries");
    }

    private static void write(JsonGenerator json, List<FeedEntry> entries, Spelling spelling) {
        for (FeedEntry entry : entries) {
            json.writeStartObject();
            json.writeNumberProperty("height", entry.height());
            json.writeNumberProperty("index", entry.index());
            if (entry.timeMs() != FeedEntry.NO_TIME) json.writeNumberProperty("time_ms", entry.timeMs());
            json.writeStringProperty("event", entry.event().name().toLowerCase(Locale.ROOT));
            if (entry.event() == FeedEntry.Event.DAY_CLOSED) json.writeNumberProperty("day", entry.amount());
            else writePosting(json, entry, spelling);
            json.writeEndObject();
        }
    }

    private static void writePosting(JsonGenerator json, FeedEntry entry, Spelling spelling) {
        json.writeStringProperty("id", entry.id().toString());
        json.writeStringProperty("side", entry.payee() ? "payee" : "payer");
        json.writeStringProperty("account", spelling.account(entry.account()));
        json.writeStringProperty("counterparty", spelling.account(entry.counterparty()));
        json.writeStringProperty("amount", spelling.amount(entry.amount()));
        json.writeStringProperty("change", spelling.amount(entry.change()));
        json.writeStringProperty("balance", spelling.amount(entry.balance()));
        if (entry.expiresMs() != Operation.NO_DEADLINE) json.writeNumberProperty("expires_ms", entry.expiresMs());
        if (!entry.reference().isEmpty())
            json.writeStringProperty("reference", entry.reference().hex());
    }
}
