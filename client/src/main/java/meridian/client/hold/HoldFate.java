package meridian.client.hold;

import java.util.Locale;
import meridian.protocol.operation.Operation;
import org.jspecify.annotations.Nullable;

/// What became of a hold. Its money moved only if it is [State#POSTED].
///
/// @param hold the terms on which it was placed, and while it is open the expiry that it has now
/// @param ended null while it is open. Where it was posted or voided there is a receipt, as where it was placed
public record HoldFate(
        State state,
        Operation.Hold hold,
        Position placed,
        @Nullable Position ended) {
    public enum State {
        OPEN,
        POSTED,
        VOIDED,
        EXPIRED;

        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /// A place in the ledger's order.
    public record Position(long height, int index) {}
}
