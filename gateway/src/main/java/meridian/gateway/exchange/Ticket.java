package meridian.gateway.exchange;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.UUID;
import meridian.gateway.iso.Seal;
import meridian.gateway.json.Invalid;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// All that any of the payee's gateways needs to find what became of an offer.
///
/// @param ref stands for the payer, the id, the seal and the amount together
/// @param deadlineMs the last ledger time at which this copy can be paid
/// @param voucher see [Vouchers]
public record Ticket(int payer, UUID id, Ref ref, long deadlineMs, Reference seal, Bytes voucher) implements Writable {
    private static final int BYTES = 42 + Reference.MAX_BYTES + Vouchers.BYTES + Long.BYTES;

    /// Names one payment's terms. A transfer has the same one only if it pays just what was offered.
    public record Ref(long high, long low) implements Writable, Comparable<Ref> {
        /// Tells it from a bank's own reference in the same element. Together they have 35 characters.
        static final String PREFIX = "MRD";

        public static Ref of(int payer, UUID id, Reference seal, long amount) {
            Hash hash = Sha256.of(
                    "offer-ref/1",
                    out -> writeId(out.u16(payer), id)
                            .bytes(Seal.untagged(seal))
                            .u64(amount));
            return new Ref(hash.a(), hash.b());
        }

        static Ref read(Reader in) {
            return new Ref(in.i64(), in.i64());
        }

        @Override
        public void write(Writer out) {
            out.i64(high).i64(low);
        }

        /// See [Hash#compareTo].
        @Override
        public int compareTo(Ref that) {
            return high != that.high ? Long.compare(high, that.high) : Long.compare(low, that.low);
        }

        @Override
        public String toString() {
            return PREFIX + HexFormat.of().toHexDigits(high) + HexFormat.of().toHexDigits(low);
        }
    }

    /// Reads what [#toString] wrote.
    public static Ticket parse(String text) {
        try {
            return Reader.decode(Bytes.fromHex(text, BYTES).array(), in -> {
                Ticket ticket = read(in);
                MalformedException.require(in.i64() == ticket.checksum(), "a ticket ends in its checksum");
                return ticket;
            });
        } catch (MalformedException _) {
            throw new Invalid("invalid_ticket", "this is not the ticket of a message in the inbox");
        }
    }

    static Ticket read(Reader in) {
        return new Ticket(
                in.u16(),
                readId(in),
                Ref.read(in),
                in.u64(),
                Reference.of(in.raw(Reference.MAX_BYTES)),
                new Bytes(in.raw(Vouchers.BYTES)));
    }

    /// Enough of its seal to write and read the reason of a cancel.
    Seal unsalted() {
        return new Seal(seal, "", ByteBuffer.wrap(voucher.array()).getInt());
    }

    /// Whether the operation that has its id is of something else. A cancel that seals nothing ends any offer.
    boolean isOustedBy(Operation used) {
        return switch (used) {
            case Operation.Transfer transfer -> !ref.equals(Ref.of(payer, id, transfer.reference(), transfer.amount()));
            case Operation.Cancel cancel ->
                Seal.keyIdOf(cancel.reference()).isPresent()
                        && !Arrays.equals(Seal.untagged(cancel.reference()), Seal.untagged(seal));
            default -> true;
        };
    }

    static UUID readId(Reader in) {
        return new UUID(in.i64(), in.i64());
    }

    static Writer writeId(Writer out, UUID id) {
        return out.i64(id.getMostSignificantBits()).i64(id.getLeastSignificantBits());
    }

    @Override
    public void write(Writer out) {
        writeId(out.u16(payer), id).put(ref).u64(deadlineMs).raw(seal.bytes()).raw(voucher.array());
    }

    @Override
    public String toString() {
        return HexFormat.of().formatHex(encoded()) + HexFormat.of().toHexDigits(checksum());
    }

    /// With a wrong digit in its ref, a payment that was made would read as rejected.
    private long checksum() {
        return Sha256.of("offer-ticket/1", this).a();
    }
}
