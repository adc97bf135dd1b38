package meridian.gateway.exchange;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.client.Feed;
import meridian.client.LedgerFacts;
import meridian.client.core.Gateway;
import meridian.gateway.iso.Obstacle;
import meridian.gateway.iso.Original;
import meridian.protocol.agent.CutOver;
import meridian.protocol.port.Loop;
import meridian.protocol.proof.FeedEntry;

/// Finds the payments that a bank's messages quote, by the ledger alone, so each of its gateways finds the same. The
/// ledger knows a payment by its id, by its place, and by the short name of its `TxId`. Each of these that is quoted
/// is looked up, and none wins over another.
///
/// Any thread may call it, and a future fails as a [Gateway]'s read does.
record Originals(Gateway gateway, Loop loop, Credits credits) {
    /// Gives the legs under some ids.
    interface Source {
        /// If the first id is that of a `TxId`, it also means the payments with its short name.
        CompletableFuture<List<Leg>> under(List<UUID> ids, boolean isTxId);
    }

    /// The credits to this bank that it may mean, at the newest height.
    CompletableFuture<List<Leg>> creditsOf(Original quoted, Duration timeout) {
        return legsOf(
                quoted,
                (ids, isTxId) -> inFeed(ids, isTxId, timeout)
                        .thenApply(legs -> legs.stream()
                                .filter(leg -> leg.isPaid() && leg.payee() == gateway.bank())
                                .toList()),
                timeout);
    }

    CompletableFuture<List<Leg>> legsOf(Original quoted, Source source, Duration timeout) {
        UUID id = quoted.id();
        // Beside a UETR only a TxId leaves a trace on the ledger.
        List<UUID> derived = id == null || quoted.hasTxId()
                ? quoted.derivedIds(gateway.genesis().roster())
                : List.of();
        CompletableFuture<List<Leg>> none = completedFuture(List.of());
        CompletableFuture<List<Leg>> direct = id != null
                ? source.under(List.of(id), false)
                : quoted.placeInLedger()
                        .map(place -> at(place, source, timeout))
                        .orElse(none);
        return direct.thenCombine(
                derived.isEmpty() ? none : source.under(derived, quoted.hasTxId()),
                (found, byText) ->
                        Leg.distinct(Stream.concat(found.stream(), id == null ? byText.stream() : Stream.of())
                                .map(leg -> quoted.placeInLedger().stream().allMatch(leg.place()::equals)
                                                && (derived.isEmpty() || agreesWithText(leg, quoted, byText))
                                        ? leg
                                        : leg.inDoubt(Obstacle.CONFLICTING_IDENTIFIERS))));
    }

    /// A place alone is weak, since a sender's own `ClrSysRef` may look like one, so a `TxId` beside it must be
    /// this payment's. A UETR is not given by chance, and only another payment with that `TxId` speaks against it.
    /// Neither a rejection nor a payment from before the cut-over shows its `TxId`.
    private boolean agreesWithText(Leg leg, Original quoted, List<Leg> byText) {
        if (!leg.isPaid() || byText.stream().anyMatch(leg::is)) return true;
        CutOver cutOver = gateway.agents().cutOver();
        if (quoted.id() == null
                && quoted.hasTxId()
                && cutOver != null
                && leg.place().height() > cutOver.height()) return false;
        return byText.stream().noneMatch(other -> other.isPaid() && other.payer() == leg.payer());
    }

    /// Whether this bank was asked before it was credited.
    CompletableFuture<Boolean> wasOffered(Leg credit, Duration timeout) {
        return entryAt(credit.place(), timeout)
                .thenApply(found -> found.filter(credits::isAcceptedCredit).isPresent());
    }

    /// What the bank has been paid or offered under these ids, and what has their short name in either direction.
    CompletableFuture<List<Leg>> inFeed(List<UUID> ids, boolean isTxId, Duration timeout) {
        return onceCurrent(timeout)
                .thenApplyAsync(
                        _ -> Stream.concat(
                                        ids.stream()
                                                .flatMap(id -> credits.fatesOf(id).stream())
                                                .map(fate -> Leg.of(fate, gateway.bank())),
                                        isTxId ? aliased(ids.getFirst()) : Stream.of())
                                .toList(),
                        loop::post);
    }

    private Stream<Leg> aliased(UUID alias) {
        List<Fate> fates = credits.fatesAliased(alias);
        Map<Integer, Long> counts = fates.stream().collect(Collectors.groupingBy(Fate::payer, Collectors.counting()));
        return fates.stream()
                .map(fate -> Leg.of(fate, gateway.bank()))
                .map(leg -> counts.getOrDefault(leg.payer(), 0L) < FateStore.MOST_OF_A_NAME
                        ? leg
                        : leg.inDoubt(Obstacle.AMBIGUOUS_ORIGINAL));
    }

    /// See [meridian.gateway.iso.EarlierPayments].
    CompletableFuture<Map<UUID, UUID>> earlierPayments(List<UUID> keys, Duration timeout) {
        return onceCurrent(timeout).thenApplyAsync(_ -> credits.earlierPayments(keys), loop::post);
    }

    private CompletableFuture<Void> onceCurrent(Duration timeout) {
        return newest(timeout).thenComposeAsync(newest -> credits.onceRead(newest, timeout), loop::post);
    }

    private CompletableFuture<List<Leg>> at(Original.Place place, Source source, Duration timeout) {
        return entryAt(place, timeout)
                .thenCompose(found -> found.map(entry -> source.under(List.of(entry.id()), false))
                        .orElse(completedFuture(List.of())))
                .thenApply(legs ->
                        legs.stream().filter(leg -> leg.place().equals(place)).toList());
    }

    /// A place counts only if it is in this bank's feed.
    private CompletableFuture<Optional<FeedEntry>> entryAt(Original.Place place, Duration timeout) {
        return newest(timeout).thenCompose(newest -> {
            if (place.height() > newest) return completedFuture(Optional.empty());
            return gateway.post()
                    .feed(place.height(), Feed.PRESENT, timeout)
                    .thenApply(page -> page.proven().entries(0).stream()
                            .filter(entry -> entry.height() == place.height() && entry.index() == place.index())
                            .findFirst());
        });
    }

    private CompletableFuture<Long> newest(Duration timeout) {
        return gateway.withOwnFloor().facts(0, timeout).thenApply(LedgerFacts::height);
    }
}
