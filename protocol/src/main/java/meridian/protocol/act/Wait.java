package meridian.protocol.act;

import meridian.protocol.roster.Names;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;

/// "By my monotonic clock, ledger time has stood still for at least this long since the genesis." A total stays
/// true, so it needs no date, and no time counts twice.
public record Wait(String node, long epoch, long totalMillis) implements Word {
    public static Wait read(Reader in) {
        return new Wait(Names.read(in), in.u64(), in.u64());
    }

    @Override
    public String purpose() {
        return "wait/1";
    }

    @Override
    public void write(Writer out) {
        out.text(node).u64(epoch).u64(totalMillis);
    }
}
