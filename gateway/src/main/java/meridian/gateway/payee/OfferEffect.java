package meridian.gateway.payee;

import meridian.gateway.letter.SignedVerdict;
import meridian.gateway.store.Fate;
/// What an [OfferMachine] has its shard do at the end of the turn.

sealed interface OfferEffect {
    /// Ask the store what is known of the offer's id.
    record Look() implements OfferEffect {}

    /// Ask the [Clearance] whether its acceptance may leave.
    record Clear() implements OfferEffect {}

    /// Sign this, and send it to each of the payer's gateways that has made the offer.
    record Say(SignedVerdict.Word word) implements OfferEffect {}

    /// Store how it has ended unpaid, which the feed does not show.
    record Remember(Fate fate) implements OfferEffect {}

    /// Store its parties and identifiers, for its returns.
    record KeepGist(Fate credit) implements OfferEffect {}

    /// Tell the [Clearance] that it can no longer be paid.
    record Release() implements OfferEffect {}
}
