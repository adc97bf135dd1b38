package meridian.gateway.courier;

import meridian.gateway.inbox.Delivery;
import meridian.gateway.iso.Investigation;
import meridian.gateway.iso.Kind;
import meridian.gateway.iso.Posted;
import meridian.gateway.iso.Seal;
import meridian.gateway.iso.Translator;
import meridian.gateway.letter.Note;
import meridian.gateway.letter.Ticket;
import meridian.gateway.store.Fate;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.wire.MalformedException;
import org.jspecify.annotations.Nullable;

/// Reads another bank's message for the inbox, and checks it against the credit that it tells of.
final class NoticeReader {
    private NoticeReader() {}

    /// @param credit null only if it moves nothing
    /// @throws RuntimeException unless it is what a gateway sends
    static Delivery.Told read(int from, Ticket.Ref ref, Note.Notice notice, @Nullable Fate credit, Genesis genesis) {
        Note.Paid paid = notice.paid();
        Posted posted = Posted.ofLetter(notice.xml());
        Kind kind = posted.kind();
        if (paid == null || credit == null) {
            MalformedException.require(kind == Kind.RECALL || kind == Kind.RESOLUTION, "it would move money");
            return new Delivery.Told(kind, from, ref, Investigation.of(posted).xml(), null, "", null);
        }
        MalformedException.require(
                kind == (paid.original() == null ? Kind.BANK_TRANSFER : Kind.RETURN), "it is not paid unasked");
        var transaction = posted.soleTransfer().transactions().getFirst();
        Seal seal = Seal.of(paid.keyId(), paid.salt().array(), transaction.content());
        long amount = Translator.amountOf(transaction, genesis);
        MalformedException.require(credit.ref().isOf(from, paid.id(), seal.reference(), amount), "another was paid");
        return new Delivery.Told(kind, from, credit.ref(), notice.xml(), credit, seal.salt(), paid.original());
    }
}
