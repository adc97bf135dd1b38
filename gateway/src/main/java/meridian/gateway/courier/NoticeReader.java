package meridian.gateway.courier;

import static java.util.Objects.requireNonNull;

import java.util.function.Consumer;
import java.util.stream.Stream;
import meridian.gateway.inbox.Delivery;
import meridian.gateway.iso.IdentifierCheck;
import meridian.gateway.iso.Investigation;
import meridian.gateway.iso.Kind;
import meridian.gateway.iso.Message;
import meridian.gateway.iso.Posted;
import meridian.gateway.iso.Seal;
import meridian.gateway.iso.Translator;
import meridian.gateway.letter.Note;
import meridian.gateway.letter.Ticket;
import meridian.gateway.store.Fate;
import meridian.protocol.crypto.Hash;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.wire.MalformedException;
import org.jspecify.annotations.Nullable;

/// Reads another bank's message for the inbox, and checks it against the credit that it tells of.
final class NoticeReader {
    private NoticeReader() {}

    /// The letter of a return or a pacs.009 that is paid is never dropped, since it may be all that says whose the
    /// money is.
    ///
    /// @param credit null only if it moves nothing
    /// @param onFault hears why a letter is given [unread][Delivery.Told#unread]
    /// @throws RuntimeException unless it is what a gateway sends, or its credit waits for a message
    static Delivery.Told read(
            int from,
            Ticket.Ref ref,
            Note.Notice notice,
            @Nullable Fate credit,
            Genesis genesis,
            Consumer<RuntimeException> onFault) {
        if (notice.paid() == null || credit == null) {
            Posted posted = Posted.ofLetter(notice.xml());
            Kind kind = posted.kind();
            MalformedException.require(kind == Kind.RECALL || kind == Kind.RESOLUTION, "it would move money");
            return new Delivery.Told(kind, from, ref, Investigation.of(posted).xml(), null, "", null);
        }
        try {
            return readPaid(from, notice, credit, genesis);
        } catch (RuntimeException e) {
            if (!IdentifierCheck.announcesMessage(credit.seal())) throw e;
            onFault.accept(e);
            return Delivery.Told.unread(credit, notice.xml());
        }
    }

    /// The transaction that a receiver finds in the letter of a transfer.
    ///
    /// @throws RuntimeException if it finds none, or one of another kind
    static Message.Transaction transactionIn(Note.Notice notice) {
        Posted posted = Posted.ofLetter(notice.xml());
        MalformedException.require(posted.kind() == kindOf(requireNonNull(notice.paid())), "it is not paid unasked");
        return posted.soleTransfer().transactions().getFirst();
    }

    /// Under which a seal may bind it. A resend in another version of the schema must be able to stand in for a
    /// message that is lost.
    static Stream<Hash> contentsOf(Message.Transaction transaction) {
        return Stream.concat(Stream.of(transaction.content()), transaction.variants().contents().stream());
    }

    /// The seal by which a credit binds this transaction, with its payer, id and amount.
    ///
    /// @throws MalformedException if it binds another
    static Seal sealOf(int from, Note.Paid paid, Message.Transaction transaction, Ticket.Ref credit, Genesis genesis) {
        long amount = Translator.amountOf(transaction, genesis);
        return contentsOf(transaction)
                .map(content -> Seal.of(paid.keyId(), paid.salt().array(), content))
                .filter(each -> credit.isOf(from, paid.id(), each.reference(), amount))
                .findFirst()
                .orElseThrow(() -> new MalformedException("another was paid"));
    }

    private static Kind kindOf(Note.Paid paid) {
        return paid.original() == null ? Kind.BANK_TRANSFER : Kind.RETURN;
    }

    private static Delivery.Told readPaid(int from, Note.Notice notice, Fate credit, Genesis genesis) {
        Note.Paid paid = requireNonNull(notice.paid());
        Seal seal = sealOf(from, paid, transactionIn(notice), credit.ref(), genesis);
        return new Delivery.Told(kindOf(paid), from, credit.ref(), notice.xml(), credit, seal.salt(), paid.original());
    }
}
