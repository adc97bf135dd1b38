package meridian.gateway.api;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import meridian.client.UnavailableException;
import meridian.gateway.exchange.Delivery;
import meridian.gateway.exchange.Exchange;
import meridian.gateway.exchange.Ticket;
import meridian.gateway.iso.Document.Unhandled;
import meridian.gateway.iso.Pacs008;
import meridian.gateway.iso.Posted;
import meridian.gateway.iso.SystemVerdict;
import meridian.gateway.json.Invalid;
import meridian.protocol.json.Json;
import meridian.server.http.HttpError;
import meridian.server.http.Response;

/// Messages between banks: what a bank's own system sends, and its inbox.
final class MessageRoutes {
    private static final int PAGE = 256;
    private static final int MAX_PAGE = 2000;
    private static final int MAX_TRANSACTIONS = 5000;

    /// An exchange that has failed answers nobody.
    private static final Duration GRACE = Duration.ofSeconds(2);

    private MessageRoutes() {}

    static void addTo(Api api) {
        api.addPatient("POST", "/v1/messages", Set.of("await", "timeout_ms"), MessageRoutes::send);
        api.addPatient("GET", "/v1/inbox", Set.of("ack", "limit", "timeout_ms"), MessageRoutes::inbox);
        api.add("GET", "/v1/inbox/{ticket}", Set.of("timeout_ms"), MessageRoutes::outcome);
        api.add("GET", "/v1/inbox/{ticket}/proof", Set.of("timeout_ms"), MessageRoutes::proof);
    }

    private static CompletionStage<Response> send(Call call) {
        Posted posted =
                Pacs008.readAndKeep(call.request().body(), call.request().header("Content-Type"), MAX_TRANSACTIONS);
        List<Unhandled> others = posted.document().unhandled();
        if (!posted.payments().isEmpty()) return pay(call, posted);
        if (others.isEmpty()) throw new Invalid("malformed_message", "the document holds no ISO 20022 message");
        for (Unhandled other : others) {
            if (!other.type().startsWith(SystemVerdict.TYPE))
                throw new Invalid(
                        "unsupported_message",
                        "this is a " + other.type() + ", and only a pacs.008 or a pacs.002 is taken");
        }
        return judge(
                call,
                posted.others().stream()
                        .flatMap(other -> SystemVerdict.allIn(other.element()).stream())
                        .toList());
    }

    private static CompletionStage<Response> pay(Call call, Posted posted) {
        List<byte[]> cuttings = posted.cuttings();
        Exchange exchange = exchange(call);
        return IsoRoutes.pay(call, posted.document(), call.tenant()::translatorByBank, payments -> {
            Duration timeout = call.writeTimeout();
            return inTime(exchange.pay(IsoRoutes.settler(call), payments, cuttings, call.await(), timeout), timeout);
        });
    }

    private static CompletionStage<Response> judge(Call call, List<SystemVerdict> verdicts) {
        if (verdicts.size() > MAX_TRANSACTIONS)
            throw new Invalid(413, "too_many_elements", "the document has too many verdicts; split it");
        Duration timeout = call.writeTimeout();
        return call.answer(inTime(exchange(call).judge(verdicts, timeout), timeout), statuses -> {
            if (statuses.stream().anyMatch(each -> each.id() != null))
                return IsoRoutes.report(List.of(), statuses.stream());
            throw new Invalid(
                    404,
                    statuses.getFirst().verdict().detail(),
                    "this names no single payment in the inbox; give its 'ref' as AcctSvcrRef, or ask by its 'ticket'");
        });
    }

    private static CompletionStage<Response> inbox(Call call) {
        call.request().requireNoBody();
        long ack = call.request().queryNumber("ack", 0, Long.MAX_VALUE);
        int limit = (int) call.request().queryNumber("limit", PAGE, MAX_PAGE);
        if (limit == 0) throw new HttpError(400, "bad_parameter", "'limit' is at least 1");
        Duration timeout = call.readTimeout();
        return call.answer(
                inTime(exchange(call).poll(ack, limit, timeout), timeout),
                page -> Response.json(200, json -> {
                    json.writeStartObject();
                    json.writeArrayPropertyStart("messages");
                    for (Delivery message : page.messages()) InboxJson.write(json, message, call.gateway());
                    json.writeEndArray();
                    json.writeNumberProperty("ack", page.ack());
                    json.writeEndObject();
                }));
    }

    private static CompletionStage<Response> outcome(Call call) {
        return onceEnded(
                call,
                ended -> completedFuture(Response.json(200, json -> InboxJson.write(json, ended, call.gateway()))));
    }

    private static CompletionStage<Response> proof(Call call) {
        return onceEnded(
                call,
                ended -> call.answer(
                        call.gateway()
                                .receiptAt(ended.fate().height(), ended.fate().index(), call.readTimeout()),
                        receipt -> Response.json(200, call.toJson(receipt))));
    }

    private static CompletionStage<Response> onceEnded(
            Call call, Function<Delivery.Ended, CompletionStage<Response>> render) {
        Ticket ticket = Ticket.parse(call.request().pathParameter("ticket"));
        if (!call.gateway().roster().hasBank(ticket.payer())) {
            call.requireCurrentRoster();
            throw new Invalid("invalid_ticket", "this ticket is of no bank");
        }
        return inTime(exchange(call).outcomeOf(ticket), call.readTimeout())
                .thenComposeAsync(
                        found -> found.isPresent()
                                ? render.apply(found.get())
                                : completedFuture(
                                        Response.json(202, Json.object().put("status", "PDNG"))),
                        call.request().thread());
    }

    private static Exchange exchange(Call call) {
        if (call.gateway().agents().cutOver() == null) {
            call.requireCurrentRoster();
            throw new Invalid(
                    409, "rules_not_switched", "messages between banks need version 3 of the rules; nothing was sent");
        }
        return call.tenant().exchange();
    }

    private static <T> CompletableFuture<T> inTime(CompletableFuture<T> answer, Duration timeout) {
        return answer.orTimeout(timeout.plus(GRACE).toNanos(), TimeUnit.NANOSECONDS)
                .exceptionallyCompose(failure -> failedFuture(
                        failure instanceof TimeoutException
                                ? new UnavailableException("the gateway's messages have stalled; send it again")
                                : failure));
    }
}
