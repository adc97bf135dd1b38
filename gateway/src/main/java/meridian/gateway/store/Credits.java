package meridian.gateway.store;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import meridian.client.UnavailableException;
import meridian.client.core.Gateway;
import meridian.gateway.iso.Gist;
import meridian.gateway.iso.Seal;
import meridian.gateway.letter.Ticket;
import meridian.protocol.port.Loop;

/// The [CreditIndex] for callers that wait for the disk on the exchange's loop.
public final class Credits {
    private final Gateway gateway;
    private final Loop loop;
    private final StoredCredits index;

    public Credits(Gateway gateway, Loop loop, CreditIndex index) {
        this.gateway = gateway;
        this.loop = loop;
        this.index = (StoredCredits) index;
    }

    public boolean hasCaughtUp() {
        return index.seen().hasCaughtUp();
    }

    /// Completes once it has every credit up to this height, or fails with an [UnavailableException].
    public CompletableFuture<Void> onceRead(long height, Duration timeout) {
        var read = new CompletableFuture<Void>();
        index.find(
                new CreditQuery(Math.max(1, height), timeout, List.of(), List.of(), List.of(), List.of()),
                _ -> loop.post(() -> read.complete(null)));
        loop.after(
                timeout,
                () -> read.completeExceptionally(new UnavailableException("the gateway is behind the bank's feed")));
        return read;
    }

    public long readMs() {
        return index.seen().timeMs();
    }

    public List<Fate> fatesOf(UUID id) {
        return index.seen().height() == 0
                ? List.of()
                : index.rows().fatesOf(List.of(id)).getFirst();
    }

    public Optional<Gist> gistOf(Ticket.Ref offer) {
        return Optional.ofNullable(index.rows().gistOf(offer));
    }

    /// The payments from and to this bank that have a UETR, and would have this id without it.
    public List<Fate> fatesAliased(UUID alias) {
        return index.rows().fatesNamed(Seal.shortName(alias));
    }

    public Map<UUID, UUID> earlierPayments(List<UUID> keys) {
        var found = new HashMap<UUID, UUID>();
        for (UUID key : keys) {
            UUID paid = index.rows().lastNamed(Seal.shortName(key), gateway.bank());
            if (paid != null) found.put(key, paid);
        }
        return found;
    }

    public void shownToBeSealed(Fate credit) {
        index.shownToBeSealed(credit);
    }
}
