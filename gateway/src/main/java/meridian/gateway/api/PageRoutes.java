package meridian.gateway.api;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import meridian.gateway.liquidity.AccountFloor;
import meridian.gateway.tally.MessageTally;
import meridian.protocol.json.Json;
import meridian.protocol.operation.Amount;
import meridian.server.http.HttpError;
import meridian.server.http.PageFiles;
import meridian.server.http.Response;
import tools.jackson.databind.node.ObjectNode;

/// A bank's web page, and what it needs beside the other routes.
final class PageRoutes {
    private static final String FOLDER = "page/";
    private static final Set<String> OWN_FILES = Set.of("bank.css", "bank.js", "calls.js", "search.js");

    /// The page reads each of them every few seconds.
    private static final int MOST_ACCOUNTS = 12;

    private PageRoutes() {}

    static void addTo(Api api) {
        api.routes().get("/", PageFiles.of(Api.class, FOLDER + "index.html"));
        api.routes().add("GET", "/page/{file}", request -> {
            String name = request.pathParameter("file");
            if (OWN_FILES.contains(name)) return PageFiles.of(Api.class, FOLDER + name);
            if (PageFiles.SHARED.contains(name)) return PageFiles.of(Api.class, name);
            throw new HttpError(404, "not_found", "the page has no such file");
        });
        api.addCostly(
                "/v1/overview",
                Set.of(),
                call -> CompletableFuture.completedFuture(Response.json(200, overview(call, api.floors()))));
    }

    private static ObjectNode overview(Call call, List<AccountFloor> floors) {
        Tenant tenant = call.tenant();
        double unpolled = tenant.tally().polls().unpolledSeconds();
        ObjectNode json = Json.object()
                .put("currency", call.gateway().genesis().currency())
                .put("inbox_unpolled_s", Double.isNaN(unpolled) ? null : (Long) (long) unpolled);
        json.set("status", OperatorRoutes.statusOf(tenant, call.gateway().status()));
        accountsOf(call, floors).values().stream().limit(MOST_ACCOUNTS).forEach(json.putArray("accounts")::add);
        var messages = json.putArray("messages");
        for (MessageTally.Reading each : tenant.tally().readings()) put(messages.addObject(), each, call);
        return json;
    }

    /// Those that the settings name. A bank can have millions of others.
    private static Map<Long, ObjectNode> accountsOf(Call call, List<AccountFloor> floors) {
        String bank = call.tenant().name();
        int decimals = call.gateway().genesis().decimals();
        var accounts = new LinkedHashMap<Long, ObjectNode>();
        Long usual = call.tenant().defaultAccount();
        if (usual != null) accounts.put(usual, Json.object().put("account", bank + "-" + usual));
        for (AccountFloor floor : floors) {
            if (!floor.bank().equals(bank)) continue;
            String least = Amount.format(floor.minorUnits(decimals), decimals);
            accounts.put(
                    floor.number(),
                    Json.object().put("account", floor.account()).put("floor", least));
        }
        return accounts;
    }

    private static void put(ObjectNode json, MessageTally.Reading reading, Call call) {
        MessageTally.Series series = reading.series();
        json.put("direction", Json.nameOf(series.direction()));
        if (series.counterparty() != MessageTally.OTHER_BANKS)
            json.put("counterparty", call.gateway().roster().nameOfBank(series.counterparty()));
        json.put("status", series.verdict().status());
        if (!series.verdict().code().isEmpty())
            json.put("code", series.verdict().code());
        if (!series.verdict().detail().isEmpty())
            json.put("reason", series.verdict().detail());
        json.put("count", reading.count()).put("age_s", reading.age().toSeconds());
    }
}
