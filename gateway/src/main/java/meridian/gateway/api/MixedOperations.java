package meridian.gateway.api;

import java.util.HashSet;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletionStage;
import meridian.client.Answers;
import meridian.gateway.access.Scope;
import meridian.gateway.iso.ReservedRow;
import meridian.gateway.json.Fields;
import meridian.gateway.json.Invalid;
import meridian.gateway.json.OperationForm;
import meridian.gateway.json.OrderForm;
import meridian.gateway.json.Orders;
import meridian.gateway.json.Orders.Order;
import meridian.gateway.json.Vocabulary;
import meridian.protocol.json.Json;
import meridian.protocol.operation.Kind;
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

    /// Serves a request whose one operation is given by its path, and whose route has checked the scope.
    static CompletionStage<Response> submit(Call call, String id, Operation operation) {
        ReservedRow.requireOutside(operation.id());
        var one = new MixedOperations(call);
        one.logIfPrivileged(operation);
        return one.submit(Orders.of(call.gateway().bank(), id, operation));
    }

    private CompletionStage<Response> submit() {
        var form = new OrderForm(OperationForm.ANY.fields(), this::read);
        return submit(Outcomes.read(call, form));
    }

    private CompletionStage<Response> submit(Orders orders) {
        if (privileged.isEmpty()) return Outcomes.submit(call, orders);
        return Outcomes.submit(call, orders, answers -> logOutcomes(orders, answers));
    }

    private Operation read(Fields fields, Vocabulary words) {
        Operation operation = OperationForm.ANY.reader().apply(fields, words);
        ReservedRow.requireOutside(operation.id());
        Scope needed = Scope.of(operation.kind());
        if (!call.caller().maySend(operation.kind())) {
            // Once for a request, so that a token without the scope cannot fill the disk by the array.
            if (!hasLoggedDenial) Audit.logDenial(call.caller().name(), describe(operation), Caller.MISSING_SCOPE);
            hasLoggedDenial = true;
            throw new Invalid(403, Caller.MISSING_SCOPE, call.caller().lacks(needed));
        }
        logIfPrivileged(operation);
        return operation;
    }

    /// A cancel names only an id, which may be that of one of the treasury's own operations.
    private void logIfPrivileged(Operation operation) {
        boolean isByTreasury = operation.kind() == Kind.CANCEL && call.caller().may(Scope.TREASURY);
        if (!isByTreasury && Scope.of(operation.kind()) != Scope.TREASURY) return;
        Audit.ask(call.caller().name(), describe(operation));
        privileged.add(operation.id());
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
