package meridian.gateway.iso;

import meridian.client.Answer;
import meridian.client.Status;
import meridian.protocol.operation.Operation;
import org.jspecify.annotations.Nullable;

/// What became of one transaction. A certified answer is this transaction's own, or the cancel that used up its id,
/// whose reason is the [Obstacle] if it was a rejection. A conflict means that the id is certified to be another's.
/// Both are final, and no other answer is.
///
/// @param salt opens the [Seal] of a transaction that is on the ledger; otherwise empty
/// @param stored the ledger's transfer, if an earlier directory gave it other accounts than those that were sent
public record Settlement(Answer answer, String salt, Operation.@Nullable Transfer stored) {
    /// The reason of a transfer that release 1.0.0 paid, which can be compared by accounts and amount only.
    public static final String CONTENT_NOT_COMPARED = "content_not_compared";

    public Settlement(Answer answer, String salt) {
        this(answer, salt, null);
    }

    public static Settlement uncertified(Status status, String reason) {
        return new Settlement(Answer.uncertified(status, reason), "");
    }
}
