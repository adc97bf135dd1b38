package meridian.gateway.exchange;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import meridian.client.Feed;
import meridian.client.LedgerFacts;
import meridian.client.core.Gateway;
import meridian.gateway.iso.Original;
import meridian.gateway.iso.Pacs002;
import meridian.gateway.iso.Return;
import meridian.gateway.iso.Settler;
import meridian.gateway.iso.StatusRequest;
import meridian.gateway.iso.Stored;
import meridian.protocol.agent.CutOver;
import meridian.protocol.operation.Operation;
import meridian.protocol.port.Loop;

/// Finds the payments that a bank's messages quote, by the ledger alone, so each of its gateways finds the same. A
/// quote
/// means what has its id or its place. A `TxId` also means each payment with a UETR whose seal has its short name.
///
/// Any thread may call it, and a future fails as a [Gateway]'s read does.
record Originals(Gateway gateway, Loop loop, Credits credits) {
    /// The credits to this bank that it may mean, at the newest height.
    CompletableFuture<List<Return.Credit>> creditsOf(Original quoted, Duration timeout) {
        return idsOf(quoted, quoted.ids(gateway.genesis().roster()), timeout)
                .thenCompose(ids -> meantBy(quoted, ids, timeout))
                .thenApply(fates -> fates.stream()
                        .filter(fate -> fate.isCreditTo(gateway.bank()))
                        .map(Fate::credit)
                        .toList());
    }

    /// Of a payment of this bank, or of one that the bank that is asked has made or offered to it.
    ///
    /// @param asked negative if there is none
    CompletableFuture<Pacs002.Entry> statusOf(StatusRequest request, Settler settler, int asked, Duration timeout) {
        Original quoted = request.original();
        List<UUID> named = request.ids(gateway.genesis().roster());
        int other = asked == gateway.bank() ? -1 : asked;
        return idsOf(quoted, named, timeout)
                .thenCompose(ids -> settler.firstStored(ids, timeout)
                        .thenApply(stored -> stored.filter(own -> quoted.mayBeAt(own.place())))
                        .thenCombine(
                                meantBy(quoted, other >= 0 || quoted.isByTxId() ? ids : List.of(), timeout),
                                (own, fates) -> legsAmong(own, fates, ids, other))
                        .thenCompose(legs -> {
                            int count = legs.fates.size() + (legs.own.isPresent() ? 1 : 0);
                            if (count == 0)
                                return completedFuture(request.unsettled(named.isEmpty() ? null : named.getFirst()));
                            if (count > 1) return completedFuture(request.ambiguous(ids.getFirst()));
                            if (legs.own.isPresent()) return statusOf(request, legs.own.get(), settler, timeout);
                            Fate only = legs.fates.getFirst();
                            return completedFuture(request.answer(
                                    only.id(), only.verdict(), only.amount(), only.place(), gateway.genesis()));
                        }));
    }

    /// What a request may mean: this bank's use of the id that it quotes, and all else.
    private record Legs(Optional<Stored> own, List<Fate> fates) {}

    /// A bank that passes a payment on has two legs under one name, and a cancel does not show whom it would have paid.
    private Legs legsAmong(Optional<Stored> own, List<Fate> fates, List<UUID> ids, int other) {
        boolean hasLegIn = fates.stream().anyMatch(fate -> fate.payer() == other);
        Predicate<Stored> isOnward = used -> hasLegIn
                && used.operation() instanceof Operation.Transfer paid
                && paid.to().bank() != other;
        Predicate<Fate> isOwnUnderUetr = fate ->
                fate.payer() == gateway.bank() && !ids.contains(fate.id()) && (!hasLegIn || fate.isCreditTo(other));
        return new Legs(
                own.filter(isOnward.negate()),
                fates.stream()
                        .filter(isOwnUnderUetr.or(fate -> fate.payer() == other))
                        .toList());
    }

    /// A rejection speaks for its `TxId` only while no copy has followed it. Before the switch, one left no trace.
    private CompletableFuture<Pacs002.Entry> statusOf(
            StatusRequest request, Stored own, Settler settler, Duration timeout) {
        Pacs002.Entry status = request.answer(own, settler.keys(), gateway.genesis());
        if (!status.verdict().isRejection() || !request.original().isByTxId()) return completedFuture(status);
        CutOver cutOver = gateway.agents().cutOver();
        if (cutOver == null || own.place().height() <= cutOver.height())
            return completedFuture(request.unsettled(own.id()));
        return settler.firstStored(List.of(Stored.sequelTo(own.id()).id()), timeout)
                .thenApply(sequel -> sequel.isPresent() ? request.ambiguous(own.id()) : status);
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

    private CompletableFuture<List<Fate>> meantBy(Original quoted, List<UUID> ids, Duration timeout) {
        if (ids.isEmpty()) return completedFuture(List.of());
        return newest(timeout)
                .thenComposeAsync(newest -> credits.onceRead(newest, timeout), loop::post)
                .thenApplyAsync(
                        _ -> Stream.concat(
                                        ids.stream().flatMap(id -> credits.fatesOf(id).stream()),
                                        quoted.isByTxId() ? credits.fatesAliased(ids.getFirst()).stream() : Stream.of())
                                .filter(fate -> quoted.mayBeAt(fate.place()))
                                .toList(),
                        loop::post);
    }
}
