package meridian.gateway.iso;

import java.io.OutputStream;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import meridian.client.Answer;
import meridian.gateway.iso.Document.Unhandled;
import meridian.gateway.iso.Message.References;
import org.jspecify.annotations.Nullable;

/// Writes the status report, pacs.002.001.10, for the transactions of one document.
public final class Pacs002 {
    private static final Verdict NOT_HANDLED = Verdict.pending("not_handled");
    private static final String[] REASON = {"Rsn", "Cd"};
    private static final String[] CERTIFICATE = {"SplmtryData", "Envlp", "Crt"};
    private static final String[] PAYEE_VERDICT = {"SplmtryData", "Envlp", "Vrdct"};
    private static final String ONLY_STORED_FIELDS =
            "This id was paid earlier, with these accounts and this amount. The ledger holds no more to compare.";

    private Pacs002() {}

    /// One `TxInfAndSts`. Empty text is left out.
    ///
    /// @param id null if no payment is known
    /// @param messageType such as `pacs.008.001.08`
    /// @param notes for people, after the verdict's own detail
    /// @param servicerRef the salt for the payer's bank, and the offer's `ref` for the payee's
    /// @param height of the operation that decided it, or 0
    /// @param certificate which kind the status rests on
    /// @param payeeVerdict as its bank signed it
    public record Entry(
            @Nullable UUID id,
            String messageId,
            String messageType,
            References original,
            Verdict verdict,
            List<String> notes,
            String servicerRef,
            long height,
            int index,
            String certificate,
            String payeeVerdict) {
        public Entry saying(Verdict other, String note) {
            return new Entry(
                    id,
                    messageId,
                    messageType,
                    original,
                    other,
                    List.of(note),
                    servicerRef,
                    height,
                    index,
                    certificate,
                    payeeVerdict);
        }

        /// For the payer's bank.
        static Entry of(Payment payment, Settlement settlement, String payeeVerdict) {
            return of(payment.message(), payment.transaction().references(), settlement, payeeVerdict, "");
        }

        static Entry of(
                Message message, References references, Settlement settlement, String payeeVerdict, String note) {
            Answer answer = settlement.answer();
            Verdict verdict = Verdict.of(answer);
            boolean isCertified = answer.status().isCertified();
            return new Entry(
                    settlement.id(),
                    message.id(),
                    message.version(),
                    references,
                    verdict,
                    List.of(
                            verdict.detail().equals(Settlement.CONTENT_NOT_COMPARED) ? ONLY_STORED_FIELDS : "",
                            settlement.warning(),
                            note),
                    settlement.salt(),
                    isCertified ? answer.height() : 0,
                    answer.index(),
                    isCertified ? answer.basis().label() : "",
                    payeeVerdict);
        }
    }

    /// Reads the 32 hexadecimal digits of a `StsId`.
    public static UUID idIn(String compact) {
        return new UUID(HexFormat.fromHexDigitsToLong(compact, 0, 16), HexFormat.fromHexDigitsToLong(compact, 16, 32));
    }

    /// Reports on every message that was not handled, and on every payment in order.
    ///
    /// @param settlements one for each payment
    public static void write(
            OutputStream out, List<Unhandled> unhandled, List<Payment> payments, List<Settlement> settlements) {
        write(out, unhandled, new Settled(settlements, _ -> "").entries(payments));
    }

    public static byte[] bytesOf(List<Unhandled> unhandled, Stream<Entry> entries) {
        var out = new Gathered();
        write(out, unhandled, entries);
        return out.finish();
    }

    public static void write(OutputStream out, List<Unhandled> unhandled, Stream<Entry> entries) {
        var xml = new XmlOutput(out, "pacs.002.001.10").open("FIToFIPmtStsRpt");
        xml.open("GrpHdr")
                .text("MsgId", Ids.compact(UUID.randomUUID()))
                .text("CreDtTm", Instant.now().truncatedTo(ChronoUnit.MILLIS).toString())
                .close();
        unhandled.forEach(message -> writeUnhandled(xml.newLine(), message));
        entries.forEachOrdered(entry -> writeStatus(xml.newLine(), entry));
        xml.newLine().finish();
    }

    /// Nothing is known of it, and it may have paid when it was sent alone.
    private static void writeUnhandled(XmlOutput xml, Unhandled message) {
        xml.open("OrgnlGrpInfAndSts")
                .text("OrgnlMsgId", message.id())
                .text("OrgnlMsgNmId", message.type())
                .text("GrpSts", NOT_HANDLED.status());
        xml.open("StsRsnInf").text("AddtlInf", NOT_HANDLED.detail()).close().close();
    }

    private static void writeStatus(XmlOutput xml, Entry entry) {
        References original = entry.original;
        Verdict verdict = entry.verdict;
        xml.open("TxInfAndSts").text("StsId", entry.id == null ? "" : Ids.compact(entry.id));
        if (!entry.messageId.isEmpty()) {
            xml.open("OrgnlGrpInf")
                    .text("OrgnlMsgId", entry.messageId)
                    .text("OrgnlMsgNmId", entry.messageType)
                    .close();
        }
        xml.text("OrgnlInstrId", original.instruction())
                .text("OrgnlEndToEndId", original.endToEnd())
                .text("OrgnlTxId", original.transaction())
                .text("OrgnlUETR", original.uetr().isEmpty() ? "" : Ids.uetr(UUID.fromString(original.uetr())))
                .text("TxSts", verdict.status());
        if (!verdict.detail().isEmpty()) {
            xml.open("StsRsnInf");
            if (!verdict.code().isEmpty()) xml.nested(REASON, verdict.code());
            xml.text("AddtlInf", verdict.detail());
            for (String note : entry.notes) xml.text("AddtlInf", note);
            xml.close();
        }
        xml.text("AcctSvcrRef", entry.servicerRef);
        if (entry.height > 0) xml.text("ClrSysRef", Ids.position(entry.height, entry.index));
        if (!entry.certificate.isEmpty()) xml.nested(CERTIFICATE, entry.certificate);
        if (!entry.payeeVerdict.isEmpty()) xml.nested(PAYEE_VERDICT, entry.payeeVerdict);
        xml.close();
    }
}
