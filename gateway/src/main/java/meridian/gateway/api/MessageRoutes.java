package meridian.gateway.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import meridian.client.UnavailableException;
import meridian.gateway.exchange.Exchange;
import meridian.gateway.inbox.Delivery;
import meridian.gateway.iso.Element;
import meridian.gateway.iso.Investigation;
import meridian.gateway.iso.Kind;
import meridian.gateway.iso.NotTaken;
import meridian.gateway.iso.Pacs002;
import meridian.gateway.iso.Pacs008;
import meridian.gateway.iso.Posted;
import meridian.gateway.iso.Return;
import meridian.gateway.iso.SharedParts;
import meridian.gateway.iso.StatusRequest;
import meridian.gateway.iso.SystemVerdict;
import meridian.gateway.iso.Translator;
import meridian.gateway.json.Invalid;
import meridian.gateway.letter.Reach;
import meridian.gateway.letter.Ticket;
import meridian.gateway.payer.BankPayer;
import meridian.protocol.json.Json;
import meridian.server.http.HttpError;
import meridian.server.http.RepeatedRefusal;
import meridian.server.http.Response;
import meridian.server.process.LateOptimising;
import meridian.transport.io.CoarseTimeouts;
import tools.jackson.databind.node.ObjectNode;

/// Messages between banks: what a bank's own system sends, and its inbox.
final class MessageRoutes {
    private static final int PAGE = 256;
    private static final int MAX_PAGE = 2000;
    private static final int MAX_TRANSACTIONS = 5000;

    /// Each return and each request for a status costs several reads of the ledger.
    private static final int MAX_LOOKED_UP = 500;
    /// An exchange that has failed answers nobody.
    private static final Duration GRACE = Duration.ofSeconds(2);

    /// It is returned and not thrown, since each stage of a failed future would record a stack trace.
    private static final RepeatedRefusal OVERLOADED = new RepeatedRefusal(new HttpError(
                    429, "overloaded", "earlier payments are more than can be served soon; this request did nothing")
            .toResponse());

    private MessageRoutes() {}

    static void addTo(Api api) {
        api.addPatient("POST", "/v1/messages", Set.of("await", "timeout_ms"), MessageRoutes::send);
        api.addPatient("GET", "/v1/inbox", Set.of("ack", "limit", "timeout_ms"), MessageRoutes::inbox);
        api.add("GET", "/v1/inbox/{ticket}", Set.of("timeout_ms"), MessageRoutes::outcome);
        api.add("GET", "/v1/inbox/{ticket}/proof", Set.of("timeout_ms"), MessageRoutes::proof);
    }

    private static CompletionStage<Response> send(Call call) {
        if (call.request().isOverloaded()) {
            LateOptimising.hurry();
            OpenBodies open = call.tenant().openBodies();
            if (isNewWork(call.request().body(), open))
                return completedFuture(call.request().refuse(OVERLOADED, body -> isNewWork(body, open)));
        }
        Posted posted =
                Pacs008.readAndKeep(call.request().body(), call.request().header("Content-Type"), MAX_TRANSACTIONS);
        Kind kind = posted.kind();
        if (kind != Kind.PAYMENT) requireAtMost(MAX_TRANSACTIONS, SharedParts.rowsIn(posted));
        return switch (kind) {
            case PAYMENT, BANK_TRANSFER -> pay(call, posted.recast());
            case RETURN -> giveBack(call, posted.recast());
            case RECALL, RESOLUTION -> deliver(call, Investigation.of(posted));
            case STATUS_REQUEST ->
                report(
                        call,
                        allIn(
                                posted,
                                message -> StatusRequest.allIn(
                                        message, call.tenant().name())));
            case VERDICT -> judge(call, atMost(MAX_TRANSACTIONS, allIn(posted, SystemVerdict::allIn)));
        };
    }

    /// A verdict ends work that was let in, so refusing it would turn an overload into time-outs.
    private static boolean isNewWork(byte[] body, OpenBodies open) {
        return !open.has(body) && !Pacs008.beginsAsVerdict(body);
    }

    private static <T> List<T> allIn(Posted posted, Function<Element, List<T>> reader) {
        return posted.others().stream()
                .flatMap(other -> reader.apply(other.message()).stream())
                .toList();
    }

    private static <T> List<T> atMost(int most, List<T> transactions) {
        requireAtMost(most, transactions.size());
        return transactions;
    }

    private static void requireAtMost(int most, int transactions) {
        if (transactions > most)
            throw new Invalid(413, "too_many_elements", "the document has over " + most + " transactions; split it");
    }

    private static CompletionStage<Response> giveBack(Call call, Posted posted) {
        List<Return> returns = atMost(
                MAX_LOOKED_UP, Return.allIn(posted, call.gateway().genesis().roster()));
        List<byte[]> cuttings = posted.cuttings();
        IsoRoutes.charge(call, returns.size());
        Translator translator =
                translator(call, known -> returns.stream().allMatch(each -> each.hasKnownAgents(known)));
        Duration timeout = call.writeTimeout();
        long startNanos = System.nanoTime();
        var settling = exchange(call).giveBack(translator, returns, cuttings, IsoRoutes.callerOf(call));
        return call.answer(inTime(settling, timeout), settlements -> {
            IsoRoutes.count(call, settlements, startNanos);
            return IsoRoutes.report(
                    List.of(),
                    IntStream.range(0, returns.size())
                            .mapToObj(i -> returns.get(i).status(settlements.get(i))));
        });
    }

    private static CompletionStage<Response> deliver(Call call, Investigation message) {
        int bank = message.receiverFrom(call.gateway().bank(), translator(call, message::hasKnownAgents));
        Duration timeout = call.writeTimeout();
        return call.answer(inTime(exchange(call).deliver(bank, message, timeout), timeout), sent -> {
            boolean isDelivered = sent.reach() == Reach.TAKEN;
            ObjectNode json = Json.object().put("status", isDelivered ? "delivered" : "pending");
            if (!isDelivered) json.put("reason", sent.reach().name().toLowerCase(Locale.ROOT));
            json.put("to", call.gateway().roster().nameOfBank(bank))
                    .put("ref", sent.ref().toString());
            return Response.json(isDelivered ? 200 : 202, json);
        });
    }

    private static CompletionStage<Response> report(Call call, List<StatusRequest> requests) {
        IsoRoutes.charge(call, atMost(MAX_LOOKED_UP, requests).size());
        Exchange exchange = exchange(call);
        Translator translator =
                translator(call, known -> requests.stream().allMatch(each -> each.hasKnownAgents(known)));
        Duration timeout = call.readTimeout();
        List<CompletableFuture<Pacs002.Entry>> statuses = requests.stream()
                .map(each -> exchange.statusOf(
                        translator, each, timeout, call.request().thread()))
                .toList();
        return call.answer(
                inTime(CompletableFuture.allOf(statuses.toArray(CompletableFuture<?>[]::new)), timeout),
                _ -> IsoRoutes.report(List.of(), statuses.stream().map(CompletableFuture::join)));
    }

    private static CompletionStage<Response> pay(Call call, Posted posted) {
        List<byte[]> cuttings = atMost(MAX_TRANSACTIONS, posted.cuttings());
        Exchange exchange = exchange(call);
        return IsoRoutes.pay(call, posted.document(), call.tenant()::translatorByBank, payments -> {
            BankPayer.Caller caller = IsoRoutes.callerOf(call);
            BankPayer.Paying paying = exchange.pay(payments, cuttings, caller);
            // The offers go on to the hub, which may be the thread that is behind.
            call.request().takenAt(paying.taken().thenCompose(_ -> exchange.judge(List.of(), Duration.ZERO)));
            call.tenant().openBodies().keep(call.request().body(), paying.settled(), caller.timeout());
            return paying.settled();
        });
    }

    private static CompletionStage<Response> judge(Call call, List<SystemVerdict> verdicts) {
        call.caller().requireAllAccounts("a verdict");
        Duration timeout = call.writeTimeout();
        return call.answer(inTime(exchange(call).judge(verdicts, timeout), timeout), statuses -> {
            if (statuses.stream().anyMatch(each -> NotTaken.in(each).isEmpty()))
                return IsoRoutes.report(List.of(), statuses.stream());
            NotTaken why = NotTaken.in(statuses.getFirst()).orElseThrow();
            String advice = statuses.getFirst().notes().getFirst();
            if (why == NotTaken.UNAVAILABLE) throw new UnavailableException(advice);
            throw new Invalid(why.httpStatus(), why.label(), advice + "; no verdict of this report was taken");
        });
    }

    private static CompletionStage<Response> inbox(Call call) {
        call.caller().requireAllAccounts("the inbox");
        call.request().requireNoBody();
        long ack = call.request().queryNumber("ack", 0, Long.MAX_VALUE);
        int limit = (int) call.request().queryNumber("limit", PAGE, MAX_PAGE);
        if (limit == 0) throw new HttpError(400, "bad_parameter", "'limit' is at least 1");
        Duration timeout = call.readTimeout();
        return call.answer(
                inTime(inboxOf(call).poll(ack, limit, timeout), timeout), page -> InboxJson.of(page, call.gateway()));
    }

    private static CompletionStage<Response> outcome(Call call) {
        return onceEnded(call, ended -> completedFuture(InboxJson.of(ended, call.gateway())));
    }

    private static CompletionStage<Response> proof(Call call) {
        return onceEnded(
                call,
                ended -> call.answer(
                        call.gateway()
                                .receiptAt(
                                        ended.fate().height(),
                                        ended.fate().index(),
                                        ended.fate().pass(),
                                        call.readTimeout()),
                        receipt -> Response.json(200, call.toJson(receipt))));
    }

    private static CompletionStage<Response> onceEnded(
            Call call, Function<Delivery.Ended, CompletionStage<Response>> render) {
        Ticket ticket = Ticket.parse(call.request().pathParameter("ticket"));
        if (!call.gateway().roster().hasBank(ticket.payer())) {
            call.requireCurrentRoster();
            throw new Invalid("invalid_ticket", "this ticket is of no bank");
        }
        return inTime(inboxOf(call).outcomeOf(ticket), call.readTimeout())
                .thenComposeAsync(
                        found -> found.isPresent()
                                ? render.apply(found.get())
                                : completedFuture(
                                        Response.json(202, Json.object().put("status", "PDNG"))),
                        call.request().thread());
    }

    /// A bank may have joined a moment ago, or an agent been registered.
    private static Translator translator(Call call, Predicate<Translator> suffices) {
        if (!call.gateway().hasProvenRoster()) call.requireCurrentRoster();
        Translator translator = call.tenant().translatorByBank();
        if (!suffices.test(translator)) call.requireCurrentRoster();
        return translator;
    }

    private static Exchange exchange(Call call) {
        if (call.gateway().agents().fourth() == null) throw call.rulesNotSwitched();
        return call.tenant().exchange();
    }

    /// What an earlier release left under way is handed out before the switch too. Version 2 had no messages.
    private static Exchange inboxOf(Call call) {
        if (call.gateway().agents().cutOver() == null) throw call.rulesNotSwitched();
        return call.tenant().exchange();
    }

    private static <T> CompletableFuture<T> inTime(CompletableFuture<T> answer, Duration timeout) {
        return CoarseTimeouts.limit(
                answer,
                timeout.plus(GRACE),
                late -> late.completeExceptionally(
                        new UnavailableException("the gateway's messages have stalled; send it again")));
    }
}
