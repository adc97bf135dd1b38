package meridian.testkit.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import meridian.client.Feed;
import meridian.client.core.Gateway;
import meridian.gateway.iso.legacy.EarlierPayments;
import meridian.protocol.proof.FeedEntry;

/// Reads the whole feed for each question, at a simulated gateway that keeps no index of it.
public record FeedSearch(Gateway gateway) implements EarlierPayments {
    @Override
    public CompletableFuture<Map<UUID, UUID>> under(List<UUID> keys, Duration timeout) {
        return gateway.withOwnFloor()
                .withNoCaller()
                .facts(0, timeout)
                .thenCompose(newest -> read(1, newest.height(), new HashMap<>(), timeout))
                .thenApply(all -> {
                    all.keySet().retainAll(Set.copyOf(keys));
                    return all;
                });
    }

    private CompletableFuture<Map<UUID, UUID>> read(long from, long to, Map<UUID, UUID> found, Duration timeout) {
        if (from > to) return completedFuture(found);
        return gateway.post().feed(from, Feed.PRESENT, timeout).thenCompose(page -> {
            for (FeedEntry entry : page.proven().entries(0))
                EarlierPayments.keysOf(entry, gateway.genesis()).forEach(key -> found.put(key, entry.id()));
            return read(page.proven().throughHeight() + 1, to, found, timeout);
        });
    }
}
