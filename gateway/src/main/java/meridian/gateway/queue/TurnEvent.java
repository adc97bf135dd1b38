package meridian.gateway.queue;

import meridian.client.Answer;
import meridian.gateway.iso.Settlement;

/// The answer to the question of a [TurnState].
sealed interface TurnEvent {
    /// What the gateway knows of it.
    ///
    /// @param isUsed whether its id has a certified outcome
    /// @param isTold whether it has no message of its own to deliver, or that is safe
    /// @param isOverdue by proven ledger time
    /// @param writes whether this gateway does
    /// @param obstacle why it cannot be offered now, or empty
    record Screened(boolean isUsed, boolean isTold, boolean isOverdue, boolean writes, String obstacle)
            implements TurnEvent {}

    record Admitted() implements TurnEvent {}

    record Tried(Settlement settlement) implements TurnEvent {}

    record Cancelled(Answer answer) implements TurnEvent {}

    /// The question has no answer for now.
    record Failed(String reason) implements TurnEvent {}
}
