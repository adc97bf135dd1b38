package meridian.gateway.store;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import meridian.gateway.iso.Verdict;
import meridian.gateway.letter.Ticket;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Reference;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// The bytes of [CreditRows]. A row leaves out whatever its key or its other fields give. The first of the [Volumes] is
/// written with no number, as by the preview of 6.0.0, so that each of the two releases reads the other's store.
final class CreditCoding {
    private static final int SEALED = 1;
    private static final int LONG_REF = 2;

    private static final int FORMER_GIST_KEY_BYTES = 15;

    /// Above the key of every height, and below nearly all of release 5.0.0's.
    static final byte[] FIRST_FORMER_GIST = {0, 0, 1};

    /// Above all keys.
    static final byte[] END = Bytes.fromHex("ff".repeat(32), 32).array();

    private static final int NAME_KEY_BYTES = 24;

    private static final Ticket.Ref NO_REF = new Ticket.Ref(0, 0);

    private CreditCoding() {}

    static byte[] keyOf(UUID id) {
        return Ticket.writeId(new Writer(2 * Long.BYTES), id).toBytes();
    }

    /// Below all keys of a volume after the first, whose own may lie anywhere.
    static byte[] startOf(int volume) {
        return new Writer(Integer.BYTES).u32(volume).toBytes();
    }

    static byte[] keyOf(int volume, UUID id) {
        return Ticket.writeId(numbered(new Writer(20), volume), id).toBytes();
    }

    private static Writer numbered(Writer out, int volume) {
        return volume == 0 ? out : out.u32(volume);
    }

    /// Within one block 64 bits of the ref are enough.
    static byte[] keyOf(GistKey gist) {
        return new Writer(16).u64(gist.height()).i64(gist.offer().low()).toBytes();
    }

    static byte[] firstGistOf(long height) {
        return new Writer(Long.BYTES).u64(height).toBytes();
    }

    /// That of release 5.0.0, whose parties are taken over as they are.
    static byte[] formerKeyOf(Ticket.Ref offer) {
        return Arrays.copyOf(offer.encoded(), FORMER_GIST_KEY_BYTES);
    }

    static byte[] ofCredits(List<Fate> credits) {
        var out = new Writer(96);
        for (Fate credit : credits) {
            Varints.write(out, credit.payer(), credit.height(), credit.index());
            writeMovement(out, credit);
            out.put(credit.seal());
        }
        return out.toBytes();
    }

    static List<Fate> creditsIn(UUID id, byte @Nullable [] row) {
        if (row == null) return List.of();
        var credits = new ArrayList<Fate>(1);
        for (var in = new Reader(row); in.remaining() > 0; )
            credits.add(readMovement(in, id, (int) Varints.read(in), Varints.read(in), (int) Varints.read(in), true));
        return credits;
    }

    /// @param volume the last one at the time, which says what ceremonies may have voided them since
    record Unpaid(List<Fate> fates, int volume) {}

    static byte[] ofUnpaid(List<Fate> unpaid, int volume) {
        return numbered(new Writer().list(unpaid), volume).toBytes();
    }

    static Unpaid unpaidIn(byte[] row) {
        return Reader.decode(
                row, in -> new Unpaid(in.list(in.remaining(), Fate::read), in.remaining() == 0 ? 0 : in.u32()));
    }

    static byte[] prefixOfName(int volume, long name) {
        return numbered(new Writer(12), volume).i64(name).toBytes();
    }

    /// The payments of a name are in the order of their payers, and each payer's in that of the ledger.
    static byte[] keyOfName(int volume, long name, int payer, long height, int index) {
        return numbered(new Writer(28), volume)
                .i64(name)
                .u32(payer)
                .u64(height)
                .u32(index)
                .toBytes();
    }

    static byte[] ofNamed(Fate paid) {
        Writer out = Ticket.writeId(new Writer(48), paid.id());
        writeMovement(out, paid);
        return out.toBytes();
    }

    static Fate namedIn(byte[] key, byte[] row) {
        var place = new Reader(key);
        place.skip(key.length - NAME_KEY_BYTES + Long.BYTES);
        return Reader.decode(
                row, in -> readMovement(in, Ticket.readId(in), place.u32(), place.u64(), place.u32(), false));
    }

    private static void writeMovement(Writer out, Fate paid) {
        AccountId to = requireNonNull(paid.account());
        out.u8((paid.isSealed() ? SEALED : 0) | (paid.ref().isLong() ? LONG_REF : 0));
        Varints.write(out, paid.amount(), to.bank(), to.number(), paid.debited());
    }

    private static Fate readMovement(Reader in, UUID id, int payer, long height, int index, boolean hasSeal) {
        int flags = in.u8();
        long amount = Varints.read(in);
        var to = new AccountId((int) Varints.read(in), Varints.read(in));
        long debited = Varints.read(in);
        Reference seal = hasSeal ? Reference.read(in) : Reference.NONE;
        Ticket.Ref ref = hasSeal ? Ticket.Ref.of(payer, id, seal, amount, (flags & LONG_REF) != 0) : NO_REF;
        return new Fate(payer, id, ref, amount, Verdict.PAID, to, debited, (flags & SEALED) != 0, height, index, seal);
    }
}
