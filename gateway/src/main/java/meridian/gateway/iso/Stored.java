package meridian.gateway.iso;

import java.nio.ByteBuffer;
import java.util.UUID;
import meridian.client.Answer;
import meridian.protocol.operation.Operation;
import org.jspecify.annotations.Nullable;

/// What the ledger is certified to hold under one of a bank's ids.
///
/// @param timeMs of its block
/// @param isOfFirstRelease whether it has no reference and release 1.0.0 made it
public record Stored(Operation operation, Answer outcome, long timeMs, boolean isOfFirstRelease) {
    private static final byte POINTER = 0x0B;
    private static final int POINTER_BYTES = 1 + 2 * Long.BYTES;

    public Original.Place place() {
        return new Original.Place(outcome.height(), outcome.index());
    }

    public UUID id() {
        return operation.id();
    }

    /// Release 3.0.0 paid identifiers that have surplus spaces under an id of their own, and put this under the tidy
    /// one. Null for anything else.
    @Nullable
    UUID pointsTo() {
        if (!(operation instanceof Operation.Cancel cancel)) return null;
        var bytes = ByteBuffer.wrap(cancel.reference().bytes());
        if (bytes.remaining() != POINTER_BYTES || bytes.get() != POINTER) return null;
        return new UUID(bytes.getLong(), bytes.getLong());
    }
}
