package meridian.protocol.agent;

import meridian.protocol.genesis.FourthRules;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// The first block under version 3 of the rules, or a later one. No gateway of a release that does not know that
/// version has written above it.
///
/// @param fourth the same for version 4, once that has begun
public record CutOver(
        long height, long timeMillis, @Nullable CutOver fourth) implements Writable {
    /// That of a ledger which was founded on the version, and so has no earlier payments.
    public static final CutOver NONE = new CutOver(0, 0);

    /// A bit of the written height, which no ledger reaches.
    private static final long FOURTH_FOLLOWS = 1L << 62;

    public CutOver(long height, long timeMillis) {
        this(height, timeMillis, null);
    }

    /// That of a ledger which was founded on version 3 or a later one.
    public static CutOver foundedOn(int rulesVersion) {
        return FourthRules.holdUnder(rulesVersion) ? NONE.withFourth(NONE) : NONE;
    }

    public boolean isNone() {
        return height == 0;
    }

    public CutOver withFourth(CutOver begun) {
        return new CutOver(height, timeMillis, begun);
    }

    /// The height of the last switch.
    public long latestHeight() {
        return fourth == null ? height : fourth.height;
    }

    public static CutOver read(Reader in) {
        long height = in.u64();
        var third = new CutOver(height & ~FOURTH_FOLLOWS, in.u64());
        return third.height == height ? third : third.withFourth(new CutOver(in.u64(), in.u64()));
    }

    @Override
    public void write(Writer out) {
        out.u64(fourth == null ? height : height | FOURTH_FOLLOWS).u64(timeMillis);
        if (fourth != null) out.u64(fourth.height).u64(fourth.timeMillis);
    }
}
