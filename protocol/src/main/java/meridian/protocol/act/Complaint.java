package meridian.protocol.act;

import meridian.protocol.roster.Names;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// One member's wish that another be replaced, from what it saw itself.
public record Complaint(String member, Reason reason) implements Writable {
    /// The most urgent first.
    public enum Reason {
        /// Not heard at all.
        SILENT,
        /// Heard, but signing no current results.
        ABSENT,
        /// Signed a result other than the certified one.
        CONTRADICTING,
        /// Signing, but always late.
        SLOW,
        /// At no fault, but in a site or on a machine with too many seats.
        CROWDED
    }

    public static Complaint read(Reader in) {
        return new Complaint(Names.read(in), in.oneOf(Reason.values()));
    }

    @Override
    public void write(Writer out) {
        out.text(member).u8(reason.ordinal());
    }
}
