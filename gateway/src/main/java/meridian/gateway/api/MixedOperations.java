package meridian.gateway.api;

import java.util.HashSet;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletionStage;
import meridian.client.Answers;
import meridian.gateway.access.Scope;
import meridian.gateway.json.Fields;
import meridian.gateway.json.Invalid;
import meridian.gateway.json.OperationForm;
import meridian.gateway.json.OrderForm;
import meridian.gateway.json.Orders;
import meridian.gateway.json.Orders.Order;
import meridian.gateway.json.Vocabulary;
import meridian.protocol.json.Json;
import meridian.protocol.operation.Operation;
import meridian.server.http.Audit;
import meridian.server.http.Response;

/// Serves one request that may mix kinds of operation. It checks each against the token's scopes, and logs those of
/// the treasury with their terms and outcomes.
final class MixedOperations {
    private final Call call;
    private final Set<UUID> privileged = new HashSet<>();
    private boolean hasLoggedDenial;

    private MixedOperations(Call call) {
        this.call = call;
    }

    static CompletionStage<Response> submit(Call call) {
        return new MixedOperations(call).submit();
    }

    private CompletionStage<Response> submit() {
        var form = new OrderForm(OperationForm.ANY.fields(), this::read);
        Orders orders = Orders.read(call.request().body(), form, call.vocabulary());
        if (privileged.isEmpty()) return Outcomes.submit(call, orders);
        return Outcomes.submit(call, orders, answers -> logOutcomes(orders, answers));
    }

    private Operation read(Fields fields, Vocabulary words) {
        Operation operation = OperationForm.ANY.reader().apply(fields, words);
        Scope needed = Scope.of(operation.kind());
        if (!call.caller().maySend(operation.kind())) {
            // Once for a request, so that a token without the scope cannot fill the disk by the array.
            if (!hasLoggedDenial) Audit.logDenial(call.caller().name(), describe(operation), Caller.MISSING_SCOPE);
            hasLoggedDenial = true;
            throw new Invalid(403, Caller.MISSING_SCOPE, call.caller().lacks(needed));
        }
        if (needed == Scope.TREASURY) {
            Audit.log(call.caller().name(), describe(operation), Audit.ASKED);
            privileged.add(operation.id());
        }
        return operation;
    }

    private String describe(Operation operation) {
        return call.spelling().put(Json.object(), operation).toString();
    }

    private void logOutcomes(Orders orders, Answers answers) {
        for (Order order : orders.all()) {
            String id = order.id();
            if (id == null || order.invalid() != null || !privileged.contains(UUID.fromString(id))) continue;
            Audit.log(
                    call.caller().name(),
                    "operation " + id,
                    answers.get(order.position()).describe());
        }
    }
}
