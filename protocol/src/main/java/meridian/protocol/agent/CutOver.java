package meridian.protocol.agent;

import meridian.protocol.genesis.FifthRules;
import meridian.protocol.genesis.FourthRules;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// The first block under version 3 of the rules, or a later one. No gateway of a release that does not know that
/// version has written above it.
///
/// @param fourth the same for version 4, once that has begun
/// @param fifth likewise, and never without `fourth`
public record CutOver(
        long height,
        long timeMillis,
        @Nullable CutOver fourth,
        @Nullable Fifth fifth) implements Writable {
    /// That of a ledger which was founded on the version, and so has no earlier payments.
    public static final CutOver NONE = new CutOver(0, 0);

    /// A bit of a written height, which no ledger reaches.
    private static final long NEXT_FOLLOWS = 1L << 62;

    /// The first block under version 5, and the branch that the ledger is on now.
    public record Fifth(long height, long timeMillis, CurrentBranch branch) implements Writable {
        public Fifth on(CurrentBranch next) {
            return new Fifth(height, timeMillis, next);
        }

        @Override
        public void write(Writer out) {
            out.u64(height).u64(timeMillis).put(branch);
        }
    }

    public CutOver(long height, long timeMillis) {
        this(height, timeMillis, null, null);
    }

    /// That of a ledger which was founded on version 3 or a later one.
    public static CutOver foundedOn(int rulesVersion) {
        CutOver first = FourthRules.holdUnder(rulesVersion) ? NONE.withFourth(NONE) : NONE;
        return FifthRules.holdUnder(rulesVersion) ? first.withFifth(new Fifth(0, 0, CurrentBranch.FOUNDING)) : first;
    }

    public boolean isNone() {
        return height == 0;
    }

    public CutOver withFourth(CutOver begun) {
        return new CutOver(height, timeMillis, begun, fifth);
    }

    public CutOver withFifth(Fifth begun) {
        return new CutOver(height, timeMillis, fourth, begun);
    }

    /// The height of the last block that closed every bank's chain: a switch, or from version 5 a restart.
    public long latestHeight() {
        if (fifth != null) return fifth.branch.height();
        return fourth == null ? height : fourth.height;
    }

    public static CutOver read(Reader in) {
        long height = in.u64();
        var third = new CutOver(height & ~NEXT_FOLLOWS, in.u64());
        if (third.height == height) return third;
        long later = in.u64();
        CutOver both = third.withFourth(new CutOver(later & ~NEXT_FOLLOWS, in.u64()));
        return (later & NEXT_FOLLOWS) == 0
                ? both
                : both.withFifth(new Fifth(in.u64(), in.u64(), CurrentBranch.read(in)));
    }

    @Override
    public void write(Writer out) {
        out.u64(fourth == null ? height : height | NEXT_FOLLOWS).u64(timeMillis);
        if (fourth == null) return;
        out.u64(fifth == null ? fourth.height : fourth.height | NEXT_FOLLOWS).u64(fourth.timeMillis);
        if (fifth != null) out.put(fifth);
    }
}
