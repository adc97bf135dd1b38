package meridian.gateway.api;

import java.util.Set;
import java.util.concurrent.CompletionStage;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Amount;
import meridian.protocol.proof.AccountState;
import meridian.protocol.proof.BalanceProof;
import meridian.server.http.Response;
import tools.jackson.core.JsonGenerator;

/// Proven balances of the bank's own accounts.
final class AccountRoutes {
    private AccountRoutes() {}

    static void addTo(Api api) {
        api.add(
                "GET",
                "/v1/accounts/{account}",
                Set.of("min_height", "own_floor", "timeout_ms", "proof", Proofs.KNOWN_EPOCH),
                AccountRoutes::balance);
    }

    private static CompletionStage<Response> balance(Call call) {
        AccountId account = call.vocabulary().ownAccount(call.request().pathParameter("account"));
        boolean withProof = call.request().queryFlag("proof");
        Proofs.requireAskedFor(call.request(), "proof");
        return call.answer(call.gateway().balance(account, call.minHeight(), call.readTimeout()), proof -> {
            AccountState state = proof.state().orElse(null);
            return Response.json(state == null ? 404 : 200, json -> {
                json.writeStartObject();
                json.writeStringProperty("account", account.format(call.tenant().name()));
                if (state == null) writeAbsence(json, proof);
                else writeState(json, state, call.gateway().genesis().decimals());
                json.writeNumberProperty("height", proof.height());
                if (withProof) json.writePOJOProperty("proof", call.toJson(proof));
                json.writeEndObject();
            });
        });
    }

    private static void writeAbsence(JsonGenerator json, BalanceProof proof) {
        json.writeStringProperty("error", "unknown_account");
        json.writeStringProperty("message", "there is no such account");
        json.writeNumberProperty("as_of", proof.height());
    }

    private static void writeState(JsonGenerator json, AccountState state, int decimals) {
        json.writeStringProperty("balance", Amount.format(state.balance(), decimals));
        json.writeStringProperty("held", Amount.format(state.held(), decimals));
        json.writeStringProperty("available", Amount.format(state.available(), decimals));
        json.writeStringProperty("state", state.status().label());
    }
}
