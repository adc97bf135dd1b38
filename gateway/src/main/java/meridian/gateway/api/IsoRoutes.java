package meridian.gateway.api;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import meridian.client.Answers;
import meridian.gateway.access.Scope;
import meridian.gateway.iso.Message;
import meridian.gateway.iso.Pacs002;
import meridian.gateway.iso.Pacs008;
import meridian.gateway.iso.Payment;
import meridian.gateway.iso.Translator;
import meridian.gateway.json.Invalid;
import meridian.gateway.json.Orders;
import meridian.protocol.json.Json;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.OperationsBuilder;
import meridian.transport.http.HttpError;
import meridian.transport.http.Response;

/// pacs.008 in and pacs.002 out.
final class IsoRoutes {
    static final String XML = "application/xml";
    private static final int NOT_SUBMITTED = -1;

    private IsoRoutes() {}

    static void addTo(Api api) {
        api.add("POST", "/v1/pacs.008", List.of(Scope.PAY), Set.of("timeout_ms"), IsoRoutes::pay);
        api.add("POST", "/v1/directory/reload", Set.of(), IsoRoutes::reload);
    }

    private static CompletionStage<Response> pay(Call call) {
        Duration timeout = call.writeTimeout();
        List<Payment> payments = read(call);
        var operations = new OperationsBuilder(call.gateway().bank(), payments.size());
        var positions = new int[payments.size()];
        for (int i = 0; i < payments.size(); i++) {
            Operation operation = payments.get(i).operation();
            positions[i] = operation == null ? NOT_SUBMITTED : operations.count();
            if (operation != null) operations.add(operation);
        }
        call.tenant().countInvalid(payments.size() - operations.count());
        long startNanos = System.nanoTime();
        return call.answer(call.gateway().submit(operations.packed(), timeout), answers -> {
            call.tenant().countAnswers(answers, startNanos);
            return report(payments, positions, answers);
        });
    }

    /// Another bank's payment may yet apply through that bank's gateway, so no status would be true of it here.
    private static List<Payment> read(Call call) {
        List<Message> messages =
                Pacs008.read(new ByteArrayInputStream(call.request().body()), Orders.MAX_ELEMENTS);
        var genesis = call.gateway().genesis();
        var translator = new Translator(
                call.tenant().directory().under(call.gateway().roster()), genesis.currency(), genesis.decimals());
        List<Payment> payments = translator.translate(messages);
        for (Payment payment : payments) {
            if (payment.payerBank() >= 0
                    && payment.payerBank() != call.gateway().bank()) throw Invalid.foreignAccount();
        }
        return payments;
    }

    private static Response report(List<Payment> payments, int[] positions, Answers answers) {
        var body = new ByteArrayOutputStream(1024);
        Pacs002.write(body, payments, i -> positions[i] == NOT_SUBMITTED ? null : answers.get(positions[i]));
        return Response.of(200, XML, body.toByteArray());
    }

    private static CompletionStage<Response> reload(Call call) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        int size = call.tenant()
                                .directory()
                                .reload(call.gateway().roster())
                                .size();
                        return Response.json(200, Json.object().put("identifiers", size));
                    } catch (Invalid refusal) {
                        throw new HttpError(refusal.httpStatus(), refusal.reason(), refusal.explanation());
                    }
                },
                Thread::startVirtualThread);
    }
}
