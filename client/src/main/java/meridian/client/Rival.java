package meridian.client;

import java.util.UUID;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// Another id that the payment at one position of a submission may have. If the bank has used that one, the position's
/// own id stays unused, and it is answered [#REASON]. The bank's writer looks and signs in one step, so of two copies
/// that name each other it signs one.
public record Rival(int position, UUID id) implements Writable {
    /// Of a conflict that is not final, since the rival may still be open.
    public static final String REASON = "rival_id_used";

    /// Pending: a spare's cancel was not signed, since the writer has a payment with that name on offer.
    public static final String ON_OFFER = "rival_on_offer";

    public static Rival read(Reader in) {
        return new Rival(in.u32(), new UUID(in.i64(), in.i64()));
    }

    @Override
    public void write(Writer out) {
        out.u32(position).i64(id.getMostSignificantBits()).i64(id.getLeastSignificantBits());
    }
}
