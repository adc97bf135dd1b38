package meridian.client;

import meridian.protocol.operation.Outcome;

/// What became of one operation.
///
/// @param reason a stable code, or empty
/// @param height of the block that holds it, or 0 if the status is not certified
/// @param index its position among that block's operations
/// @param replayed the outcome is that of an earlier attempt with the same id
public record Answer(Status status, String reason, long height, int index, boolean replayed) {
    public static Answer certified(Outcome outcome, long height, int index, boolean replayed) {
        return new Answer(Status.of(outcome), outcome.reason(), height, index, replayed);
    }

    public static Answer uncertified(Status status, String reason) {
        return new Answer(status, reason, 0, 0, false);
    }

    public boolean isApplied() {
        return status == Status.APPLIED;
    }

    /// Such as `declined (insufficient_funds)`.
    public String describe() {
        return reason.isEmpty() ? status.label() : status.label() + " (" + reason + ")";
    }
}
