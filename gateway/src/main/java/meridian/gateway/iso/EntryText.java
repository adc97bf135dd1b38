package meridian.gateway.iso;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import meridian.gateway.iso.Message.References;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// What a camt says of an entry by its message. Every part fits the schemas, and what is not known is empty. The debtor
/// is always on the side that the ledger debited, also in a return.
///
/// @param type such as `pacs.008`
/// @param references of a return, those that it quotes of its payment
public record EntryText(
        String type,
        String messageId,
        References references,
        Side debtor,
        Side creditor,
        Remittance remittance,
        GivenBack givenBack)
        implements Writable {
    /// Of a plain transfer, or of a payment whose message is not here.
    public static final EntryText NONE = new EntryText(
            "", "", new References("", "", "", ""), Side.NONE, Side.NONE, Remittance.NONE, GivenBack.NONE);

    /// A debtor or a creditor.
    ///
    /// @param account as the message states it
    /// @param isOnLedger whether the directory has it as an IBAN of this side's account on the ledger
    /// @param bic of its agent, as are `memberId` and `otherId`
    record Side(
            String name,
            String ultimateName,
            String account,
            boolean isOnLedger,
            String bic,
            String memberId,
            String otherId)
            implements Writable {
        static final Side NONE = new Side("", "", "", false, "", "", "");

        static Side read(Reader in) {
            return new Side(text(in), text(in), text(in), in.bool(), text(in), text(in), text(in));
        }

        @Override
        public void write(Writer out) {
            out.text(name).text(ultimateName).text(account).bool(isOnLedger);
            out.text(bic).text(memberId).text(otherId);
        }
    }

    record Remittance(List<String> lines, List<Structured> parts) implements Writable {
        static final Remittance NONE = new Remittance(List.of(), List.of());

        /// Its first line, or else its first reference.
        String summary() {
            return !lines.isEmpty()
                    ? lines.getFirst()
                    : parts.isEmpty() ? "" : parts.getFirst().reference();
        }

        static Remittance read(Reader in) {
            return new Remittance(texts(in), in.list(in.remaining(), Structured::read));
        }

        @Override
        public void write(Writer out) {
            out.list(lines, Writer::text).list(parts);
        }
    }

    /// One `Strd`.
    ///
    /// @param documents the numbers of invoices and the like
    /// @param referenceType a code such as `SCOR`
    record Structured(List<String> documents, String referenceType, String reference, List<String> notes)
            implements Writable {
        static Structured read(Reader in) {
            return new Structured(texts(in), text(in), text(in), texts(in));
        }

        @Override
        public void write(Writer out) {
            out.list(documents, Writer::text).text(referenceType).text(reference);
            out.list(notes, Writer::text);
        }
    }

    /// What only a return has.
    ///
    /// @param originalId its payment's id on the ledger
    /// @param ownReason one that is no code of the standard
    record GivenBack(String returnId, String originalId, String code, String ownReason, List<String> notes)
            implements Writable {
        static final GivenBack NONE = new GivenBack("", "", "", "", List.of());

        static GivenBack read(Reader in) {
            return new GivenBack(text(in), text(in), text(in), text(in), texts(in));
        }

        @Override
        public void write(Writer out) {
            out.text(returnId).text(originalId).text(code).text(ownReason).list(notes, Writer::text);
        }
    }

    boolean is(Kind kind) {
        return type.equals(kind.type());
    }

    static EntryText read(Reader in) {
        if (!in.bool()) return NONE;
        return new EntryText(
                text(in),
                text(in),
                new References(text(in), text(in), text(in), ""),
                Side.read(in),
                Side.read(in),
                Remittance.read(in),
                GivenBack.read(in));
    }

    /// It leaves out the UETR, since an entry has the ledger's id.
    @Override
    public void write(Writer out) {
        out.bool(!type.isEmpty());
        if (type.isEmpty()) return;
        out.text(type).text(messageId);
        out.text(references.instruction()).text(references.endToEnd()).text(references.transaction());
        out.put(debtor).put(creditor).put(remittance).put(givenBack);
    }

    private static String text(Reader in) {
        return new String(in.bytes(in.remaining()), UTF_8);
    }

    private static List<String> texts(Reader in) {
        return in.list(in.remaining(), EntryText::text);
    }
}
