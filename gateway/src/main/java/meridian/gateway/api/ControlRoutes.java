package meridian.gateway.api;

import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import meridian.gateway.access.Holder;
import meridian.gateway.access.Scope;
import meridian.gateway.access.TokenFile;
import meridian.gateway.access.TokenLimits;
import meridian.gateway.iso.ReservedRow;
import meridian.gateway.presence.SignOffs;
import meridian.protocol.json.Json;
import meridian.protocol.operation.Amount;
import meridian.server.http.Response;
import tools.jackson.databind.node.ObjectNode;

/// What a bank does to hold itself back: its tokens' limits, and signing off.
final class ControlRoutes {
    private ControlRoutes() {}

    static void addTo(Api api) {
        api.add("GET", "/v1/limits", List.of(Scope.READ, Scope.PAY), Set.of("timeout_ms"), call -> limits(api, call));
        api.add(
                "GET",
                "/v1/sign-offs",
                List.of(Scope.READ, Scope.OPERATE),
                Set.of("timeout_ms"),
                ControlRoutes::changes);
        api.add("POST", "/v1/sign-off", Set.of("changes", "timeout_ms"), call -> sign(call, true));
        api.add("POST", "/v1/sign-on", Set.of("changes", "timeout_ms"), call -> sign(call, false));
    }

    private static CompletionStage<Response> changes(Call call) {
        return call.answer(
                signOffsOf(call).changes(call.readTimeout()),
                changes -> Response.json(
                        200,
                        Json.object().put("signed_off", SignOffs.isOff(changes)).put("changes", changes)));
    }

    private static CompletionStage<Response> sign(Call call, boolean isOff) {
        int seen = (int) call.request().queryNumber("changes", -1, ReservedRow.LAST_PLACE);
        return call.answer(
                signOffsOf(call)
                        .sign(isOff, seen < 0 ? OptionalInt.empty() : OptionalInt.of(seen), call.writeTimeout()),
                _ -> Response.json(200, Json.object().put("signed_off", isOff)));
    }

    private static SignOffs signOffsOf(Call call) {
        if (call.gateway().agents().fourth() == null) throw call.rulesNotSwitched();
        return call.tenant().signOffs();
    }

    /// A token that cannot read sees only its own.
    private static CompletionStage<Response> limits(Api api, Call call) {
        Caller caller = call.caller();
        List<CompletableFuture<ObjectNode>> tokens = api.holdersOf(call.tenant().name())
                .filter(each -> each.limits().isAny())
                .filter(each -> caller.may(Scope.READ) || each.grant().equals(caller.grant()))
                .sorted(Comparator.comparing(each -> each.grant().name()))
                .map(each -> describe(each, call))
                .toList();
        return call.answer(CompletableFuture.allOf(tokens.toArray(CompletableFuture<?>[]::new)), _ -> {
            ObjectNode json = Json.object().put("caller", caller.grant().name());
            tokens.stream().map(CompletableFuture::join).forEach(json.putArray("tokens")::add);
            return Response.json(200, json);
        });
    }

    private static CompletableFuture<ObjectNode> describe(Holder holder, Call call) {
        TokenLimits limits = holder.limits();
        int decimals = call.gateway().genesis().decimals();
        ObjectNode json = Json.object().put("name", holder.grant().name());
        if (!limits.accounts().isEmpty())
            limits.accounts().stream()
                    .sorted()
                    .map(number -> holder.bank() + "-" + number)
                    .forEach(json.putArray(TokenFile.ACCOUNTS)::add);
        put(json, TokenFile.MAX_AMOUNT, limits.maxAmount(), decimals);
        put(json, TokenFile.MAX_PER_DAY, limits.maxPerDay(), decimals);
        if (limits.maxPerDay() == TokenLimits.NO_MOST) return CompletableFuture.completedFuture(json);
        var use = call.tenant().spenders().useOf(holder.grant().name(), limits, call.readTimeout());
        return Call.within(call.readTimeout(), use, "the day's sum could not be read in time")
                .thenApply(today ->
                        json.put("date", today.date().toString()).put("used", Amount.format(today.amount(), decimals)));
    }

    private static void put(ObjectNode json, String field, long most, int decimals) {
        if (most != TokenLimits.NO_MOST) json.put(field, Amount.format(most, decimals));
    }
}
