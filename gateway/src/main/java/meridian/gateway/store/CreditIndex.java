package meridian.gateway.store;

import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import meridian.gateway.iso.Gist;
import meridian.gateway.iso.Original;
import org.jspecify.annotations.Nullable;

/// A bank's credits, and the offers that it has seen end, for one life of its exchange. Any thread may call it, and no
/// call waits. Calls take effect in their order. Answers and pages come on the store's thread, in one order, so no
/// credit can fall between a look-up and the next page. If the store fails there is no answer, and the life ends.
public interface CreditIndex {
    /// Bounds what another bank can make a look-up cost.
    int MOST_OF_A_NAME = 256;

    interface Follower {
        /// It comes once, before any page. A restore or a migration may come first.
        ///
        /// @param fromHeight of the first page
        /// @param mark the inbox's, or null if every credit is owed
        void begins(long fromHeight, Spool.@Nullable Mark mark);

        /// It is in the store by now. A page comes even if it has no credit.
        void page(CreditPage page);

        /// Of a credit that was missing, or did not seem to be accepted, when its page was read.
        void creditedAfterAll(Fate credit);
    }

    /// Call it once. Nothing is read before.
    void follow(Follower follower);

    /// Gives the fates of each id by its position, however far it has read.
    void fatesOf(List<UUID> ids, BiConsumer<List<List<Fate>>, Seen> then);

    void find(CreditQuery query, Consumer<CreditsFound> then);

    /// Keeps what receipts have shown, which the feed does not.
    void remember(List<Fate> unpaid);

    /// Each follows from its offer, so no restart of the ledger voids it.
    void keepGists(Map<GistKey, Gist> gists);

    /// Takes the credit at this place back from the feed, if it is below the floor. Nobody is told of it.
    void bringBack(Original.Place place);

    /// Its message has shown that what the feed took for a plain reference is a seal.
    void shownToBeSealed(Fate credit);

    /// Reads one page of the feed again, for the credits that the index has, or has forgotten. It may leave out those
    /// that have no seal. Null if that has failed.
    void creditsFrom(long height, Consumer<@Nullable CreditPage> then);

    /// Completes on any thread, with whether it would now survive a power cut. It is refused before [Follower#begins].
    CompletableFuture<Boolean> putMark(Spool.Mark mark);
}
