package meridian.gateway.iso;

import meridian.client.Answer;
import meridian.client.Status;

/// What became of one transaction. A certified answer is this transaction's own, or the cancel that used up its id. A
/// conflict means that the id is certified to be another's. Both are final, and no other answer is.
///
/// @param salt opens the [Seal] of a transaction that is on the ledger; otherwise empty
public record Settlement(Answer answer, String salt) {
    /// The reason of an applied transfer that has no reference, and so could be compared by accounts and amount only.
    public static final String CONTENT_NOT_COMPARED = "content_not_compared";

    public static Settlement uncertified(Status status, String reason) {
        return new Settlement(Answer.uncertified(status, reason), "");
    }
}
