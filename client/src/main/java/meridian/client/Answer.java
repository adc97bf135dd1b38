package meridian.client;

import java.util.Optional;
import meridian.protocol.operation.Outcome;

/// What became of one operation.
///
/// @param reason a stable code, or empty
/// @param height of the block that holds it, or 0 if the status is not certified. For a conflict, see [#appliedAt]
/// @param index its position among that block's operations
/// @param replayed of a certified answer: false only if this very call put the operation in the batch. So it is false
///     at most once for an id, and never if that call's answer is lost
/// @param basis which certificate it rests on. A later answer for the same id may rest on a later one
/// @param unused of a refusal: a quorum has confirmed, since the call, that no batch of the bank holds the id
public record Answer(
        Status status, String reason, long height, int index, boolean replayed, Basis basis, boolean unused) {
    public Answer(Status status, String reason, long height, int index, boolean replayed, Basis basis) {
        this(status, reason, height, index, replayed, basis, false);
    }

    public static Answer certified(Outcome outcome, long height, int index, boolean replayed, Basis basis) {
        return new Answer(Status.of(outcome), outcome.reason(), height, index, replayed, basis);
    }

    public static Answer uncertified(Status status, String reason) {
        return new Answer(status, reason, 0, 0, false, Basis.NONE);
    }

    /// A refusal whose id a quorum has confirmed to be unused.
    public static Answer refusedAsUnused(String reason) {
        return new Answer(Status.REFUSED, reason, 0, 0, false, Basis.NONE, true);
    }

    /// What this means for an operation of which another attempt may still apply: see [Attempts].
    public Answer besideOpenAttempt() {
        return status.isTurnedAway() ? uncertified(Status.PENDING, reason) : this;
    }

    public boolean isApplied() {
        return status == Status.APPLIED;
    }

    /// Of a conflict whose id has been applied with other fields: where, as `HEIGHT/INDEX`.
    public Optional<String> appliedAt() {
        return status == Status.CONFLICT && height > 0 ? Optional.of(height + "/" + index) : Optional.empty();
    }

    /// Such as `declined (insufficient_funds)`.
    public String describe() {
        return reason.isEmpty() ? status.label() : status.label() + " (" + reason + ")";
    }
}
