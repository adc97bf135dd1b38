package meridian.gateway.api;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import meridian.client.Answer;
import meridian.client.Answers;
import meridian.client.Await;
import meridian.client.Reasons;
import meridian.client.Status;
import meridian.client.Turn;
import meridian.gateway.json.Invalid;
import meridian.gateway.json.OrderForm;
import meridian.gateway.json.Orders;
import meridian.gateway.json.Orders.Order;
import meridian.gateway.json.OutcomeJson;
import meridian.gateway.limit.Spender;
import meridian.protocol.proof.Receipt;
import meridian.server.http.Request;
import meridian.server.http.Response;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/// Submits what a call orders, and answers with its outcomes. Every kind of write goes through here.
final class Outcomes {
    private static final Duration RECEIPT_TIMEOUT = Duration.ofSeconds(5);

    /// The least that the header can say. A queue is refused at about this age, so it has moved on by then.
    private static final String RETRY_AFTER_SECONDS = "1";

    private static final String REFUSAL = "this attempt was not sent, but any other with this id may still apply;"
            + " unless every attempt was refused, send it again or cancel the id";
    private static final String UNKNOWN_FATE =
            "this attempt was refused and not sent, and this gateway cannot tell whether an earlier one has paid;"
                    + " send it again or cancel the id";

    /// Its explanation and its part of the answer, with their copies. The element itself may be two bytes long.
    private static final long BYTES_OF_AN_INVALID_ELEMENT = 1024;

    /// What an invalid element takes from the moment that it is read.
    private static final long BYTES_OF_AN_EXPLANATION = 384;

    /// An answer with more explanations takes megabytes in one piece, for which the collector would slow every bank.
    private static final int MANY_INVALID = 2000;

    private final Call call;
    private final Orders orders;
    private final Answers answers;

    /// One for each answer if they were asked for, and otherwise none.
    private final List<CompletableFuture<@Nullable Receipt>> receipts;

    private Outcomes(Call call, Orders orders, Answers answers, boolean withReceipts) {
        this.call = call;
        this.orders = orders;
        this.answers = answers;
        this.receipts = IntStream.range(0, withReceipts ? answers.size() : 0)
                .mapToObj(this::fetchReceipt)
                .toList();
    }

    /// The endpoint for a body of one operation in this form, or an array of them.
    static Api.Endpoint submitting(OrderForm form) {
        return call -> submit(call, read(call, form));
    }

    static Orders read(Call call, OrderForm form) {
        Request request = call.request();
        return Orders.read(request.body(), form, call.vocabulary(), () -> request.hold(BYTES_OF_AN_EXPLANATION));
    }

    /// Reads transfers and answers as [#submitting] does, with nothing in between: see [Rehearsal].
    static CompletionStage<Response> rehearse(Call call) {
        var _ = call.writeTimeout();
        var _ = call.await();
        Orders orders = read(call, OrderForm.TRANSFER);
        return CompletableFuture.completedFuture(
                        new Rehearsal.Applied(orders.valid().count()))
                .thenComposeAsync(
                        answers -> new Outcomes(call, orders, answers, false).response(),
                        call.request().thread());
    }

    static CompletionStage<Response> submit(Call call, Orders orders) {
        return submit(call, orders, _ -> {});
    }

    /// @param observer is shown the answers before the caller is
    static CompletionStage<Response> submit(Call call, Orders orders, Consumer<Answers> observer) {
        // Parameters are read first, since a refusal must mean that nothing was sent.
        Duration timeout = call.writeTimeout();
        Turn turn = call.turn();
        boolean withReceipts = call.request().queryFlag("receipts");
        Await asked = call.await();
        // A receipt holds the COMMIT certificate.
        Await await = withReceipts ? Await.COMMIT : asked;
        int invalidCount = orders.all().size() - orders.valid().count();
        call.request().chargeFor(invalidCount * BYTES_OF_AN_INVALID_ELEMENT);
        call.tenant().countInvalid(invalidCount);
        Invalid invalid = orders.isArray() ? null : orders.all().getFirst().invalid();
        if (invalid != null)
            return CompletableFuture.completedFuture(
                    invalid(orders.all().getFirst().id(), invalid));
        long startNanos = System.nanoTime();
        Spender spender = call.caller().spender();
        CompletableFuture<Answers> submitted = spender == null
                ? call.gateway().submit(orders.valid().packed(), turn, await, timeout)
                : new LimitedOrders(call, spender, orders.valid()).submit(turn, await, timeout);
        return submitted.thenComposeAsync(
                answers -> {
                    call.tenant().countAnswers(answers, startNanos);
                    if (answers.size() > 0) call.noteReason(answers.reason(answers.size() - 1));
                    observer.accept(answers);
                    return new Outcomes(call, orders, answers, withReceipts).response();
                },
                call.request().thread());
    }

    /// It has the fields of both an outcome and an error, so that a caller may read it as either.
    static Response invalid(@Nullable String id, Invalid invalid) {
        return Response.json(invalid.httpStatus(), json -> {
            json.writeStartObject();
            OutcomeJson.writeFields(json, id, invalid);
            json.writeStringProperty("error", invalid.reason());
            json.writeEndObject();
        });
    }

    /// A receipt that cannot be had must not hide the outcome, so its failure becomes null.
    private CompletableFuture<@Nullable Receipt> fetchReceipt(int position) {
        var receipt = new CompletableFuture<@Nullable Receipt>();
        if (!answers.status(position).isCertified()) receipt.complete(null);
        else {
            Duration timeout = Collections.min(List.of(RECEIPT_TIMEOUT, call.writeTimeout()));
            var _ = call.gateway()
                    .receiptAt(answers.height(position), answers.index(position), timeout)
                    .whenComplete((found, _) -> receipt.complete(found));
        }
        return receipt;
    }

    private CompletionStage<Response> response() {
        boolean anyRefused = IntStream.range(0, answers.size())
                .anyMatch(i -> answers.status(i).isTurnedAway() && !Reasons.isLimit(answers.reason(i)));
        return anyRefused
                ? outcomes().thenApply(all -> all.withHeader("retry-after", RETRY_AFTER_SECONDS))
                : outcomes();
    }

    private CompletionStage<Response> outcomes() {
        int status = orders.isArray() ? 200 : OutcomeJson.httpStatus(answers.get(0));
        Consumer<JsonGenerator> body = this::writeAll;
        boolean isLong = orders.all().size() - answers.size() > MANY_INVALID;
        if (receipts.isEmpty() && !isLong) return CompletableFuture.completedFuture(Response.json(status, body));
        // An array of receipts can be tens of megabytes, so it is written as the caller takes it.
        if (orders.isArray()) return CompletableFuture.completedFuture(Response.jsonStream(body));
        return receipts.getFirst()
                .thenApplyAsync(_ -> Response.json(status, body), call.request().thread());
    }

    private void writeAll(JsonGenerator json) {
        if (orders.isArray()) json.writeStartArray();
        for (Order order : orders.all()) {
            json.writeStartObject();
            Invalid invalid = order.invalid();
            if (invalid != null) OutcomeJson.writeFields(json, order.id(), invalid);
            else writeAnswer(json, order);
            json.writeEndObject();
        }
        if (orders.isArray()) json.writeEndArray();
    }

    private void writeAnswer(JsonGenerator json, Order order) {
        Answer answer = answers.get(order.position());
        OutcomeJson.writeFields(json, order.id(), answer);
        if (answer.status().isTurnedAway() && !orders.isArray())
            json.writeStringProperty("message", answer.status() == Status.REFUSED ? REFUSAL : UNKNOWN_FATE);
        if (receipts.isEmpty() || !answer.status().isCertified()) return;
        Receipt receipt = receipts.get(order.position()).join();
        json.writePOJOProperty("receipt", receipt == null ? null : call.toJson(receipt));
    }
}
