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
import meridian.gateway.iso.Identity;
import meridian.gateway.iso.Original;
import meridian.gateway.iso.Pacs002;
import meridian.gateway.iso.Settler;
import meridian.gateway.iso.StatusRequest;
import meridian.gateway.iso.Stored;
import meridian.protocol.operation.Operation;
import meridian.protocol.port.Loop;
import org.jspecify.annotations.Nullable;

/// Finds the payments that a bank's messages quote. Any thread may call it, and a future fails as a [Gateway]'s read
/// does.
record Originals(Gateway gateway, Loop loop, Credits credits, FateStore store) {
    /// Notes the UETR of a payment of this bank, for a request that quotes only its `TxId`.
    void remember(Identity sent, UUID uetr) {
        UUID alias = sent.alias(gateway.genesis().roster());
        if (alias == null) return;
        loop.post(() -> {
            List<UUID> known = store.uetrsOf(alias);
            // Two are enough to show that it is ambiguous.
            if (known.isEmpty()) store.writeUetrs(alias, List.of(uetr));
            else if (!known.contains(uetr)) store.writeUetrs(alias, List.of(known.getFirst(), uetr));
        });
    }

    /// What other banks have done under its id. If none has credited this one, that holds at the newest height.
    CompletableFuture<List<Fate>> fatesOf(Original quoted, Duration timeout) {
        return idsOf(quoted, quoted.ids(gateway.genesis().roster()), timeout)
                .thenCompose(ids -> fatesOf(ids, timeout))
                .thenApply(fates -> fates.stream()
                        .filter(fate -> quoted.mayBeAt(fate.place()))
                        .toList());
    }

    /// By the bank's own use of the id, or by what the bank that is asked has done with it here.
    ///
    /// @param asked negative if there is none
    CompletableFuture<Pacs002.Entry> statusOf(StatusRequest request, Settler settler, int asked, Duration timeout) {
        CompletableFuture<Optional<Pacs002.Entry>> direct = statusById(request, settler, asked, timeout);
        UUID id = request.ids(gateway.genesis().roster()).stream().findFirst().orElse(null);
        if (id == null || !request.mayLackUetr())
            return direct.thenApply(found -> found.orElseGet(() -> request.unsettled(id)));
        return direct.thenComposeAsync(
                found -> {
                    List<UUID> uetrs = store.uetrsOf(id);
                    if (uetrs.isEmpty()) return completedFuture(found.orElseGet(() -> request.unsettled(id)));
                    if (uetrs.size() > 1 || found.isPresent()) return completedFuture(request.ambiguous(id));
                    return statusIfPaid(request, uetrs.getFirst(), settler, asked, timeout)
                            .thenApply(paid -> paid.orElseGet(() -> request.unsettled(id)));
                },
                loop::post);
    }

    /// A rejection would prove nothing, since another gateway may have paid that `TxId` under another UETR.
    private CompletableFuture<Optional<Pacs002.Entry>> statusIfPaid(
            StatusRequest request, UUID uetr, Settler settler, int asked, Duration timeout) {
        return settler.firstStored(List.of(uetr), timeout)
                .thenApply(stored -> stored.filter(own -> own.outcome().isApplied()
                                && own.operation() instanceof Operation.Transfer paid
                                && (asked < 0
                                        || asked == gateway.bank()
                                        || asked == paid.to().bank()))
                        .map(own -> request.answer(own, settler.keys(), gateway.genesis())));
    }

    private CompletableFuture<Optional<Pacs002.Entry>> statusById(
            StatusRequest request, Settler settler, int asked, Duration timeout) {
        boolean mayBeCredit = asked >= 0 && asked != gateway.bank();
        return idsOf(request.original(), request.ids(gateway.genesis().roster()), timeout)
                .thenCompose(ids -> settler.firstStored(ids, timeout)
                        .thenCombine(fatesOf(mayBeCredit ? ids : List.of(), timeout), (stored, fates) -> {
                            Stored own = stored.filter(
                                            each -> request.original().mayBeAt(each.place()))
                                    .orElse(null);
                            Fate other = fates.stream()
                                    .filter(fate -> fate.payer() == asked
                                            && request.original().mayBeAt(fate.place()))
                                    .findFirst()
                                    .orElse(null);
                            if (other != null) return Optional.of(statusOf(request, other, own));
                            return Optional.ofNullable(own)
                                    .map(used -> request.answer(used, settler.keys(), gateway.genesis()));
                        }));
    }

    /// A bank that passes a payment on has two legs under one UETR, and a cancel does not show whom it would have paid.
    private Pacs002.Entry statusOf(StatusRequest request, Fate other, @Nullable Stored own) {
        boolean isClear = own == null
                || (own.operation() instanceof Operation.Transfer onward
                        && onward.to().bank() != other.payer());
        return isClear
                ? request.answer(other.id(), other.verdict(), other.amount(), other.place(), gateway.genesis())
                : request.ambiguous(other.id());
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
