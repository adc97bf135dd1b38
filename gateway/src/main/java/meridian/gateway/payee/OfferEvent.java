package meridian.gateway.payee;

import java.util.List;
import meridian.gateway.letter.SignedVerdict;
import meridian.gateway.store.Fate;
import meridian.protocol.operation.AccountId;
import org.jspecify.annotations.Nullable;
/// What happens to one offer.

sealed interface OfferEvent {
    /// Its payer has made it again, with no later deadline.
    record Repeated() implements OfferEvent {}

    /// The feed or the store shows these uses of its id.
    record Proven(List<Fate> fates) implements OfferEvent {}

    /// The store has shown no use of its id that ends it.
    record Unused(Rival rival, OfferRouting.Placement placement) implements OfferEvent {}

    /// The store cannot say yet, since it has not reached the end of the feed.
    record TooSoon() implements OfferEvent {}

    /// What it waits for may have come.
    record Woken() implements OfferEvent {}

    /// The bank's system has given its verdict.
    ///
    /// @param code empty for an acceptance
    /// @param account to credit, in place of the directory's
    record Judged(String code, @Nullable AccountId account) implements OfferEvent {}

    /// Its acceptance may leave.
    ///
    /// @param sight how far its shard has read the feed. Null before version 5 of the rules
    record Cleared(SignedVerdict.@Nullable Sight sight) implements OfferEvent {}

    /// The feed has passed its deadline.
    record Lapsed() implements OfferEvent {}

    /// A receipt shows that its id has been used, and has not paid it.
    record Unpaid(Fate fate) implements OfferEvent {}

    /// It is overdue, and there is no room to keep it.
    record Evicted() implements OfferEvent {}

    /// How far the other offers of its payment have come, at most.
    enum Rival {
        NONE,
        SHOWN,
        ACCEPTED
    }
}
