package meridian.gateway.limit;

import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// Where a debit was counted. That is enough to [count it again][Spenders#keepCounted] with no token at hand.
///
/// @param token its name
/// @param day since 1970, by ledger time
public record DayCount(String token, long maxPerDay, int day) implements Writable {
    public static DayCount read(Reader in) {
        return new DayCount(in.text(in.remaining()), in.u64(), in.u32());
    }

    @Override
    public void write(Writer out) {
        out.text(token).u64(maxPerDay).u32(day);
    }
}
