package meridian.gateway.iso;

import java.io.OutputStream;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import meridian.client.Answer;
import meridian.gateway.iso.Document.Unhandled;
import meridian.gateway.iso.Message.References;
import meridian.gateway.iso.XmlOutput.Tags;
import org.jspecify.annotations.Nullable;

/// Writes the status report, pacs.002.001.10, for the transactions of one document.
public final class Pacs002 {
    private static final Verdict NOT_HANDLED = Verdict.pending("not_handled");
    private static final UUID OF_PROCESS = UUID.randomUUID();
    private static final String VERSION = "pacs.002.001.10";
    private static final String NAMESPACE = XmlOutput.namespaceOf(VERSION);
    private static final Tags REPORT = new Tags("FIToFIPmtStsRpt");
    private static final Tags HEADER = new Tags("GrpHdr");
    private static final Tags OWN_ID = new Tags("MsgId");
    private static final Tags CREATED = new Tags("CreDtTm");
    private static final Tags STATUS = new Tags("TxInfAndSts");
    private static final Tags STATUS_ID = new Tags("StsId");
    private static final Tags GROUP = new Tags("OrgnlGrpInf");
    private static final Tags MESSAGE_ID = new Tags("OrgnlMsgId");
    private static final Tags MESSAGE_TYPE = new Tags("OrgnlMsgNmId");
    private static final Tags INSTRUCTION_ID = new Tags("OrgnlInstrId");
    private static final Tags END_TO_END_ID = new Tags("OrgnlEndToEndId");
    private static final Tags TRANSACTION_ID = new Tags("OrgnlTxId");
    private static final Tags UETR = new Tags("OrgnlUETR");
    private static final Tags CODE = new Tags("TxSts");
    private static final Tags REASONS = new Tags("StsRsnInf");
    private static final Tags NOTE = new Tags("AddtlInf");
    private static final Tags SERVICER_REF = new Tags("AcctSvcrRef");
    private static final Tags POSITION = new Tags("ClrSysRef");
    private static final Tags REASON = new Tags("Rsn", "Cd");
    private static final Tags CERTIFICATE = new Tags("SplmtryData", "Envlp", "Crt");
    private static final Tags PAYEE_VERDICT = new Tags("SplmtryData", "Envlp", "Vrdct");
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
        XmlOutput xml = begin(XmlOutput.inMemory(NAMESPACE), unhandled);
        entries.forEachOrdered(entry -> writeStatus(xml.newLine(), entry));
        return xml.newLine().toBytes();
    }

    public static byte[] bytesOf(Entry entry) {
        XmlOutput xml = begin(XmlOutput.inMemory(NAMESPACE), List.of());
        writeStatus(xml.newLine(), entry);
        return xml.newLine().toBytes();
    }

    public static void write(OutputStream out, List<Unhandled> unhandled, Stream<Entry> entries) {
        XmlOutput xml = begin(new XmlOutput(out, VERSION), unhandled);
        entries.forEachOrdered(entry -> writeStatus(xml.newLine(), entry));
        xml.newLine().finish();
    }

    private static XmlOutput begin(XmlOutput xml, List<Unhandled> unhandled) {
        xml.open(REPORT)
                .open(HEADER)
                .text(OWN_ID, Ids.compact(newId()))
                .text(CREATED, UsualTime.textOf(Instant.now().toEpochMilli()))
                .close();
        for (Unhandled message : unhandled) writeUnhandled(xml.newLine(), message);
        return xml;
    }

    /// It must be new, but need not be hard to guess. So it takes no turn at the process's one secure generator.
    private static UUID newId() {
        var random = ThreadLocalRandom.current();
        return new UUID(
                OF_PROCESS.getMostSignificantBits() ^ random.nextLong(),
                OF_PROCESS.getLeastSignificantBits() ^ random.nextLong());
    }

    /// Nothing is known of it, and it may have paid when it was sent alone.
    private static void writeUnhandled(XmlOutput xml, Unhandled message) {
        xml.open("OrgnlGrpInfAndSts")
                .text(MESSAGE_ID, message.id())
                .text(MESSAGE_TYPE, message.type())
                .text("GrpSts", NOT_HANDLED.status());
        xml.open(REASONS).text(NOTE, NOT_HANDLED.detail()).close().close();
    }

    private static void writeStatus(XmlOutput xml, Entry entry) {
        References original = entry.original;
        Verdict verdict = entry.verdict;
        xml.open(STATUS).text(STATUS_ID, entry.id == null ? "" : Ids.compact(entry.id));
        if (!entry.messageId.isEmpty()) {
            xml.open(GROUP)
                    .text(MESSAGE_ID, entry.messageId)
                    .text(MESSAGE_TYPE, entry.messageType)
                    .close();
        }
        xml.text(INSTRUCTION_ID, original.instruction())
                .text(END_TO_END_ID, original.endToEnd())
                .text(TRANSACTION_ID, original.transaction())
                .text(UETR, original.uetr().isEmpty() ? "" : Ids.uetr(UUID.fromString(original.uetr())))
                .text(CODE, verdict.status());
        if (!verdict.detail().isEmpty()) {
            xml.open(REASONS);
            xml.text(REASON, verdict.code());
            xml.text(NOTE, verdict.detail());
            for (String note : entry.notes) xml.text(NOTE, note);
            xml.close();
        }
        xml.text(SERVICER_REF, entry.servicerRef);
        if (entry.height > 0) xml.text(POSITION, Ids.position(entry.height, entry.index));
        xml.text(CERTIFICATE, entry.certificate);
        xml.text(PAYEE_VERDICT, entry.payeeVerdict);
        xml.close();
    }
}
