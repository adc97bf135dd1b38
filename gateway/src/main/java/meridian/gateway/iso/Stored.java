package meridian.gateway.iso;

import java.nio.ByteBuffer;
import java.util.UUID;
import meridian.client.Answer;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import org.jspecify.annotations.Nullable;

/// What the ledger is certified to hold under one of a bank's ids.
///
/// @param timeMs of its block
/// @param isOfFirstRelease whether it has no reference and release 1.0.0 made it
public record Stored(Operation operation, Answer outcome, long timeMs, boolean isOfFirstRelease) {
    private static final byte POINTER = 0x0B;
    private static final byte CLOSING = 0x11;
    private static final int POINTER_BYTES = 1 + 2 * Long.BYTES;

    public Original.Place place() {
        return new Original.Place(outcome.height(), outcome.index());
    }

    public UUID id() {
        return operation.id();
    }

    /// Whether it is the transfer of a return or a pacs.009, whose message follows it.
    public boolean announcesMessage() {
        return operation instanceof Operation.Transfer transfer
                && IdentifierCheck.announcesMessage(transfer.reference());
    }

    public static Operation.Cancel pointer(UUID from, UUID to) {
        var bytes = ByteBuffer.allocate(POINTER_BYTES).put(POINTER);
        bytes.putLong(to.getMostSignificantBits()).putLong(to.getLeastSignificantBits());
        return new Operation.Cancel(from, Reference.of(bytes.array()));
    }

    /// The first 32 bytes of the cancel that takes the names of the payment with this id: see [Decision.Close].
    static Reference closing(UUID payment) {
        var bytes = ByteBuffer.allocate(Reference.MAX_BYTES).put(CLOSING);
        bytes.putLong(payment.getMostSignificantBits()).putLong(payment.getLeastSignificantBits());
        return Reference.of(bytes.array());
    }

    /// The id of the payment whose names it has taken.
    UUID paymentId() {
        if (!(operation instanceof Operation.Cancel cancel)
                || !cancel.reference().isLongSeal()) return id();
        var bytes = ByteBuffer.wrap(cancel.reference().bytes());
        return bytes.get() == CLOSING ? new UUID(bytes.getLong(), bytes.getLong()) : id();
    }

    /// The id that stands in for this one, or null. Release 3.0.0 paid identifiers that have surplus spaces under an id
    /// of their own, and pointed to that from the tidy one. A return points from the id that its text gives.
    public @Nullable UUID pointsTo() {
        return targetOf(operation);
    }

    /// The same of any operation.
    public static @Nullable UUID targetOf(Operation operation) {
        if (!(operation instanceof Operation.Cancel cancel)) return null;
        var bytes = ByteBuffer.wrap(cancel.reference().bytes());
        if (bytes.remaining() != POINTER_BYTES || bytes.get() != POINTER) return null;
        return new UUID(bytes.getLong(), bytes.getLong());
    }
}
