package meridian.gateway.queue;

import meridian.gateway.iso.Message;
import meridian.gateway.iso.Payment;
import meridian.gateway.iso.Posted;
import meridian.gateway.iso.Surroundings;
import meridian.gateway.iso.Translator;
import meridian.gateway.limit.DayCount;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// A queued payment as its bank's gateways share it. It has no status, and never changes.
///
/// @param count null unless its token had a sum for a day
/// @param xml its message with it alone
record QueuedText(
        QueueTerms terms,
        Surroundings surroundings,
        @Nullable DayCount count,
        Bytes xml) implements Writable {
    static QueuedText of(QueueTerms terms, Payment payment, @Nullable DayCount count, byte[] xml) {
        return new QueuedText(terms, Surroundings.of(payment.instruction()), count, new Bytes(xml));
    }

    static QueuedText read(Reader in) {
        return new QueuedText(
                QueueTerms.read(in),
                Surroundings.read(in),
                in.optional(DayCount::read),
                new Bytes(in.bytes(in.remaining())));
    }

    Message message() {
        return Posted.ofLetter(xml).soleTransfer();
    }

    /// By the present directory and register.
    Payment payment(Translator translator) {
        Payment sent = surroundings.paymentIn(xml, translator);
        return sent.with(sent.instruction().until(terms.deadlineMs()));
    }

    @Override
    public void write(Writer out) {
        out.put(terms).put(surroundings).optional(count).put(xml);
    }
}
