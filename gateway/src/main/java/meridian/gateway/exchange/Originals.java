package meridian.gateway.exchange;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import meridian.client.Feed;
import meridian.client.LedgerFacts;
import meridian.client.core.Gateway;
import meridian.gateway.iso.Original;
import meridian.gateway.iso.Pacs002;
import meridian.gateway.iso.Settler;
import meridian.gateway.iso.StatusRequest;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.port.Loop;

/// Finds the payments that a bank's messages quote. Any thread may call it, and a future fails as a [Gateway]'s read
/// does.
record Originals(Gateway gateway, Loop loop, Credits credits) {
    /// What other banks have done under its id. If none has credited this one, that holds at the newest height.
    CompletableFuture<List<Fate>> fatesOf(Original quoted, Duration timeout) {
        Optional<Original.Place> place = quoted.placeInLedger();
        return idsOf(quoted, quoted.ids(gateway.genesis().roster()), timeout)
                .thenCompose(ids -> fatesOf(ids, timeout))
                .thenApply(fates -> fates.stream()
                        .filter(fate -> place.isEmpty() || place.get().equals(fate.place()))
                        .toList());
    }

    /// By the bank's own use of the id. Failing that, by what the bank that is asked has done with it here.
    CompletableFuture<Pacs002.Entry> statusOf(StatusRequest request, Settler settler, int asked, Duration timeout) {
        Genesis genesis = gateway.genesis();
        return idsOf(request.original(), request.ids(genesis.roster()), timeout)
                .thenCompose(ids -> settler.firstStored(ids, timeout).thenCompose(own -> {
                    if (own.filter(request.original()::mayBe).isPresent())
                        return completedFuture(request.answer(own.get(), settler.keys(), genesis));
                    return fatesOf(asked < 0 ? List.of() : ids, timeout)
                            .thenApply(fates -> fates.stream()
                                    .filter(fate -> fate.payer() == asked)
                                    .map(fate -> request.answer(
                                            fate.id(), fate.verdict(), fate.amount(), fate.place(), genesis))
                                    .findFirst()
                                    .orElseGet(() -> request.unsettled(ids.isEmpty() ? null : ids.getFirst())));
                }));
    }

    private CompletableFuture<Long> newest(Duration timeout) {
        return gateway.withOwnFloor().facts(0, timeout).thenApply(LedgerFacts::height);
    }

    /// A place counts only if it is in this bank's feed.
    private CompletableFuture<List<UUID>> idsOf(Original quoted, List<UUID> named, Duration timeout) {
        Original.Place place = quoted.placeInLedger().orElse(null);
        if (place == null) return completedFuture(named);
        return newest(timeout).thenCompose(newest -> {
            if (place.height() > newest) return completedFuture(named);
            return gateway.post()
                    .feed(place.height(), Feed.PRESENT, timeout)
                    .thenApply(page -> page.proven().entries(0).stream()
                            .filter(entry -> entry.height() == place.height() && entry.index() == place.index())
                            .findFirst()
                            .map(entry -> List.of(entry.id()))
                            .orElse(named));
        });
    }

    private CompletableFuture<List<Fate>> fatesOf(List<UUID> ids, Duration timeout) {
        if (ids.isEmpty()) return completedFuture(List.of());
        return newest(timeout)
                .thenComposeAsync(newest -> credits.onceRead(newest, timeout), loop::post)
                .thenApplyAsync(
                        _ -> ids.stream()
                                .flatMap(id -> credits.fatesOf(id).stream())
                                .toList(),
                        loop::post);
    }
}
