package meridian.gateway.followup;

import java.util.List;
import java.util.Optional;
import java.util.UUID;
import meridian.gateway.iso.Original;
import meridian.gateway.iso.Stored;
import meridian.gateway.store.CreditsFound;
import meridian.gateway.store.FeedRecall;
import meridian.gateway.store.GistKey;
import meridian.protocol.operation.Operation;

/// A fact that a [FactSheet] can lack. [FactFinder] fetches each.
///
/// @param <T> the answer
sealed interface Wanted<T> {
    /// The ledger's height, as the members confirm it after the request has come.
    record NewestHeight() implements Wanted<Long> {}

    /// What the bank's store has under these keys, once it has read the feed through this height.
    record InStore(long height, List<UUID> ids, List<Long> names, List<Long> ownNames, List<GistKey> offers)
            implements Wanted<CreditsFound> {}

    /// The entry of this bank's feed at a place, if it has one there.
    record EntryAt(Original.Place place) implements Wanted<Optional<FeedRecall.Recalled>> {}

    record OperationAt(Original.Place place) implements Wanted<Operation> {}

    /// What one of this bank's ids holds.
    ///
    /// @param minHeight at which it must still be unused to count as that, or [LedgerCalls#NEWEST]
    record UnderOwnId(UUID id, long minHeight) implements Wanted<Optional<Stored>> {}

    /// Whether the message of this bank's transfer has been on two disks.
    record IsKept(UUID transfer) implements Wanted<Boolean> {}

    /// The offers from and to this bank that are open at this gateway.
    ///
    /// @param waits whether an offer to another gateway of this bank first gets the time to come here too
    record OnOffer(UUID id, boolean waits) implements Wanted<List<Leg>> {}

    /// What waits under this id in the bank's queue.
    record InQueue(UUID id) implements Wanted<Optional<OpenOffers.Queued>> {}

    /// Whether the courier has room for one more message to that bank.
    record HasRoom(int bank) implements Wanted<Boolean> {}
}
