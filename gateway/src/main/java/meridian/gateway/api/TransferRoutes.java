package meridian.gateway.api;

import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletionStage;
import meridian.client.Answer;
import meridian.client.Lookup;
import meridian.gateway.access.Scope;
import meridian.gateway.json.OrderForm;
import meridian.gateway.json.OutcomeJson;
import meridian.gateway.json.Vocabulary;
import meridian.protocol.operation.Kind;
import meridian.protocol.operation.Operation;
import meridian.protocol.proof.Receipt;
import meridian.server.http.Response;

/// Paying, and asking what became of an id.
final class TransferRoutes {
    private TransferRoutes() {}

    static void addTo(Api api) {
        // Both take both forms, but a client that is generated from the description needs one type for each path.
        for (String path : List.of("/v1/transfers", "/v1/transfers/array")) {
            api.add("POST", path, List.of(Scope.PAY), Call.ARRAY_PARAMETERS, Outcomes.submitting(OrderForm.TRANSFER));
        }
        api.add("GET", "/v1/transfers/{id}", Call.READ_PARAMETERS, TransferRoutes::lookUp);
        addReceiptTo(api);
        addCancelTo(api);
    }

    static void addCancelTo(Api api) {
        api.add(
                "POST",
                "/v1/transfers/{id}/cancel",
                List.of(Scope.PAY, Scope.TREASURY),
                Call.WRITE_PARAMETERS,
                TransferRoutes::cancel);
    }

    static void addReceiptTo(Api api) {
        api.add("GET", "/v1/transfers/{id}/receipt", Call.PROOF_PARAMETERS, TransferRoutes::receipt);
    }

    private static CompletionStage<Response> lookUp(Call call) {
        return call.answer(
                call.gateway().lookup(id(call), call.minHeight(), call.readTimeout()), found -> outcome(call, found));
    }

    private static CompletionStage<Response> receipt(Call call) {
        return call.answer(call.gateway().receipt(id(call), call.minHeight(), call.readTimeout()), found -> {
            Receipt receipt = found.receipt();
            if (receipt == null) return outcome(call, found.lookup());
            return Response.json(
                    200, call.toJson(receipt).put("as_of", found.lookup().asOf()));
        });
    }

    private static CompletionStage<Response> cancel(Call call) {
        call.request().requireNoBody();
        var cancel = new Operation.Cancel(id(call));
        return MixedOperations.submit(call, call.request().pathParameter("id"), cancel);
    }

    private static UUID id(Call call) {
        return Vocabulary.id(call.request().pathParameter("id"));
    }

    private static Response outcome(Call call, Lookup found) {
        Answer answer = found.answer();
        if (answer == null) return Call.notFound("unknown_id", "this bank has not used the id", found.asOf());
        return Response.json(OutcomeJson.httpStatus(answer), json -> {
            json.writeStartObject();
            OutcomeJson.writeFields(json, call.request().pathParameter("id"), answer);
            // Programs that look up transfers get the same fields as when they pay.
            if (found.kind() != null && found.kind() != Kind.TRANSFER)
                json.writeStringProperty("kind", found.kind().label());
            json.writeNumberProperty("as_of", found.asOf());
            json.writeEndObject();
        });
    }
}
