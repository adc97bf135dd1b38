package meridian.gateway.queue;

import static java.util.Objects.requireNonNull;

import java.util.UUID;
import meridian.gateway.iso.Instruction;
import meridian.gateway.iso.Kind;
import meridian.gateway.iso.Leeway;
import meridian.gateway.iso.Payment;
import meridian.gateway.letter.Ticket;
import meridian.protocol.crypto.Hash;
import meridian.protocol.operation.AccountId;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// All that the queue needs to know of a payment without reading its message.
///
/// @param from and `payee` are as the directory gave them when it was queued
/// @param dueMs when it was queued, or when it is due if that is later
/// @param restarts how many restart ceremonies its gateway knew of then
public record QueueTerms(
        Name name,
        AccountId from,
        int payee,
        long amount,
        boolean isBankTransfer,
        boolean isOnlyDated,
        long queuedMs,
        long dueMs,
        long deadlineMs,
        int restarts,
        int textBytes)
        implements Writable {

    /// A row reserves no id, so two contents may wait under one.
    public record Name(UUID id, Hash content) implements Writable {
        @Override
        public void write(Writer out) {
            Ticket.writeId(out, id).put(content);
        }
    }

    static QueueTerms of(Name name, Payment payment, Leeway leeway, long nowMs, int restarts, int textBytes) {
        Instruction sent = payment.instruction();
        return new QueueTerms(
                name,
                requireNonNull(sent.from()),
                payment.payeeBank(),
                sent.amount(),
                Kind.of(payment.message().version()) == Kind.BANK_TRANSFER,
                leeway.isOnlyDated(),
                nowMs,
                Math.max(nowMs, leeway.dueMs()),
                leeway.deadlineMs(),
                restarts,
                textBytes);
    }

    static QueueTerms read(Reader in) {
        return new QueueTerms(
                new Name(Ticket.readId(in), Hash.read(in)),
                AccountId.ofKey(in.i64()),
                in.u16(),
                in.u64(),
                in.bool(),
                in.bool(),
                in.u64(),
                in.u64(),
                in.u64(),
                in.u32(),
                in.u32());
    }

    public UUID id() {
        return name.id;
    }

    /// A payee's system answers a pacs.008 and its gateway a pacs.009, and each has its own pace.
    int lane() {
        return 2 * payee + (isBankTransfer ? 0 : 1);
    }

    @Override
    public void write(Writer out) {
        out.put(name).i64(from.key()).u16(payee).u64(amount);
        out.bool(isBankTransfer).bool(isOnlyDated);
        out.u64(queuedMs).u64(dueMs).u64(deadlineMs).u32(restarts).u32(textBytes);
    }
}
