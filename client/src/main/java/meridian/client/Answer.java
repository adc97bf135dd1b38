package meridian.client;

import meridian.protocol.operation.Outcome;

/// What became of one operation.
///
/// @param reason a stable code, or empty
/// @param height of the block that holds it, or 0 if the status is not certified
/// @param index its position among that block's operations
/// @param replayed of a certified answer: the outcome may have been reported before. It is false at most once for an
///     id, and unless something fails, exactly once
/// @param basis which certificate it rests on. A later answer for the same id may rest on a later one
public record Answer(Status status, String reason, long height, int index, boolean replayed, Basis basis) {
    public static Answer certified(Outcome outcome, long height, int index, boolean replayed, Basis basis) {
        return new Answer(Status.of(outcome), outcome.reason(), height, index, replayed, basis);
    }

    public static Answer uncertified(Status status, String reason) {
        return new Answer(status, reason, 0, 0, false, Basis.NONE);
    }

    /// What this means for an operation of which another attempt may still apply: see [Attempts].
    public Answer besideOpenAttempt() {
        return status.isTurnedAway() ? uncertified(Status.PENDING, reason) : this;
    }

    public boolean isApplied() {
        return status == Status.APPLIED;
    }

    /// Such as `declined (insufficient_funds)`.
    public String describe() {
        return reason.isEmpty() ? status.label() : status.label() + " (" + reason + ")";
    }
}
