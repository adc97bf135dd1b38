package meridian.testkit.load.traffic;

import java.util.Comparator;
import meridian.client.Basis;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// The last word on some consecutive transfers of one bank that were answered alike and at once. Certified ones
/// stand side by side in one block, from `firstIndex` on.
///
/// @param code an `Outcome`'s code, or one of the negative codes here
/// @param answeredNanos counted from the start of the run
public record Answers(
        int bank, int firstSequence, int count, int code, long height, int firstIndex, Basis basis, long answeredNanos)
        implements Writable {
    /// Never sent, and not tried again.
    public static final int REFUSED = -1;

    /// Called invalid, or in conflict with an earlier use of the id.
    public static final int REJECTED = -2;

    public static final Comparator<Answers> LEDGER_ORDER =
            Comparator.comparingLong(Answers::height).thenComparingInt(Answers::firstIndex);

    public boolean isCertified() {
        return code >= 0;
    }

    /// The answer to one of them, counted from 0.
    public Answers at(int offset) {
        return new Answers(bank, firstSequence + offset, 1, code, height, firstIndex + offset, basis, answeredNanos);
    }

    public boolean continues(Answers earlier) {
        return firstSequence == earlier.firstSequence + earlier.count
                && code == earlier.code
                && basis == earlier.basis
                && height == earlier.height
                && (!isCertified() || firstIndex == earlier.firstIndex + earlier.count);
    }

    Answers numberedFrom(int origin) {
        return new Answers(bank, origin + firstSequence, count, code, height, firstIndex, basis, answeredNanos);
    }

    Answers extendedBy(int more) {
        return new Answers(bank, firstSequence, count + more, code, height, firstIndex, basis, answeredNanos);
    }

    public static Answers read(Reader in) {
        return new Answers(
                in.u16(), in.u32(), in.u32(), (byte) in.u8(), in.u64(), in.u32(), in.oneOf(Basis.values()), in.u64());
    }

    @Override
    public void write(Writer out) {
        out.u16(bank).u32(firstSequence).u32(count).u8(code & 0xff);
        out.u64(height).u32(firstIndex).u8(basis.ordinal()).u64(answeredNanos);
    }
}
