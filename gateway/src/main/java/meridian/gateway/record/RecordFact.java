package meridian.gateway.record;

import meridian.gateway.iso.Surroundings;
import meridian.gateway.letter.Ticket;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Reference;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// What no feed can give again. It never changes, so two gateways agree once each has the other's.
public sealed interface RecordFact extends Writable {
    RowSubject subject();

    /// A message.
    ///
    /// @param timeMs when a gateway sent it or handed it out
    /// @param seal its first 32 bytes
    /// @param voucher that of its ticket, or empty unless it is an offer to this bank
    /// @param account that such an offer was to credit, or null if its verdict had to name one
    /// @param surroundings of a payment of this bank, and otherwise none
    /// @param xml with this transaction alone. Empty if it was paid unasked
    record Text(
            RowSubject subject,
            long timeMs,
            boolean isQueued,
            long deadlineMs,
            Reference seal,
            String salt,
            Bytes voucher,
            @Nullable AccountId account,
            TextFields fields,
            Surroundings surroundings,
            Bytes xml)
            implements RecordFact {
        boolean isOffer() {
            return voucher.size() > 0;
        }

        Ticket ticket(int ownBank) {
            int payer = subject.isSent() ? ownBank : subject.counterparty();
            return new Ticket(payer, subject.id(), subject.ref(), deadlineMs, seal, voucher);
        }

        @Override
        public void write(Writer out) {
            out.u8('t').put(subject).u64(timeMs).bool(isQueued).i64(deadlineMs).put(seal);
            writeAccount(out.text(salt).bytes(voucher.array()), account)
                    .put(fields)
                    .put(surroundings)
                    .bytes(xml.array());
        }
    }

    /// What a certificate has shown to end a payment unpaid.
    ///
    /// @param height of the operation that used its id, or 0 if that is not known
    /// @param restarts the ceremonies that there had been by then
    /// @param mayBePaid whether one like it has been paid
    record Rejection(
            RowSubject subject,
            NewsNumber number,
            long timeMs,
            long height,
            int index,
            int restarts,
            String code,
            String reason,
            boolean mayBePaid)
            implements RecordFact {
        boolean isVoidIn(Rewinds rewinds) {
            return restarts < rewinds.restarts() && (height == 0 || rewinds.firstReplacedSince(restarts) <= height);
        }

        /// Of those that gateways have noted for one row, each takes the same.
        boolean outranks(Rejection other) {
            if (restarts != other.restarts) return restarts > other.restarts;
            return timeMs != other.timeMs ? timeMs < other.timeMs : number.compareTo(other.number) < 0;
        }

        @Override
        public void write(Writer out) {
            out.u8('r').put(subject).put(number).u64(timeMs).u64(height).u32(index);
            out.u32(restarts).text(code).text(reason).bool(mayBePaid);
        }
    }

    /// A verdict that does not simply take the account of its offer.
    ///
    /// @param account to be credited, or null for a rejection
    record Judged(RowSubject subject, long timeMs, @Nullable AccountId account) implements RecordFact {
        @Override
        public void write(Writer out) {
            writeAccount(out.u8('j').put(subject).u64(timeMs), account);
        }
    }

    /// A credit has been told without its message, or without the verdict that allows its account.
    record TextOwed(RowSubject subject, long timeMs) implements RecordFact {
        @Override
        public void write(Writer out) {
            out.u8('o').put(subject).u64(timeMs);
        }
    }

    /// That has come, so the credit is told again.
    record TextCame(RowSubject subject, NewsNumber number, long timeMs) implements RecordFact {
        @Override
        public void write(Writer out) {
            out.u8('c').put(subject).put(number).u64(timeMs);
        }
    }

    /// Without `withXml` a text has none, and the reader stops before it.
    static RecordFact read(Reader in, boolean withXml) {
        int tag = in.u8();
        RowSubject subject = RowSubject.read(in);
        return switch (tag) {
            case 't' ->
                new Text(
                        subject,
                        in.u64(),
                        in.bool(),
                        in.i64(),
                        Reference.read(in),
                        TextFields.text(in),
                        new Bytes(in.bytes(Ticket.VOUCHER_BYTES)),
                        readAccount(in),
                        TextFields.read(in),
                        Surroundings.read(in),
                        new Bytes(withXml ? in.bytes(in.remaining()) : new byte[0]));
            case 'r' ->
                new Rejection(
                        subject,
                        NewsNumber.read(in),
                        in.u64(),
                        in.u64(),
                        in.u32(),
                        in.u32(),
                        TextFields.text(in),
                        TextFields.text(in),
                        in.bool());
            case 'j' -> new Judged(subject, in.u64(), readAccount(in));
            case 'o' -> new TextOwed(subject, in.u64());
            case 'c' -> new TextCame(subject, NewsNumber.read(in), in.u64());
            default -> throw new MalformedException("unknown fact of the record");
        };
    }

    private static @Nullable AccountId readAccount(Reader in) {
        return in.optional(key -> AccountId.ofKey(key.i64()));
    }

    private static Writer writeAccount(Writer out, @Nullable AccountId account) {
        return account == null ? out.bool(false) : out.bool(true).i64(account.key());
    }
}
