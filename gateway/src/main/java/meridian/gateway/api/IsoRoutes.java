package meridian.gateway.api;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import meridian.client.Status;
import meridian.client.UnavailableException;
import meridian.client.core.Gateway;
import meridian.gateway.access.Scope;
import meridian.gateway.iso.AgentsJson;
import meridian.gateway.iso.Decider;
import meridian.gateway.iso.Decider.Rejecting;
import meridian.gateway.iso.Directory;
import meridian.gateway.iso.Document;
import meridian.gateway.iso.Instruction;
import meridian.gateway.iso.InstructionJson;
import meridian.gateway.iso.Obstacle;
import meridian.gateway.iso.Pacs002;
import meridian.gateway.iso.Pacs008;
import meridian.gateway.iso.Payers;
import meridian.gateway.iso.Payment;
import meridian.gateway.iso.Settled;
import meridian.gateway.iso.Settlement;
import meridian.gateway.iso.Translator;
import meridian.gateway.iso.legacy.Legacy;
import meridian.gateway.iso.legacy.LostDates;
import meridian.gateway.json.Invalid;
import meridian.gateway.json.Orders;
import meridian.gateway.payer.BankPayer;
import meridian.protocol.json.Json;
import meridian.server.http.HttpError;
import meridian.server.http.Response;

/// pacs.008 in and pacs.002 out.
final class IsoRoutes {
    static final String XML = "application/xml";
    static final String PAY = "/v1/pacs.008";

    /// Charged by the head of such a call, so that only a flagged file can be refused after it has been read.
    static final int COPIES_FOR_KIN = 12;

    /// About the least that a sound one takes in a body. An empty one takes a few bytes, and as much memory.
    private static final long BYTES_OF_A_TRANSACTION = 400;

    /// An id that a transaction's original may have, and the rival that carries it to the writer.
    private static final long BYTES_OF_A_KIN = 56;

    private IsoRoutes() {}

    static void addTo(Api api) {
        api.add("POST", PAY, List.of(Scope.PAY), Set.of("await", "timeout_ms"), IsoRoutes::pay);
        api.add(
                "POST",
                "/v1/pacs.008/transactions",
                List.of(Scope.PAY),
                Set.of("await", "timeout_ms", "label", "after"),
                IsoRoutes::payTranslated);
        api.add("POST", "/v1/directory/reload", Set.of(), IsoRoutes::reload);
        api.add("GET", "/v1/agents", List.of(Scope.READ, Scope.PAY), Set.of("timeout_ms"), IsoRoutes::agents);
    }

    private static CompletionStage<Response> agents(Call call) {
        return call.answer(
                call.gateway().confirmRoster(call.readTimeout()),
                _ -> Response.json(200, AgentsJson.write(call.gateway().agents())));
    }

    private static CompletionStage<Response> pay(Call call) {
        Document document =
                Pacs008.read(call.request().body(), call.request().header("Content-Type"), Orders.MAX_ELEMENTS);
        return pay(call, document, call.tenant()::translator, payments -> {
            Gateway view = call.gateway().untilRestart();
            return payUnasked(call, instructionsOf(payments, call))
                    .thenCompose(settled -> call.tenant()
                            .noteUnasked(view, payments, settled, call.request().thread()));
        });
    }

    private static CompletionStage<Settled> payUnasked(Call call, List<Instruction> instructions) {
        return call.tenant().payerOfUnasked().payUnasked(instructions, Rejecting.ALL, null, callerOf(call));
    }

    /// What both routes for a pacs.008 share: which bank may pay it, and the report.
    static CompletionStage<Response> pay(
            Call call,
            Document document,
            Supplier<Translator> translator,
            Function<List<Payment>, CompletionStage<Settled>> settling) {
        int count = document.unhandled().size()
                + document.messages().stream()
                        .mapToInt(message -> message.transactions().size())
                        .sum();
        charge(call, count);
        requireFourthRules(call);
        // A BIC can change, so the founding roster will not do for one.
        boolean wasProven = call.gateway().hasProvenRoster();
        List<Payment> payments = translator.get().translate(document.messages());
        List<Instruction> instructions = instructionsOf(payments, call);
        if (call.rosterCheck() == Call.RosterCheck.NOT_MADE) holdKinOf(instructions, call);
        Function<Settled, Response> report = settled -> report(document.unhandled(), settled.entries(payments));
        Supplier<CompletionStage<Response>> settle = () -> {
            long startNanos = System.nanoTime();
            return call.answer(settling.apply(payments), settled -> {
                count(call, settled.settlements(), startNanos);
                return report.apply(settled);
            });
        };
        if (!wasProven || payments.stream().anyMatch(payment -> mayRestOnNews(payment, call))) {
            if (call.rosterCheck() == Call.RosterCheck.FAILED) {
                Payers payers = BankPayer.payersAt(call.gateway());
                int bank = call.gateway().bank();
                var decider = new Decider(payers, bank, Rejecting.ALL, Legacy.assumed(payers, bank, null));
                return CompletableFuture.completedFuture(report.apply(new Settled(
                        instructions.stream()
                                .map(each -> Settlement.uncertified(
                                        decider.decide(each).id(), Status.PENDING, "unavailable"))
                                .toList(),
                        _ -> "")));
            }
            call.requireCurrentRoster();
        }
        List<Instruction> foreign = instructions.stream()
                .filter(each -> each.obstacle() == Obstacle.FOREIGN_ACCOUNT)
                .toList();
        if (foreign.isEmpty()) return settle.get();
        return payUnasked(call, foreign)
                .thenComposeAsync(
                        settled -> {
                            List<Settlement> found = settled.settlements();
                            if (found.stream().anyMatch(IsoRoutes::isOwn)) {
                                return settle.get();
                            }
                            if (found.stream()
                                    .noneMatch(each -> each.answer().status().isOpen())) throw Invalid.foreignAccount();
                            throw new UnavailableException(
                                    "a debtor is at another bank, and this one cannot tell yet whether it has paid");
                        },
                        call.request().thread());
    }

    /// With no quorum to say which rules hold, each transaction is answered as pending.
    private static void requireFourthRules(Call call) {
        if (call.gateway().agents().fourth() == null && call.rosterCheck() != Call.RosterCheck.FAILED)
            throw call.rulesNotSwitched();
    }

    static void charge(Call call, int transactions) {
        if (call.rosterCheck() == Call.RosterCheck.NOT_MADE)
            call.request()
                    .chargeFor(transactions * BYTES_OF_A_TRANSACTION
                            - call.request().body().length);
    }

    private static void holdKinOf(List<Instruction> instructions, Call call) {
        var view = call.gateway().agents();
        long kin = instructions.stream()
                .mapToLong(each -> each.identity().kinToExpect() + LostDates.kinToExpect(each.identity(), view))
                .sum();
        long charged = call.request().path().equals(PAY)
                ? (long) COPIES_FOR_KIN * call.request().body().length
                : 0;
        call.request().hold(kin * BYTES_OF_A_KIN - charged);
    }

    /// A bank may have joined a moment ago, or an agent been registered.
    private static boolean mayRestOnNews(Payment payment, Call call) {
        Instruction read = payment.instruction();
        return read.from() == null
                || (read.to() == null && read.obstacle() != null)
                || payment.payerBank() != call.gateway().bank();
    }

    /// Whether this bank has a word on a transaction whose debtor the directory has at another.
    private static boolean isOwn(Settlement found) {
        boolean isForeign = found.answer().reason().equals(Obstacle.FOREIGN_ACCOUNT.label());
        return !found.answer().status().isOpen()
                && !(isForeign && found.warning().isEmpty());
    }

    /// The caller has its own directory, which it can correct.
    private static CompletionStage<Response> payTranslated(Call call) {
        List<Instruction> instructions = InstructionJson.read(call.request().body(), call.vocabulary());
        requireFourthRules(call);
        holdKinOf(instructions, call);
        long startNanos = System.nanoTime();
        Gateway view = call.gateway().untilRestart();
        var settling = call.tenant()
                .payerOfUnasked()
                .payUnasked(instructions, Rejecting.PERMANENT, call.turn(), callerOf(call))
                .thenCompose(settled -> call.tenant()
                        .noteRejections(
                                view, instructions, settled, call.request().thread()));
        return call.answer(settling, settled -> {
            count(call, settled.settlements(), startNanos);
            return Response.json(
                    200,
                    json -> InstructionJson.writeOutcomes(
                            json, settled.settlements(), call.gateway().roster()));
        });
    }

    static Response report(List<Document.Unhandled> unhandled, Stream<Pacs002.Entry> entries) {
        return Response.of(200, XML, Pacs002.bytesOf(unhandled, entries));
    }

    private static List<Instruction> instructionsOf(List<Payment> payments, Call call) {
        return payments.stream()
                .map(payment -> payment.instructionAt(call.gateway().bank()))
                .toList();
    }

    static void count(Call call, List<Settlement> settlements, long startNanos) {
        call.tenant().countAnswers(settlements, startNanos);
        if (!settlements.isEmpty())
            call.noteReason(settlements.getLast().answer().reason());
    }

    static BankPayer.Caller callerOf(Call call) {
        return new BankPayer.Caller(
                call.await(),
                call.writeTimeout(),
                call.request().thread(),
                call.caller().spender());
    }

    private static CompletionStage<Response> reload(Call call) {
        if (!call.gateway().hasProvenRoster()) call.requireCurrentRoster();
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        Directory read =
                                call.tenant().directory().reload(call.gateway().roster());
                        return Response.json(
                                200,
                                Json.object().put("identifiers", read.size()).put("changes", read.changes()));
                    } catch (Invalid refusal) {
                        throw new HttpError(refusal.httpStatus(), refusal.reason(), refusal.explanation());
                    }
                },
                call.request().blockingThreads());
    }
}
