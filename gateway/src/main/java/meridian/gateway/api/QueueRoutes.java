package meridian.gateway.api;

import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionStage;
import meridian.client.core.Gateway;
import meridian.gateway.access.Scope;
import meridian.gateway.iso.Kind;
import meridian.gateway.iso.Message;
import meridian.gateway.json.Invalid;
import meridian.gateway.json.Vocabulary;
import meridian.gateway.queue.PaymentQueue;
import meridian.gateway.queue.QueuePage;
import meridian.gateway.queue.QueueTerms;
import meridian.protocol.json.Json;
import meridian.protocol.operation.Amount;
import meridian.protocol.operation.Operation;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Roster;
import meridian.server.http.HttpError;
import meridian.server.http.Response;
import tools.jackson.databind.node.ObjectNode;

/// The payments that wait. One is cancelled as any other id is: see [TransferRoutes].
final class QueueRoutes {
    private static final int PAGE = 100;
    private static final int MAX_PAGE = 1000;

    private QueueRoutes() {}

    static void addTo(Api api) {
        api.add(
                "GET",
                "/v1/queue",
                List.of(Scope.READ, Scope.PAY),
                Set.of("to", "id", "after", "limit", "timeout_ms"),
                QueueRoutes::list);
        api.add(
                "POST",
                "/v1/queue/release",
                List.of(Scope.PAY, Scope.OPERATE),
                Set.of("timeout_ms"),
                QueueRoutes::release);
    }

    private static CompletionStage<Response> list(Call call) {
        call.request().requireNoBody();
        int limit = (int) call.request().queryNumber("limit", PAGE, MAX_PAGE);
        if (limit == 0) throw new HttpError(400, "bad_parameter", "'limit' is at least 1");
        String id = call.request().query("id");
        var query = new PaymentQueue.Query(payeeOf(call), id == null ? null : Vocabulary.id(id), afterOf(call), limit);
        return call.answer(
                Call.within(call.readTimeout(), call.tenant().listQueue(query), "the gateway cannot read its queue"),
                page -> Response.json(200, write(page, call.gateway())));
    }

    private static int payeeOf(Call call) {
        String name = call.request().query("to");
        if (name == null) return -1;
        Bank bank = call.gateway().roster().bankNamed(name);
        if (bank != null) return bank.index();
        call.requireCurrentRoster();
        throw new Invalid("unknown_bank", "'to' is no bank of this ledger");
    }

    private static byte[] afterOf(Call call) {
        String after = call.request().query("after");
        if (after == null) return new byte[0];
        if (!after.matches("[0-9a-f]{60}"))
            throw new HttpError(400, "bad_parameter", "'after' is the 'next' of a page");
        return HexFormat.of().parseHex(after);
    }

    private static CompletionStage<Response> release(Call call) {
        call.request().requireNoBody();
        call.requireCurrentRoster();
        var id = PaymentQueue.releaseUnder(call.gateway().lineage());
        if (id == null)
            throw new Invalid(409, "not_held", "this ledger has had no restart ceremony, so nothing is held");
        return MixedOperations.submit(call, id.toString(), new Operation.Cancel(id));
    }

    private static ObjectNode write(QueuePage page, Gateway gateway) {
        ObjectNode json = Json.object()
                .put("depth", page.size().depth())
                .put("oldest_ms", page.size().oldestMs())
                .put("held", page.size().isHeld())
                .put("whole", page.isWhole());
        var payments = json.putArray("payments");
        page.items().forEach(item -> write(item, gateway, payments.addObject()));
        if (page.next() != null) json.put("next", page.next());
        return json;
    }

    private static void write(QueuePage.Item item, Gateway gateway, ObjectNode json) {
        QueueTerms terms = item.terms();
        Roster roster = gateway.roster();
        json.put("id", terms.id().toString())
                .put("type", (terms.isBankTransfer() ? Kind.BANK_TRANSFER : Kind.PAYMENT).type())
                .put("to", roster.nameOfBank(terms.payee()))
                .put("account", terms.from().format(roster.nameOfBank(gateway.bank())))
                .put("amount", Amount.format(terms.amount(), gateway.genesis().decimals()))
                .put("reason", item.reason())
                .put("queued", Instant.ofEpochMilli(terms.queuedMs()).toString())
                .put("due", Instant.ofEpochMilli(terms.dueMs()).toString())
                .put("deadline", Instant.ofEpochMilli(terms.deadlineMs()).toString());
        Message message = item.message();
        if (message == null) return;
        Message.References names = message.transactions().getFirst().references();
        json.put("message_id", message.id());
        if (!names.endToEnd().isEmpty()) json.put("end_to_end_id", names.endToEnd());
        if (!names.transaction().isEmpty()) json.put("transaction_id", names.transaction());
    }
}
