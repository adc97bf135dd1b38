package meridian.gateway.store;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import meridian.client.UnavailableException;
import meridian.client.core.Gateway;
import meridian.gateway.iso.Seal;
import meridian.gateway.iso.legacy.ShortSeals;
import meridian.protocol.agent.CutOver;
import meridian.protocol.operation.Operation;
import meridian.protocol.proof.FeedEntry;
import meridian.protocol.proof.Receipt;

/// Tells the seals in a feed from plain references. From version 4 of the rules on, the length alone does. Before that
/// a hash can begin like a seal, so one that says that this bank accepted it must show more: it has the key of a
/// transfer whose deadline was as near as an acceptance sets it, or its id is derived as a return's is.
final class SealCheck {

    private static final long LONGEST_ACCEPTANCE_MS = Duration.ofSeconds(10).toMillis();

    /// A bank has one or two. More cost only their receipts.
    private static final int MOST_KEYS = 16_384;

    private record Key(int payer, int id) {
        static Key of(FeedEntry credit) {
            return new Key(
                    credit.counterparty().bank(),
                    Seal.keyIdOf(credit.reference()).orElseThrow());
        }
    }

    private final Gateway gateway;
    private final Set<Key> shown = ConcurrentHashMap.newKeySet();

    SealCheck(Gateway gateway) {
        this.gateway = gateway;
    }

    /// Gives the test for these entries, which holds until the next call. It fails as a [Gateway]'s read does.
    CompletableFuture<Predicate<FeedEntry>> of(List<FeedEntry> entries, Duration timeout) {
        if (shown.size() > MOST_KEYS) shown.clear();
        CompletableFuture<?> read = completedFuture(entries);
        if (!entries.isEmpty()
                && ShortSeals.mayHaveEndedUnseen(
                        gateway.agents(), entries.getLast().timeMs()))
            return failedFuture(new UnavailableException("the version of the rules is not proven up to this page"));
        for (FeedEntry entry : entries) {
            if (!hasFormOfSeal(entry) || !isInDoubt(entry)) continue;
            read = read.thenCompose(_ -> !isInDoubt(entry)
                    ? completedFuture(false)
                    : gateway.receiptAt(entry.height(), entry.index(), timeout)
                            .thenApply(receipt -> isInTimeOfAcceptance(receipt) && shown.add(Key.of(entry))));
        }
        return read.thenApply(_ -> entry -> hasFormOfSeal(entry) && !isInDoubt(entry));
    }

    private boolean hasFormOfSeal(FeedEntry entry) {
        if (entry.event() != FeedEntry.Event.TRANSFER
                || Seal.keyIdOf(entry.reference()).isEmpty()) return false;
        return entry.reference().isLongSeal() || (mayBeShortSeal(entry) && Seal.isLikelyOfTransfer(entry.reference()));
    }

    /// Only such an entry has a short ref.
    boolean mayBeShortSeal(FeedEntry entry) {
        CutOver fourth = gateway.agents().fourth();
        return !entry.reference().isLongSeal()
                && !CutOver.NONE.equals(fourth)
                && entry.timeMs() <= ShortSeals.lastMs(fourth);
    }

    private boolean isInDoubt(FeedEntry entry) {
        return entry.payee()
                && !entry.reference().isLongSeal()
                && Seal.isAccepted(entry.reference())
                && !Seal.mayBeOfReturn(entry.id(), entry.reference())
                && !shown.contains(Key.of(entry));
    }

    private static boolean isInTimeOfAcceptance(Receipt receipt) {
        return receipt.operation() instanceof Operation.Transfer paid
                && paid.deadlineMs() - receipt.anchor().commit().timeMillis() <= LONGEST_ACCEPTANCE_MS;
    }
}
