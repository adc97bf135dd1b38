package meridian.gateway.queue;

import java.util.List;
import meridian.gateway.iso.Instruction.Twins;
import meridian.gateway.iso.Message;
import meridian.gateway.iso.Payment;
import meridian.gateway.iso.Posted;
import meridian.gateway.iso.Translator;
import meridian.gateway.limit.DayCount;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// A queued payment as its bank's gateways share it. It has no status, and never changes.
///
/// @param isFlagged and `twins` are what the rest of its document said of it
/// @param count null unless its token had a sum for a day
/// @param xml its message with it alone
record QueuedText(
        QueueTerms terms,
        boolean isFlagged,
        Twins twins,
        @Nullable DayCount count,
        Bytes xml) implements Writable {
    static QueuedText of(QueueTerms terms, Payment payment, @Nullable DayCount count, byte[] xml) {
        return new QueuedText(
                terms,
                payment.instruction().identity().isFlagged(),
                payment.instruction().twins(),
                count,
                new Bytes(xml));
    }

    static QueuedText read(Reader in) {
        return new QueuedText(
                QueueTerms.read(in),
                in.bool(),
                new Twins(in.bool(), in.bool(), in.i64()),
                in.optional(DayCount::read),
                new Bytes(in.bytes(in.remaining())));
    }

    Message message() {
        return Posted.ofLetter(xml).soleTransfer();
    }

    /// By the present directory and register.
    Payment payment(Translator translator) {
        Payment alone = translator.translate(List.of(message())).getFirst();
        return alone.with(alone.instruction().asPartOf(isFlagged, twins).until(terms.deadlineMs()));
    }

    @Override
    public void write(Writer out) {
        out.put(terms).bool(isFlagged);
        out.bool(twins.byId()).bool(twins.byTidyId()).i64(twins.crowd());
        out.optional(count).put(xml);
    }
}
