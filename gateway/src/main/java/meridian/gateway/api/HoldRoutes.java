package meridian.gateway.api;

import java.time.Duration;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Semaphore;
import meridian.client.UnavailableException;
import meridian.client.hold.HoldFate;
import meridian.client.hold.HoldLookup;
import meridian.gateway.json.Vocabulary;
import meridian.protocol.json.Json;
import meridian.protocol.roster.Bank;
import meridian.server.http.HttpError;
import meridian.server.http.Response;
import tools.jackson.databind.node.ObjectNode;

/// What became of a hold that the bank pays or is paid by.
final class HoldRoutes {
    /// A first search may have much of the feed to read.
    private static final long SEARCH_MILLIS = 10_000;

    private HoldRoutes() {}

    static void addTo(Api api) {
        api.add(
                "GET",
                "/v1/holds/{id}",
                Set.of("payer_bank", "min_height", "own_floor", "timeout_ms"),
                call -> call.tenant().disk().whileItWorks(() -> lookUp(call).toCompletableFuture(), _ -> {}));
    }

    private static CompletionStage<Response> lookUp(Call call) {
        UUID id = Vocabulary.id(call.request().pathParameter("id"));
        int payerBank = payerBank(call);
        long minHeight = call.minHeight();
        var timeout = Duration.ofMillis(call.request().queryNumber("timeout_ms", SEARCH_MILLIS, Call.MAX_MILLIS));
        Semaphore share = call.tenant().holdSearches();
        if (!share.tryAcquire())
            throw new HttpError(429, "overloaded", "too many of this bank's holds are being looked up");
        var found = CompletableFuture.supplyAsync(
                () -> {
                    try {
                        var holds = call.tenant().hosted().holds();
                        HoldLookup lookup = holds.find(call.gateway(), payerBank, id, minHeight, timeout);
                        // It may have been placed above the caller's floor, so only a quorum can deny it.
                        return lookup.fate() == null && call.request().queryFlag("own_floor")
                                ? holds.find(payerBank, id, lookup.asOf(), timeout)
                                : lookup;
                    } catch (InterruptedException _) {
                        throw new UnavailableException("the search was interrupted");
                    } finally {
                        share.release();
                    }
                },
                Thread.ofPlatform().name("hold-search").daemon()::start);
        return call.answer(found, lookup -> render(call, lookup));
    }

    private static int payerBank(Call call) {
        String name = call.request().query("payer_bank");
        if (name == null) return call.gateway().bank();
        Bank bank = call.gateway().roster().bankNamed(name);
        if (bank == null) call.requireCurrentRoster();
        if (bank == null) throw new HttpError(400, "bad_parameter", "payer_bank must name a bank of the ledger");
        return bank.index();
    }

    private static Response render(Call call, HoldLookup lookup) {
        HoldFate fate = lookup.fate();
        if (fate == null) {
            String message = "no hold of this bank was placed under that id; for another bank's, give payer_bank";
            return Call.notFound("unknown_hold", message, lookup.asOf());
        }
        ObjectNode json =
                call.spelling().put(Json.object().put("state", fate.state().label()), fate.hold());
        json.set("placed", position(fate.placed()));
        if (fate.ended() != null) json.set("ended", position(fate.ended()));
        return Response.json(200, json.put("as_of", lookup.asOf()));
    }

    private static ObjectNode position(HoldFate.Position position) {
        return Json.object().put("height", position.height()).put("index", position.index());
    }
}
