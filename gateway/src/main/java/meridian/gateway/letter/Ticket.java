package meridian.gateway.letter;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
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
/// @param voucher by which any of the payer's gateways knows the offer again
public record Ticket(int payer, UUID id, Ref ref, long deadlineMs, Reference seal, Bytes voucher) implements Writable {
    public static final int VOUCHER_BYTES = 16;

    private static final int BYTES = 42 + Reference.MAX_BYTES + VOUCHER_BYTES + Long.BYTES;

    /// Names one payment's terms. A transfer has the same one only if it pays just what was offered. A verdict
    /// need give nothing else, so a payer must not be able to fit two offers to one. A *long* one has 200 bits,
    /// and covers the whole seal. A *short* one is of an offer from before version 4 of the rules, or of a
    /// notice.
    ///
    /// @param rest empty in a short one
    public record Ref(long high, long low, Bytes rest) implements Writable, Comparable<Ref> {
        /// These tell it from a bank's own reference in the same element, which has room for 35 characters.
        private static final String PREFIX = "MRD";
        private static final int LONG_TEXT_LENGTH = 35;
        private static final String DIGITS = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";
        private static final long BASE = 62;
        private static final long FIVE_DIGITS = BASE * BASE * BASE * BASE * BASE;
        private static final int REST_BYTES = 9;
        private static final Bytes NO_REST = new Bytes(new byte[0]);
        /// The letters `long ref`, which are written before one.
        private static final long LONG_FOLLOWS = 0x6c6f6e6720726566L;

        public Ref {
            if (high == LONG_FOLLOWS) high++;
        }

        public Ref(long high, long low) {
            this(high, low, NO_REST);
        }

        public static Ref of(int payer, UUID id, Reference seal, long amount, boolean isLong) {
            Hash hash = Sha256.of(
                    isLong ? "offer-ref/2" : "offer-ref/1",
                    out -> writeId(out.u16(payer), id)
                            .bytes(isLong ? Seal.keyAndHash(seal) : Seal.untagged(seal))
                            .u64(amount));
            if (!isLong) return new Ref(hash.a(), hash.b());
            return readLong(new Reader(hash.encoded()));
        }

        public static boolean mayBe(String text) {
            if (text.length() != LONG_TEXT_LENGTH || text.charAt(0) != 'm') return text.startsWith(PREFIX);
            for (int i = 1; i < LONG_TEXT_LENGTH; i++) {
                if (text.charAt(i) > 'z' || !Character.isLetterOrDigit(text.charAt(i))) return false;
            }
            return true;
        }

        public boolean isLong() {
            return rest.size() > 0;
        }

        public boolean isOf(int payer, UUID id, Reference seal, long amount) {
            return equals(of(payer, id, seal, amount, isLong()));
        }

        public static Ref read(Reader in) {
            long first = in.i64();
            return first == LONG_FOLLOWS ? readLong(in) : new Ref(first, in.i64());
        }

        private static Ref readLong(Reader in) {
            return new Ref(in.i64(), in.i64(), new Bytes(in.raw(REST_BYTES)));
        }

        @Override
        public void write(Writer out) {
            if (isLong()) out.i64(LONG_FOLLOWS);
            out.i64(high).i64(low).raw(rest.array());
        }

        /// See [Hash#compareTo].
        @Override
        public int compareTo(Ref that) {
            if (high != that.high) return Long.compare(high, that.high);
            return low != that.low ? Long.compare(low, that.low) : Arrays.compare(rest.array(), that.rest.array());
        }

        @Override
        public String toString() {
            if (!isLong())
                return PREFIX
                        + HexFormat.of().toHexDigits(high)
                        + HexFormat.of().toHexDigits(low);
            return new String(longText(), StandardCharsets.ISO_8859_1);
        }

        /// A long division of its 200 bits in parts of 32, which gives five digits in each round.
        private byte[] longText() {
            byte[] tail = rest.array();
            long middle = low << 8 | Byte.toUnsignedLong(tail[0]);
            long last = ByteBuffer.wrap(tail).getLong(1);
            long first = high << 8 | low >>> 56;
            long[] parts = {high >>> 56, first >>> 32, first, middle >>> 32, middle, last >>> 32, last};
            var text = new byte[35];
            text[0] = 'm';
            for (int at = text.length - 1; at > 0; ) {
                long left = 0;
                for (int i = 0; i < parts.length; i++) {
                    long dividend = left << 32 | (parts[i] & 0xffff_ffffL);
                    parts[i] = dividend / FIVE_DIGITS;
                    left = dividend % FIVE_DIGITS;
                }
                for (int end = Math.max(0, at - 5); at > end; left /= BASE)
                    text[at--] = (byte) DIGITS.charAt((int) (left % BASE));
            }
            return text;
        }
    }

    /// Reads what [#toString] wrote.
    public static Ticket parse(String text) {
        try {
            int size = text.length() > 2 * BYTES ? BYTES + Ref.REST_BYTES : BYTES;
            return Reader.decode(Bytes.fromHex(text, size).array(), in -> {
                Ticket ticket = Reader.decode(in.raw(size - Long.BYTES), Ticket::read);
                MalformedException.require(in.i64() == ticket.checksum(), "a ticket ends in its checksum");
                return ticket;
            });
        } catch (MalformedException _) {
            throw new Invalid("invalid_ticket", "this is not the ticket of a message in the inbox");
        }
    }

    /// The rest of a long ref comes last, since clients find the seal by its place.
    static Ticket read(Reader in) {
        int payer = in.u16();
        UUID id = readId(in);
        long high = in.i64();
        long low = in.i64();
        long deadlineMs = in.u64();
        var seal = Reference.of(in.raw(Reference.MAX_BYTES));
        var voucher = new Bytes(in.raw(VOUCHER_BYTES));
        var rest = new Bytes(in.raw(in.remaining() == 0 ? 0 : Ref.REST_BYTES));
        return new Ticket(payer, id, new Ref(high, low, rest), deadlineMs, seal, voucher);
    }

    /// Enough of its seal to write and read the reason of a cancel.
    public Seal unsalted() {
        return new Seal(seal, "", ByteBuffer.wrap(voucher.array()).getInt());
    }

    /// Whether the operation that has its id is of something else. A cancel that seals nothing ends any offer.
    public boolean isOustedBy(Operation used) {
        return switch (used) {
            case Operation.Transfer transfer -> !ref.isOf(payer, id, transfer.reference(), transfer.amount());
            case Operation.Cancel cancel ->
                Seal.keyIdOf(cancel.reference()).isPresent()
                        && !Arrays.equals(Seal.untagged(cancel.reference()), Seal.untagged(seal));
            default -> true;
        };
    }

    public static UUID readId(Reader in) {
        return new UUID(in.i64(), in.i64());
    }

    public static Writer writeId(Writer out, UUID id) {
        return out.i64(id.getMostSignificantBits()).i64(id.getLeastSignificantBits());
    }

    @Override
    public void write(Writer out) {
        writeId(out.u16(payer), id).i64(ref.high).i64(ref.low).u64(deadlineMs);
        out.raw(seal.bytes()).raw(voucher.array()).raw(ref.rest.array());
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
