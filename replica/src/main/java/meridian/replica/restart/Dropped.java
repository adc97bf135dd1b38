package meridian.replica.restart;

import java.util.List;
import meridian.protocol.crypto.Hash;
import meridian.protocol.roster.Names;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// A block that a plan leaves out, though a bank may have been told its outcome.
///
/// @param banks those that must send its transfers again
public record Dropped(Reason reason, long height, Hash block, List<String> banks) implements Writable {
    public enum Reason {
        /// These banks hold a certificate for it, but the reports lack the block or one below it.
        LOST,
        /// Its proposer signed a rival too. Either may have a certificate that nobody presented, and the reports
        /// look the same whichever it is.
        DISPUTED
    }

    static Dropped read(Reader in) {
        return new Dropped(in.oneOf(Reason.values()), in.u64(), Hash.read(in), in.list(Roster.MAX_BANKS, Names::read));
    }

    @Override
    public void write(Writer out) {
        out.u8(reason.ordinal()).u64(height).put(block).list(banks, Writer::text);
    }
}
