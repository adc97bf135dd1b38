package meridian.protocol.act;

import meridian.protocol.roster.Names;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;

/// "Payment keys can create money on this ledger, and I know the act that mends that."
public record Concern(String node, long epoch) implements Word {
    public static Concern read(Reader in) {
        return new Concern(Names.read(in), in.u64());
    }

    @Override
    public String purpose() {
        return "concern/1";
    }

    @Override
    public void write(Writer out) {
        out.text(node).u64(epoch);
    }
}
