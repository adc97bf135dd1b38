package meridian.protocol.act;

import meridian.protocol.crypto.Hash;
import meridian.protocol.roster.Names;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;

/// "I have chosen these very seats for the size that the banks ordered. So many of those who would sit can sync and
/// hear each other that they stay a quorum if the liars among them fall silent."
///
/// @param seats see [Reseating#hash]
public record Consent(String node, long epoch, Moment executed, Hash seats) implements Word {
    public static Consent read(Reader in) {
        return new Consent(Names.read(in), in.u64(), Moment.read(in), Hash.read(in));
    }

    @Override
    public String purpose() {
        return "consent/1";
    }

    @Override
    public void write(Writer out) {
        out.text(node).u64(epoch).put(executed).put(seats);
    }
}
