package meridian.gateway.api;

import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionStage;
import meridian.client.LedgerFacts;
import meridian.gateway.access.Scope;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.json.Json;
import meridian.protocol.operation.Amount;
import meridian.protocol.proof.EpochsFile;
import meridian.protocol.proof.RosterFile;
import meridian.protocol.roster.DayCalendar;
import meridian.server.http.Response;
import tools.jackson.databind.node.ObjectNode;

/// Accounts, funding, holds and the business day: every kind of operation, and the ledger's certified totals.
final class LedgerRoutes {
    private LedgerRoutes() {}

    static void addTo(Api api) {
        for (String path : List.of("/v1/operations", "/v1/operations/array")) {
            api.add("POST", path, List.of(Scope.PAY, Scope.TREASURY), Call.ARRAY_PARAMETERS, MixedOperations::submit);
        }
        api.add("GET", "/v1/ledger", Call.READ_PARAMETERS, LedgerRoutes::facts);
        api.addCostly("/v1/epochs", Call.PROOF_PARAMETERS, LedgerRoutes::epochs);
        api.add("GET", "/v1/roster", List.of(Scope.READ, Scope.PAY), Set.of("timeout_ms"), LedgerRoutes::roster);
        api.addCostly("/v1/roster/proof", Call.READ_PARAMETERS, LedgerRoutes::rosterProof);
    }

    private static CompletionStage<Response> rosterProof(Call call) {
        var gateway = call.gateway();
        return call.answer(
                gateway.rosterProof(call.minHeight(), call.readTimeout()),
                proof -> Response.json(200, proof.toJson(gateway.genesis())));
    }

    private static CompletionStage<Response> roster(Call call) {
        var gateway = call.gateway();
        var timeout = call.readTimeout();
        return gateway.confirmRoster(timeout).thenCompose(roster -> {
            var height = gateway.withOwnFloor().certifiedHeight(gateway.status().height(), timeout);
            var file = height.thenCombine(
                    gateway.epochs(timeout),
                    (asOf, epochs) ->
                            new RosterFile(gateway.genesis().hash(), asOf, roster, epochs.handoversTo(epochs.epoch())));
            return call.answer(file, found -> Response.of(200, "application/json", found.toJson()));
        });
    }

    private static CompletionStage<Response> epochs(Call call) {
        long knownEpoch = call.proofs().knownEpoch();
        var gateway = call.gateway();
        var timeout = call.readTimeout();
        return gateway.certifiedHeight(call.minHeight(), timeout)
                .thenCompose(asOf -> call.answer(
                        gateway.epochs(timeout),
                        epochs -> Response.jsonStream(
                                json -> json.writePOJO(EpochsFile.toJson(gateway.genesis(), epochs, knownEpoch)
                                        .put("as_of", asOf)))));
    }

    private static CompletionStage<Response> facts(Call call) {
        var genesis = call.gateway().genesis();
        Duration timeout = call.readTimeout();
        var dated = call.gateway()
                .facts(call.minHeight(), timeout)
                .thenCompose(facts -> call.gateway()
                        .withOwnFloor()
                        .calendar(facts.height(), timeout)
                        .thenApply(calendar -> toJson(facts, calendar, genesis)));
        return call.answer(dated, json -> Response.json(200, json));
    }

    private static ObjectNode toJson(LedgerFacts facts, DayCalendar calendar, Genesis genesis) {
        return Json.object()
                .put("currency", genesis.currency())
                .put("supply", Amount.format(facts.supply(), genesis.decimals()))
                .put("day", facts.day())
                .put(
                        "date",
                        calendar.dateOf(facts.day()).map(LocalDate::toString).orElse(null))
                .put("closes_ms", calendar.closingMillisOf(facts.day()).orElse(null))
                .put("voted_day", facts.votedDay())
                .put("time_ms", facts.timeMillis())
                .put("as_of", facts.height());
    }
}
