package meridian.gateway.store;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import meridian.client.core.Gateway;
import meridian.client.table.TableChanges;
import meridian.client.view.FeedReader;
import meridian.gateway.iso.Seal;
import meridian.gateway.iso.legacy.EarlierPayments;
import meridian.protocol.proof.FeedEntry;

/// Turns entries of the feed into [CreditRows].
final class CreditSieve {
    /// Adds the rows of some entries, and gives their credits that are the first use of their payer's id.
    @FunctionalInterface
    interface Sifted {
        List<Fate> addTo(CreditRows rows, TableChanges changes);
    }

    private final Gateway gateway;
    private final SealCheck seals;
    private final BiConsumer<Fate, List<Fate>> beside;

    /// @param beside gets each new credit under whose id other banks have paid, and their credits
    CreditSieve(Gateway gateway, BiConsumer<Fate, List<Fate>> beside) {
        this.gateway = gateway;
        seals = new SealCheck(gateway);
        this.beside = beside;
    }

    /// It may have to ask the ledger which references are seals, and then fails as a [Gateway]'s read does.
    CompletableFuture<Sifted> sift(List<FeedEntry> entries) {
        return seals.of(entries, FeedReader.PAGE_TIMEOUT)
                .thenApply(isSealed -> (rows, changes) -> add(entries, isSealed, rows, changes));
    }

    /// Gives what one entry would add, and fails likewise.
    CompletableFuture<FeedRecall.Recalled> recall(FeedEntry entry, Duration timeout) {
        return seals.of(List.of(entry), timeout).thenApply(isSealed -> {
            boolean hasSeal = isSealed.test(entry);
            OptionalLong name = nameOf(entry, hasSeal);
            Fate paid = isCredit(entry) || name.isPresent() ? fateOf(entry, hasSeal) : null;
            return new FeedRecall.Recalled(
                    entry.id(), isCredit(entry) ? paid : null, name.isPresent() ? paid : null, name);
        });
    }

    private Fate fateOf(FeedEntry entry, boolean hasSeal) {
        return Fate.ofCredit(entry, hasSeal, !seals.mayBeShortSeal(entry));
    }

    static boolean isCredit(FeedEntry entry) {
        return entry.payee()
                && (entry.event() == FeedEntry.Event.TRANSFER || entry.event() == FeedEntry.Event.HOLD_POSTED);
    }

    private static OptionalLong nameOf(FeedEntry entry, boolean hasSeal) {
        return hasSeal ? Seal.shortNameIn(entry.reference()) : OptionalLong.empty();
    }

    /// Gives the credits among some entries, whatever came before them. It fails likewise.
    CompletableFuture<List<Fate>> creditsAmong(List<FeedEntry> entries) {
        return new SealCheck(gateway)
                .of(entries, FeedReader.PAGE_TIMEOUT)
                .thenApply(isSealed -> entries.stream()
                        .filter(CreditSieve::isCredit)
                        .map(entry -> fateOf(entry, isSealed.test(entry)))
                        .toList());
    }

    private List<Fate> add(
            List<FeedEntry> entries, Predicate<FeedEntry> isSealed, CreditRows rows, TableChanges changes) {
        var credits = new ArrayList<Fate>();
        for (FeedEntry entry : entries) {
            boolean hasSeal = isSealed.test(entry);
            OptionalLong name = nameOf(entry, hasSeal);
            List<UUID> earlierKeys = EarlierPayments.keysOf(entry, gateway.genesis());
            boolean isCredit = isCredit(entry);
            if (!isCredit && name.isEmpty() && earlierKeys.isEmpty()) continue;

            Fate paid = fateOf(entry, hasSeal);
            name.ifPresent(first -> rows.addName(first, paid, changes));
            for (UUID key : earlierKeys) rows.addName(Seal.shortName(key), paid, changes);
            if (isCredit) credits.add(paid);
        }
        boolean[] isFirst = rows.add(credits, changes, beside);
        var firsts = new ArrayList<Fate>(credits.size());
        for (int i = 0; i < credits.size(); i++) {
            if (isFirst[i]) firsts.add(credits.get(i));
        }
        return firsts;
    }
}
