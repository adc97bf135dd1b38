package meridian.gateway.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Objects;
import java.util.UUID;
import meridian.gateway.iso.Customer;
import meridian.gateway.iso.Identity;
import meridian.gateway.iso.Kind;
import meridian.gateway.iso.Message;
import meridian.gateway.iso.Message.References;
import meridian.gateway.iso.Payment;
import meridian.gateway.iso.Posted;
import meridian.gateway.iso.Return;
import meridian.gateway.iso.Route;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// What a search or a statement needs of a message. Whatever it does not give is empty.
///
/// @param type such as `pacs.008.001.08`
/// @param references of a return, those that it quotes of its payment
/// @param debtorAccount an IBAN, or else the account's other identifier
/// @param originalId of the payment that a return gives back
public record TextFields(
        String type,
        String messageId,
        References references,
        String settlementDate,
        String debtorAccount,
        String creditorAccount,
        String returnId,
        String originalId)
        implements Writable {
    /// The schemas allow 35 characters, but another bank may send more than a row has room for.
    private static final int LONGEST = 256;

    public static TextFields of(String type, String messageId, References references, String date, Route route) {
        return new TextFields(
                type, messageId, references, date, accountOf(route.debtor()), accountOf(route.creditor()), "", "");
    }

    public static TextFields of(Payment payment) {
        return of(payment.message(), payment.transaction());
    }

    private static TextFields of(Message message, Message.Transaction sent) {
        return of(message.version(), message.id(), sent.references(), sent.settlementDate(), sent.route());
    }

    static TextFields of(Return sent, @Nullable UUID original) {
        return new TextFields(
                sent.message().version(),
                sent.message().id(),
                sent.original().references(),
                sent.transaction().settlementDate(),
                accountOf(sent.parties().debtor()),
                accountOf(sent.parties().creditor()),
                sent.name(),
                Objects.toString(original, ""));
    }

    /// Of a return or a pacs.009 that has been read before. Only its type is sure to be there, since another bank's
    /// return need not quote its payment as this bank's must.
    static TextFields in(Bytes xml, @Nullable UUID original, Genesis genesis) {
        Posted posted = Posted.ofLetter(xml);
        Posted recast = posted.recast();
        Message message = recast.document().messages().getFirst();
        if (posted.kind() != Kind.RETURN)
            return of(message, message.transactions().getFirst());
        try {
            return of(Return.allIn(recast, genesis.roster()).getFirst(), original);
        } catch (RuntimeException _) {
            var none = new References("", "", "", "");
            return new TextFields(
                    message.version(), message.id(), none, "", "", "", "", Objects.toString(original, ""));
        }
    }

    private static String accountOf(Customer customer) {
        String account = customer.iban().isEmpty() ? customer.number() : customer.iban();
        return account.equals(Identity.NOT_PROVIDED) ? "" : account;
    }

    /// Without its version.
    public String kind() {
        return Kind.of(type).type();
    }

    static TextFields read(Reader in) {
        return new TextFields(
                text(in),
                text(in),
                new References(text(in), text(in), text(in), text(in)),
                text(in),
                text(in),
                text(in),
                text(in),
                text(in));
    }

    /// These bytes are the bank's own, and a strict decoder would cost more than the rest of a row.
    static String text(Reader in) {
        return new String(in.bytes(in.remaining()), UTF_8);
    }

    @Override
    public void write(Writer out) {
        put(out, type, messageId, references.instruction(), references.endToEnd(), references.transaction());
        put(out, references.uetr(), settlementDate, debtorAccount, creditorAccount, returnId, originalId);
    }

    private static void put(Writer out, String... texts) {
        for (String text : texts) out.text(text.length() <= LONGEST ? text : text.substring(0, LONGEST));
    }
}
