package meridian.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import meridian.client.core.Gateway;
import meridian.gateway.inbox.Delivery;
import meridian.gateway.iso.Pacs002;
import meridian.gateway.iso.SystemVerdict;
import meridian.gateway.iso.Verdict;
import meridian.gateway.letter.Ticket;
import meridian.gateway.store.Fate;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Amount;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.Bytes;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/// A message of the inbox: its XML, and beside it what a system would otherwise have to work out.
final class InboxJson {
    private InboxJson() {}

    static void write(JsonGenerator json, Delivery message, Gateway gateway) {
        json.writeStartObject();
        switch (message) {
            case Delivery.Offered(Ticket ticket, long amount, var account, String salt, Bytes xml) -> {
                json.writeStringProperty("type", "pacs.008");
                writePayment(json, gateway, ticket.payer(), ticket.id(), ticket.ref(), amount, account);
                json.writeStringProperty(
                        "deadline", Instant.ofEpochMilli(ticket.deadlineMs()).toString());
                json.writeStringProperty("salt", salt);
                json.writeStringProperty("ticket", ticket.toString());
                json.writeStringProperty("xml", new String(xml.array(), UTF_8));
            }
            case Delivery.Told told -> writeTold(json, told, gateway);
            case Delivery.Ended(Fate fate, Pacs002.Entry status) -> {
                json.writeStringProperty("type", SystemVerdict.TYPE);
                writePayment(json, gateway, fate.payer(), fate.id(), fate.ref(), fate.amount(), fate.account());
                Verdict verdict = status.verdict();
                json.writeStringProperty("status", verdict.status());
                if (!verdict.code().isEmpty()) json.writeStringProperty("code", verdict.code());
                if (!verdict.detail().isEmpty()) json.writeStringProperty("reason", verdict.detail());
                if (fate.height() > 0) {
                    json.writeNumberProperty("height", fate.height());
                    json.writeNumberProperty("index", fate.index());
                }
                var xml = new ByteArrayOutputStream(1024);
                Pacs002.write(xml, List.of(), Stream.of(status));
                json.writeStringProperty("xml", xml.toString(UTF_8));
            }
        }
        json.writeEndObject();
    }

    private static void writeTold(JsonGenerator json, Delivery.Told told, Gateway gateway) {
        json.writeStringProperty("type", told.kind().type());
        Fate credit = told.credit();
        if (credit == null) {
            json.writeStringProperty("from", gateway.roster().nameOfBank(told.from()));
            json.writeStringProperty("ref", told.ref().toString());
        } else {
            writePayment(json, gateway, told.from(), credit.id(), told.ref(), credit.amount(), credit.account());
            json.writeStringProperty("status", credit.verdict().status());
            json.writeNumberProperty("height", credit.height());
            json.writeNumberProperty("index", credit.index());
            json.writeStringProperty("salt", told.salt());
        }
        if (told.original() != null)
            json.writeStringProperty("original_id", told.original().toString());
        json.writeStringProperty("xml", new String(told.xml().array(), UTF_8));
    }

    private static void writePayment(
            JsonGenerator json,
            Gateway gateway,
            int payer,
            UUID id,
            Ticket.Ref ref,
            long amount,
            @Nullable AccountId account) {
        Roster roster = gateway.roster();
        json.writeStringProperty("from", roster.nameOfBank(payer));
        json.writeStringProperty("id", id.toString());
        json.writeStringProperty("ref", ref.toString());
        if (amount > 0)
            json.writeStringProperty(
                    "amount", Amount.format(amount, gateway.genesis().decimals()));
        if (account != null) json.writeStringProperty("account", account.format(roster.nameOfBank(account.bank())));
    }
}
