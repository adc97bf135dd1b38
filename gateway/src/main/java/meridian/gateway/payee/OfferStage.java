package meridian.gateway.payee;

import meridian.gateway.iso.Message;
import meridian.gateway.store.Fate;
import meridian.protocol.wire.Bytes;
/// The state of an [OfferMachine].

sealed interface OfferStage {
    Consent consent();

    /// It has yet to pass the gateway's own checks, and keeps its message for them.
    sealed interface Unchecked extends OfferStage {
        Text text();
    }

    /// It has passed them, and may yet be paid by this bank's consent. So its rivals wait.
    sealed interface Admitted extends OfferStage {}

    /// A message as it came, and as it was read.
    record Text(Bytes xml, Message message) {}

    /// It waits for the store to say what is known of its id.
    record Checking(Consent consent, Text text) implements Unchecked {}

    /// It waits for news: the end of the feed, proof of the rules, or a directory and register that place it.
    record Held(Consent consent, Text text) implements Unchecked {}

    /// It waits for the end of another offer of its payment.
    record Behind(Consent consent, Text text) implements Unchecked {}

    /// It is in the inbox, and waits for a verdict.
    record Shown(Consent consent, Bytes xml) implements Admitted {}

    /// It is accepted, and waits for its [Clearance].
    record Clearing(Consent consent) implements Admitted {}

    /// Its acceptance has left, and it waits for the use of its id.
    record Accepted(Consent consent) implements Admitted {}

    /// Likewise its rejection.
    record Rejected(Consent consent) implements OfferStage {}

    /// The feed has passed its deadline, but a copy with a later one may yet be paid.
    record Overdue(Consent consent) implements OfferStage {}

    /// The use of its id is certified.
    record Ended(Consent consent, Fate fate) implements OfferStage {}

    /// It is dropped with no outcome, which only its ticket finds.
    record Forgotten(Consent consent) implements OfferStage {}

    default boolean isOver() {
        return this instanceof Ended || this instanceof Forgotten;
    }

    /// Whether it is neither overdue nor over.
    default boolean isInTime() {
        return !isOver() && !(this instanceof Overdue);
    }
}
