package meridian.gateway.iso;

import java.util.UUID;

/// An id under which a bank may have paid a payment: see [Kinship].
///
/// @param isSure whether what has paid there is this payment beyond doubt, since both have the same best name
/// @param sinceMs what was paid earlier is another payment
/// @param needsItsDebtor whether what another account has paid is another payment
/// @param needsAShortSeal whether what has a long one is another payment, since its names would have shown it
public record Kin(UUID id, boolean isSure, long sinceMs, boolean needsItsDebtor, boolean needsAShortSeal) {
    public Kin(UUID id, boolean isSure, long sinceMs, boolean needsItsDebtor) {
        this(id, isSure, sinceMs, needsItsDebtor, false);
    }

    public Kin(UUID id, boolean isSure, long sinceMs) {
        this(id, isSure, sinceMs, false);
    }

    public Kin(UUID id, boolean isSure) {
        this(id, isSure, Long.MIN_VALUE);
    }
}
