package meridian.client.hold;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.ReentrantLock;
import meridian.client.Feed;
import meridian.client.UnavailableException;
import meridian.client.core.Gateway;
import meridian.client.hold.HoldView.Finding;
import meridian.client.view.FeedReader;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.proof.BalanceProof;
import meridian.protocol.proof.Handover;
import org.jspecify.annotations.Nullable;

/// Finds what became of the holds that a bank pays or is paid by.
///
/// It reads the bank's feed from the newest height back to the hold's placing, and keeps an index of what it has read.
/// So a bank that never asks pays nothing, no height is read twice, and a gateway that was wiped finds a recent hold
/// without reading all of history. Only an id that was never placed takes the whole feed, once. After its first
/// search it also takes the pages that the [FeedReader] reads for others.
public final class HoldBook {
    /// In heights. Each further step back is twice as long.
    private static final long FIRST_STEP = 256;

    private static final Duration PROOF_PATIENCE = Duration.ofSeconds(1);

    private final Gateway gateway;
    private final HoldView view;

    /// One search at a time, so that no height is read twice.
    private final ReentrantLock lock = new ReentrantLock(true);

    public HoldBook(Gateway gateway, FeedReader reader) {
        this.gateway = gateway;
        view = new HoldView(reader);
    }

    /// Blocks until the answer is proven, at `minHeight` or above.
    ///
    /// @param payerBank the bank that placed the hold, since ids belong to their banks
    /// @throws UnavailableException if the time runs out. What was read is kept, so asking again goes on from there
    public HoldLookup find(int payerBank, UUID id, long minHeight, Duration timeout) throws InterruptedException {
        return find(gateway, payerBank, id, minHeight, timeout);
    }

    /// The same through its gateway [with the caller's own floor][Gateway#withOwnFloor], or without.
    public HoldLookup find(Gateway through, int payerBank, UUID id, long minHeight, Duration timeout)
            throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        HoldLookup found = findInFeed(through, payerBank, id, minHeight, timeout, deadlineNanos);
        while (true) {
            try {
                return completed(found, deadlineNanos);
            } catch (UnavailableException _) {
                // It may have ended since.
                found = findInFeed(through, payerBank, id, minHeight, left(deadlineNanos), deadlineNanos);
            }
        }
    }

    /// Adds what the feed does not tell: the names of its banks, and whether its life has been shortened.
    private HoldLookup completed(HoldLookup found, long deadlineNanos) {
        HoldFate fate = found.fate();
        if (fate == null) return found;
        Operation.Hold placed = fate.hold();
        Gateway reader = gateway.withOwnFloor().withNoCaller();
        if (!gateway.roster().hasBank(Math.max(placed.from().bank(), placed.to().bank())))
            await(reader.facts(found.asOf(), left(deadlineNanos)));
        if (fate.state() != HoldFate.State.OPEN) return found;
        // A gateway that has just started may not have heard of the switch.
        if (gateway.agents().fourth() == null && gateway.status().quorum())
            await(gateway.confirmRoster(left(deadlineNanos)));
        if (gateway.agents().fourth() == null) return found;
        Duration patience = Collections.min(List.of(PROOF_PATIENCE, left(deadlineNanos)));
        long expiresMs = await(reader.expiryOf(placed, found.asOf(), patience));
        var terms = new Operation.Hold(
                placed.id(), placed.from(), placed.to(), placed.amount(), expiresMs, placed.reference());
        return new HoldLookup(new HoldFate(fate.state(), terms, fate.placed(), null), found.asOf());
    }

    private HoldLookup findInFeed(
            Gateway through, int payerBank, UUID id, long minHeight, Duration timeout, long deadlineNanos)
            throws InterruptedException {
        // Any balance proof gives a certified height together with the handovers that lead to it.
        BalanceProof now = await(through.balance(new AccountId(gateway.bank(), 0), minHeight, timeout));
        int lineage = (int) now.handovers().stream()
                .filter(Handover.Restarted.class::isInstance)
                .count();
        if (!lock.tryLock(left(deadlineNanos).toNanos(), TimeUnit.NANOSECONDS)) throw stillReading();
        try {
            return new HoldLookup(search(lineage, payerBank, id, now.height(), deadlineNanos), now.height());
        } finally {
            lock.unlock();
        }
    }

    private @Nullable HoldFate search(int lineage, int payerBank, UUID id, long asOf, long deadlineNanos)
            throws InterruptedException {
        for (long step = FIRST_STEP; ; step = Math.min(2 * step, asOf)) {
            Finding found = within(deadlineNanos, view.find(lineage, payerBank, id, asOf));
            long missing = found.highestMissing();
            HoldFate fate = found.fate();
            if (missing == 0 || (fate != null && fate.placed().height() > missing)) return fate;

            for (long from = Math.max(found.startOfGap(), missing - step + 1); from <= missing; ) {
                Feed page = await(gateway.withOwnFloor()
                        .withNoCaller()
                        .feed(from, 0, Feed.PRESENT, missing, left(deadlineNanos)));
                if (page.throughHeight() < from) continue;
                var _ = within(deadlineNanos, view.add(lineage, from, page));
                from = page.throughHeight() + 1;
            }
        }
    }

    private static <T> T within(long deadlineNanos, CompletableFuture<T> step) throws InterruptedException {
        try {
            return step.get(left(deadlineNanos).toNanos(), TimeUnit.NANOSECONDS);
        } catch (TimeoutException _) {
            throw stillReading();
        } catch (ExecutionException _) {
            return await(step);
        }
    }

    private static Duration left(long deadlineNanos) {
        long nanos = deadlineNanos - System.nanoTime();
        if (nanos <= 0) throw stillReading();
        return Duration.ofNanos(nanos);
    }

    private static UnavailableException stillReading() {
        return new UnavailableException("the feed is still being searched; ask again, and the search goes on");
    }

    private static <T> T await(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }
}
