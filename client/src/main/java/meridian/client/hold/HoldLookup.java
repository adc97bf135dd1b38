package meridian.client.hold;

import org.jspecify.annotations.Nullable;

/// What the bank's feed holds about a hold's id.
///
/// @param fate null if no such hold had been placed with this bank as the payer's or the payee's
/// @param asOf the certified height at which this holds
public record HoldLookup(@Nullable HoldFate fate, long asOf) {}
