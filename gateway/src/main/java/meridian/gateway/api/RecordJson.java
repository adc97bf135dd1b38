package meridian.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import java.util.List;
import meridian.gateway.record.OutcomePage;
import meridian.gateway.record.PaymentRecord;
import meridian.gateway.record.RecordFact;
import meridian.gateway.record.RecordedPayment;
import meridian.gateway.record.RowStatus;
import meridian.gateway.record.RowSubject;
import meridian.gateway.record.TextFields;
import meridian.protocol.proof.Spelling;
import meridian.server.http.Response;
import tools.jackson.core.JsonGenerator;

/// The rows of the record of payments, as a search and the cursor give them.
final class RecordJson {
    private final JsonGenerator json;
    private final Spelling spelling;

    private RecordJson(JsonGenerator json, Spelling spelling) {
        this.json = json;
        this.spelling = spelling;
    }

    static Response of(PaymentRecord.Found found, boolean withXml, Spelling spelling) {
        return Response.json(200, bytesOf(found.payments()), json -> {
            json.writeStartObject();
            new RecordJson(json, spelling).write("payments", found.payments(), withXml);
            if (found.next() != null) json.writeStringProperty("next_page", found.next());
            json.writeNumberProperty("as_of", found.asOf());
            json.writeBooleanProperty("complete", found.isComplete());
            json.writeEndObject();
        });
    }

    static Response of(OutcomePage page, Spelling spelling) {
        return Response.json(200, bytesOf(page.outcomes()), json -> {
            json.writeStartObject();
            if (page.voidFromHeight() > 0) json.writeNumberProperty("void_from_height", page.voidFromHeight());
            new RecordJson(json, spelling).write("outcomes", page.outcomes(), true);
            json.writeStringProperty("cursor", page.cursor());
            json.writeEndObject();
        });
    }

    static String direction(boolean isSent) {
        return isSent ? "sent" : "received";
    }

    private static int bytesOf(List<RecordedPayment> rows) {
        return 256 + rows.stream().mapToInt(RecordedPayment::bytes).sum();
    }

    private void write(String name, List<RecordedPayment> rows, boolean withXml) {
        json.writeArrayPropertyStart(name);
        for (RecordedPayment row : rows) write(row, withXml);
        json.writeEndArray();
    }

    private void write(RecordedPayment row, boolean withXml) {
        RowSubject subject = row.subject();
        json.writeStartObject();
        text("direction", direction(subject.isSent()));
        if (subject.counterparty() >= 0) text("counterparty", spelling.bank(subject.counterparty()));
        text("id", subject.id().toString());
        text("ref", subject.ref().toString());
        if (subject.amount() > 0) text("amount", spelling.amount(subject.amount()));
        text("status", (row.status().isFinal() ? row.status() : RowStatus.PENDING).label());
        text("code", row.code());
        text("reason", row.reason());
        text("next", row.next().label());
        text("time", Instant.ofEpochMilli(row.timeMs()).toString());
        if (row.height() > 0) {
            json.writeNumberProperty("height", row.height());
            json.writeNumberProperty("index", row.index());
        }
        if (row.account() != null) text("account", spelling.account(row.account()));
        if (row.otherAccount() != null) text("counterparty_account", spelling.account(row.otherAccount()));
        RecordFact.Text text = row.text();
        json.writeBooleanProperty("has_text", text != null);
        if (text != null) write(text, row.messageIds(), withXml);
        json.writeEndObject();
    }

    private void write(RecordFact.Text message, List<String> messageIds, boolean withXml) {
        TextFields fields = message.fields();
        text("type", fields.kind());
        text("message_id", fields.messageId());
        if (messageIds.size() > 1) {
            json.writeArrayPropertyStart("other_message_ids");
            messageIds.stream().skip(1).forEach(json::writeString);
            json.writeEndArray();
        }
        text("instruction_id", fields.references().instruction());
        text("end_to_end_id", fields.references().endToEnd());
        text("transaction_id", fields.references().transaction());
        text("uetr", fields.references().uetr());
        text("return_id", fields.returnId());
        text("original_id", fields.originalId());
        text("settlement_date", fields.settlementDate());
        text("debtor_account", fields.debtorAccount());
        text("creditor_account", fields.creditorAccount());
        text("salt", message.salt());
        if (withXml) text("xml", new String(message.xml().array(), UTF_8));
    }

    private void text(String name, String value) {
        if (!value.isEmpty()) json.writeStringProperty(name, value);
    }
}
