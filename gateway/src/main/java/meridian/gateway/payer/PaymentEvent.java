package meridian.gateway.payer;

import java.util.Map;
import java.util.Set;
import java.util.UUID;
import meridian.client.Answer;
import meridian.gateway.iso.Obstacle;
import meridian.gateway.iso.Stored;
import meridian.gateway.letter.SignedVerdict;

/// The answer to the question of a [PaymentState]. A set or a map may also have what other payments have asked for.
sealed interface PaymentEvent {
    /// What it waited for has happened.
    record GoOn() implements PaymentEvent {}

    /// It is to write nothing, and only to find out what its ids hold.
    record Conclude() implements PaymentEvent {}

    record Used(Set<UUID> ids) implements PaymentEvent {}

    /// By key, the id of the payment that has it.
    record Found(Map<UUID, UUID> ids) implements PaymentEvent {}

    /// An id that is unused is left out.
    record Held(Map<UUID, Stored> byId) implements PaymentEvent {}

    record Said(SignedVerdict verdict, long deadlineMs) implements PaymentEvent {}

    record NoVerdict(Obstacle why) implements PaymentEvent {}

    record Answered(Answer answer) implements PaymentEvent {}

    record Told(boolean isSafe) implements PaymentEvent {}

    /// A read of the ledger has failed.
    record Failed(Throwable cause) implements PaymentEvent {}
}
