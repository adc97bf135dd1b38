package meridian.gateway.record;

import java.util.UUID;
import meridian.gateway.iso.Seal;
import meridian.gateway.letter.Ticket;
import meridian.gateway.store.Fate;
import meridian.protocol.operation.Reference;
import meridian.protocol.proof.FeedEntry;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// What a row is about. Its direction and its `ref` name it, since that covers the payer, the id, the seal and the
/// amount.
///
/// @param counterparty the other bank, or negative if a message names none that is known
/// @param amount in minor units, or 0 if it is not known or the ledger cannot express it
public record RowSubject(boolean isSent, int counterparty, UUID id, Ticket.Ref ref, long amount) implements Writable {
    record Name(boolean isSent, Ticket.Ref ref) {
        long high() {
            return isSent ? ~ref.high() : ref.high();
        }
    }

    static RowSubject of(FeedEntry moved) {
        Reference seal = moved.reference();
        boolean isShortSeal = !seal.isLongSeal() && Seal.keyIdOf(seal).isPresent();
        Ticket.Ref ref = Fate.ofCredit(moved, false, !isShortSeal).ref();
        return new RowSubject(!moved.payee(), moved.counterparty().bank(), moved.id(), ref, moved.amount());
    }

    /// With a `ref` that follows from its id alone.
    RowSubject underRefOfId() {
        return new RowSubject(isSent, counterparty, id, Ticket.Ref.of(0, id, Reference.NONE, 0, true), amount);
    }

    Name name() {
        return new Name(isSent, ref);
    }

    static RowSubject read(Reader in) {
        return new RowSubject(in.bool(), in.u32() - 1, Ticket.readId(in), Ticket.Ref.read(in), in.u64());
    }

    @Override
    public void write(Writer out) {
        Ticket.writeId(out.bool(isSent).u32(Math.max(-1, counterparty) + 1), id)
                .put(ref)
                .u64(amount);
    }
}
