package meridian.client;

import meridian.protocol.operation.Kind;
import org.jspecify.annotations.Nullable;

/// What the ledger holds under an id.
///
/// @param answer certified, pending or expired; null if the id was unused at `asOf`
/// @param kind of the operation, since `applied` moved no money for a hold; null if this gateway does not know it
/// @param asOf the certified height at which this holds
public record Lookup(@Nullable Answer answer, @Nullable Kind kind, long asOf) {
    public Lookup(@Nullable Answer answer, long asOf) {
        this(answer, null, asOf);
    }
}
