package meridian.gateway.followup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.client.Feed;
import meridian.client.LedgerFacts;
import meridian.client.UnavailableException;
import meridian.client.core.Gateway;
import meridian.gateway.iso.Gist;
import meridian.gateway.iso.IdentifierCheck;
import meridian.gateway.iso.Obstacle;
import meridian.gateway.iso.Original;
import meridian.gateway.iso.Seal;
import meridian.gateway.store.CreditIndex;
import meridian.gateway.store.Credits;
import meridian.gateway.store.Fate;
import meridian.protocol.agent.CutOver;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import meridian.protocol.port.Loop;
import meridian.protocol.proof.FeedEntry;
import org.jspecify.annotations.Nullable;

/// Finds the payments that a bank's messages quote, by the ledger alone, so each of its gateways finds the same. The
/// ledger knows a payment by its id, by its place, and by the short name of its `TxId`. Each of these that is quoted
/// is looked up, and none wins over another.
///
/// Any thread may call it, and a future fails as a [Gateway]'s read does.
public record Originals(Gateway gateway, Loop loop, Credits credits) {
    /// Gives the legs under some ids.
    interface Source {
        /// If the first id is that of a `TxId`, it also means the payments with its short name.
        CompletableFuture<List<Leg>> under(List<UUID> ids, boolean isTxId);
    }

    /// The credits to this bank that it would mean with its stamp in another zone. They are in doubt: each may have
    /// been returned by this very text, or be another day's payment.
    CompletableFuture<List<Leg>> creditsInOtherZones(Original quoted, Duration timeout) {
        CompletableFuture<Stream<Leg>> found = completedFuture(Stream.of());
        for (Original moved : quoted.inOtherZones())
            found = found.thenCombine(creditsOf(moved, timeout), (some, more) -> Stream.concat(some, more.stream()));
        return found.thenApply(all ->
                all.map(leg -> leg.inDoubt(Obstacle.CONFLICTING_IDENTIFIERS)).toList());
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
        CompletableFuture<List<Leg>> none = completedFuture(List.of());
        CompletableFuture<List<Leg>> direct = id != null
                ? source.under(List.of(id), false)
                : quoted.placeInLedger()
                        .map(place -> at(place, source, timeout))
                        .orElse(none);
        List<UUID> derived = quoted.derivedIds(gateway.genesis().roster());
        return direct.thenCombine(
                        derived.isEmpty() ? none : source.under(derived, quoted.hasTxId()),
                        (found, byText) -> Leg.distinct(Stream.concat(
                                        found.stream(),
                                        // A UETR that finds nothing may be of a payment whose copy has paid without it.
                                        byText.stream().filter(leg -> id == null || (found.isEmpty() && leg.isPaid())))
                                .map(leg -> weighed(leg, quoted, derived.isEmpty() ? null : byText))))
                .thenCompose(legs -> checked(legs, quoted, timeout));
    }

    /// @param byText null if the quote has too little to look for
    private Leg weighed(Leg leg, Original quoted, @Nullable List<Leg> byText) {
        if (!quoted.placeInLedger().stream().allMatch(leg.place()::equals)
                || (quoted.id() != null && !leg.id().equals(quoted.id())))
            return leg.inDoubt(Obstacle.CONFLICTING_IDENTIFIERS);
        if (byText == null) return leg;
        List<Leg> others = byText.stream()
                .filter(other -> other.isPaid() && other.payer() == leg.payer() && !other.is(leg))
                .toList();
        if (!leg.isPaid()) {
            boolean isSingledOut = quoted.id() != null || quoted.placeInLedger().isPresent();
            return isSingledOut && others.stream().anyMatch(leg::mayBeCopiedBy)
                    ? leg.inDoubt(Obstacle.POSSIBLE_DUPLICATE)
                    : leg;
        }
        if (byText.stream().anyMatch(leg::is)) return leg;
        // A sender's own ClrSysRef may look like a place, so a TxId beside one must find it, if any TxId can.
        CutOver cutOver = gateway.agents().cutOver();
        CutOver fourth = gateway.agents().fourth();
        // A short seal can be compared in no other way.
        boolean isShort = leg.isSealed() && (fourth == null || leg.place().height() <= fourth.height());
        boolean isMissed =
                (quoted.id() == null || (isShort && quoted.particulars().hasDateAndAgent()))
                        && quoted.hasTxId()
                        && cutOver != null
                        && leg.place().height() > cutOver.height();
        return isMissed || !others.isEmpty() ? leg.inDoubt(Obstacle.CONFLICTING_IDENTIFIERS) : leg;
    }

    /// By each payment's [IdentifierCheck]. Several of one payer stay as they are, so that no bank can make this
    /// costly.
    private CompletableFuture<List<Leg>> checked(List<Leg> legs, Original quoted, Duration timeout) {
        if (!IdentifierCheck.appliesTo(quoted)) return completedFuture(legs);
        Map<Integer, List<Leg>> byPayer = legs.stream()
                .filter(leg -> leg.isPaid() && leg.isSealed() && leg.doubt() == null)
                .collect(Collectors.groupingBy(Leg::payer));
        List<CompletableFuture<Leg>> all = legs.stream()
                .map(leg -> List.of(leg).equals(byPayer.get(leg.payer()))
                        ? checked(leg, quoted, timeout)
                        : completedFuture(leg))
                .toList();
        return CompletableFuture.allOf(all.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> all.stream().map(CompletableFuture::join).toList());
    }

    private CompletableFuture<Leg> checked(Leg paid, Original quoted, Duration timeout) {
        return gateway.receiptAt(paid.place().height(), paid.place().index(), timeout)
                .thenApply(receipt -> receipt.operation() instanceof Operation.Transfer transfer
                                && (!IdentifierCheck.allows(quoted, transfer.id(), transfer.reference())
                                        || hasAnotherTxId(paid, transfer.reference(), quoted))
                        ? paid.inDoubt(Obstacle.CONFLICTING_IDENTIFIERS)
                        : paid);
    }

    /// For a short seal that was under way at the switch, which its height does not show.
    private boolean hasAnotherTxId(Leg paid, Reference seal, Original quoted) {
        CutOver fourth = gateway.agents().fourth();
        if (fourth == null || fourth.isNone() || paid.place().height() <= fourth.height()) return false;
        if (seal.isLongSeal() || Seal.keyIdOf(seal).isEmpty()) return false;
        return quoted.hasTxId()
                && quoted.particulars().hasDateAndAgent()
                && quoted.derivedIds(gateway.genesis().roster()).stream()
                        .noneMatch(id -> id.equals(paid.id())
                                || Seal.shortNameIn(seal).equals(OptionalLong.of(Seal.shortName(id))));
    }

    /// What is left of a credit's message.
    ///
    /// @param offer null unless this gateway had it
    record Kept(
            Reference seal, boolean wasOffered, @Nullable Gist offer) {}

    CompletableFuture<Kept> recordOf(Leg credit) {
        return CompletableFuture.supplyAsync(
                () -> {
                    Fate fate = credits.fatesOf(credit.id()).stream()
                            .filter(each -> each.isCredit() && each.payer() == credit.payer())
                            .findFirst()
                            .orElseThrow(() -> new UnavailableException("the gateway is behind the bank's feed"));
                    boolean wasOffered = fate.isSealed() && Seal.isAccepted(fate.seal());
                    return new Kept(
                            fate.seal(), wasOffered, credits.gistOf(fate.ref()).orElse(null));
                },
                loop::post);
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
                .map(leg -> counts.getOrDefault(leg.payer(), 0L) < CreditIndex.MOST_OF_A_NAME
                        ? leg
                        : leg.inDoubt(Obstacle.AMBIGUOUS_ORIGINAL));
    }

    /// See [meridian.gateway.iso.EarlierPayments].
    public CompletableFuture<Map<UUID, UUID>> earlierPayments(List<UUID> keys, Duration timeout) {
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
