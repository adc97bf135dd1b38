package meridian.protocol.agent;

import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// The first block under version 3 of the rules. No gateway of an earlier release has written above it.
public record CutOver(long height, long timeMillis) implements Writable {
    /// That of a ledger which was founded on version 3, and so has no earlier payments.
    public static final CutOver NONE = new CutOver(0, 0);

    public boolean isNone() {
        return height == 0;
    }

    public static CutOver read(Reader in) {
        return new CutOver(in.u64(), in.u64());
    }

    @Override
    public void write(Writer out) {
        out.u64(height).u64(timeMillis);
    }
}
