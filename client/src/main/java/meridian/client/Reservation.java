package meridian.client;

import java.util.UUID;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// A payee's wish to let this bank, and no other, pay under this id.
///
/// @param deadlineMs the ledger time at which the offer ends
public record Reservation(UUID id, int payer, long deadlineMs) implements Writable {
    /// In place of a time by which to pay: ask again once the feed has gone on.
    public static final long NOT_YET = 0;

    /// The most in one call.
    public static final int MAX_AT_ONCE = 4096;

    public static Reservation read(Reader in) {
        return new Reservation(new UUID(in.i64(), in.i64()), in.u16(), in.u64());
    }

    @Override
    public void write(Writer out) {
        out.i64(id.getMostSignificantBits())
                .i64(id.getLeastSignificantBits())
                .u16(payer)
                .u64(deadlineMs);
    }
}
