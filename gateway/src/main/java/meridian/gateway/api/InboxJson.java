package meridian.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CodingErrorAction;
import java.util.UUID;
import meridian.client.core.Gateway;
import meridian.gateway.inbox.Delivery;
import meridian.gateway.inbox.Tray;
import meridian.gateway.iso.Pacs002;
import meridian.gateway.iso.SystemVerdict;
import meridian.gateway.iso.UsualTime;
import meridian.gateway.iso.Verdict;
import meridian.gateway.letter.Ticket;
import meridian.gateway.store.Fate;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Amount;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.Bytes;
import meridian.server.http.Response;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/// A message of the inbox: its XML, and beside it what a system would otherwise have to work out.
final class InboxJson {
    /// About what a message takes beside its own XML, and an outcome with its pacs.002.
    private static final int FIELDS_BYTES = 640;

    private static final int OUTCOME_BYTES = 1280;

    private static final int USUAL_CHARS = 8 << 10;
    private static final ThreadLocal<CharBuffer> CHARACTERS =
            ThreadLocal.withInitial(() -> CharBuffer.allocate(USUAL_CHARS));

    private final JsonGenerator json;
    private final Gateway gateway;

    /// It serves every message of a page.
    private final CharsetDecoder decoder = UTF_8.newDecoder().onMalformedInput(CodingErrorAction.REPLACE);

    private InboxJson(JsonGenerator json, Gateway gateway) {
        this.json = json;
        this.gateway = gateway;
    }

    static Response of(Tray.Page page, Gateway gateway) {
        int bytes = FIELDS_BYTES;
        for (Delivery message : page.messages()) bytes += bytesOf(message);
        return Response.json(200, bytes, json -> {
            json.writeStartObject();
            json.writeArrayPropertyStart("messages");
            page.messages().forEach(new InboxJson(json, gateway)::write);
            json.writeEndArray();
            json.writeNumberProperty("ack", page.ack());
            json.writeEndObject();
        });
    }

    static Response of(Delivery.Ended outcome, Gateway gateway) {
        return Response.json(200, OUTCOME_BYTES, json -> new InboxJson(json, gateway).write(outcome));
    }

    private static int bytesOf(Delivery message) {
        return switch (message) {
            case Delivery.Offered offer -> FIELDS_BYTES + offer.xml().size();
            case Delivery.Told told -> FIELDS_BYTES + told.xml().size();
            case Delivery.Ended _ -> OUTCOME_BYTES;
        };
    }

    private void write(Delivery message) {
        json.writeStartObject();
        switch (message) {
            case Delivery.Offered(Ticket ticket, long amount, var account, String salt, Bytes xml) -> {
                json.writeStringProperty("type", "pacs.008");
                writePayment(ticket.payer(), ticket.id(), ticket.ref(), amount, account);
                json.writeStringProperty("deadline", UsualTime.textOf(ticket.deadlineMs()));
                json.writeStringProperty("salt", salt);
                json.writeStringProperty("ticket", ticket.toString());
                writeText("xml", xml.array());
            }
            case Delivery.Told told
            when told.isUnread() -> {
                writeOutcome(Delivery.Ended.ofUnread(requireNonNull(told.credit())));
                writeText("letter", told.xml().array());
            }
            case Delivery.Told told -> writeTold(told);
            case Delivery.Ended outcome -> writeOutcome(outcome);
        }
        json.writeEndObject();
    }

    private void writeOutcome(Delivery.Ended outcome) {
        Fate fate = outcome.fate();
        json.writeStringProperty("type", SystemVerdict.TYPE);
        writePayment(fate.payer(), fate.id(), fate.ref(), fate.amount(), fate.account());
        Verdict verdict = outcome.status().verdict();
        json.writeStringProperty("status", verdict.status());
        if (!verdict.code().isEmpty()) json.writeStringProperty("code", verdict.code());
        if (!verdict.detail().isEmpty()) json.writeStringProperty("reason", verdict.detail());
        if (fate.isUnasked()) json.writeBooleanProperty("unasked", true);
        if (fate.height() > 0) {
            json.writeNumberProperty("height", fate.height());
            json.writeNumberProperty("index", fate.index());
        }
        byte[] report = Pacs002.bytesOf(outcome.status());
        json.writeName("xml");
        json.writeUTF8String(report, 0, report.length);
    }

    /// Another bank's bytes need not be UTF-8, and must not spoil the page.
    private void writeText(String name, byte[] xml) {
        CharBuffer characters = xml.length <= USUAL_CHARS ? CHARACTERS.get() : CharBuffer.allocate(xml.length);
        decoder.reset().decode(ByteBuffer.wrap(xml), characters.clear(), true);
        json.writeName(name);
        json.writeString(characters.array(), 0, characters.position());
    }

    private void writeTold(Delivery.Told told) {
        json.writeStringProperty("type", told.kind().type());
        Fate credit = told.credit();
        if (credit == null) {
            json.writeStringProperty("from", gateway.roster().nameOfBank(told.from()));
            json.writeStringProperty("ref", told.ref().toString());
        } else {
            writePayment(told.from(), credit.id(), told.ref(), credit.amount(), credit.account());
            json.writeStringProperty("status", credit.verdict().status());
            json.writeNumberProperty("height", credit.height());
            json.writeNumberProperty("index", credit.index());
            json.writeStringProperty("salt", told.salt());
        }
        if (told.original() != null)
            json.writeStringProperty("original_id", told.original().toString());
        writeText("xml", told.xml().array());
    }

    private void writePayment(int payer, UUID id, Ticket.Ref ref, long amount, @Nullable AccountId account) {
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
