package meridian.gateway.store;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import meridian.client.Feed;
import meridian.client.core.Gateway;
import meridian.gateway.iso.Original;
import meridian.protocol.proof.FeedEntry;
import org.jspecify.annotations.Nullable;

/// Reads one entry of the bank's feed by its place, however old it is. Any thread may call it.
public record FeedRecall(Gateway gateway) {
    /// An entry as the store has it, or had it.
    ///
    /// @param credit null unless this bank was credited
    /// @param named null unless it is a payment from or to this bank whose seal has a short name
    public record Recalled(
            UUID id, @Nullable Fate credit, @Nullable Fate named, OptionalLong name) {}

    /// Empty if the bank has no entry there. It fails as a [Gateway]'s read does.
    public CompletableFuture<Optional<Recalled>> at(Original.Place place, Duration timeout) {
        return gateway.post().feed(place.height(), Feed.PRESENT, timeout).thenCompose(page -> {
            List<FeedEntry> sides = page.proven().entries(0).stream()
                    .filter(entry -> entry.height() == place.height() && entry.index() == place.index())
                    .toList();
            // Within one bank the payee's entry is the second.
            return sides.isEmpty()
                    ? completedFuture(Optional.empty())
                    : new CreditSieve(gateway, (_, _) -> {})
                            .recall(sides.getLast(), timeout)
                            .thenApply(Optional::of);
        });
    }
}
