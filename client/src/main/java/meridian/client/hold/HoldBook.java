package meridian.client.hold;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import meridian.client.Feed;
import meridian.client.UnavailableException;
import meridian.client.core.Gateway;
import meridian.client.store.DiskFaults;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.proof.BalanceProof;
import meridian.protocol.proof.FeedEntry;
import meridian.protocol.proof.Handover;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/// Finds what became of the holds that a bank pays or is paid by.
///
/// It reads the bank's feed from the newest height back to the hold's placing, and keeps an index of what it has read.
/// So a bank that never asks pays nothing, no height is read twice, and a gateway that was wiped finds a recent hold
/// without reading all of history. Only an id that was never placed takes the whole feed, once.
public final class HoldBook implements AutoCloseable {
    /// In heights. Each further step back is twice as long.
    private static final long FIRST_STEP = 256;

    private static final Duration PROOF_PATIENCE = Duration.ofSeconds(1);

    private final Gateway gateway;
    private final Path folder;

    /// Of earlier releases, whose index could lose entries unnoticed.
    private final Path untrusted;

    private final ReentrantLock lock = new ReentrantLock(true);

    // Guarded by the lock.
    private @Nullable HoldIndex index;
    private boolean closed;

    /// @param data the gateway's data folder
    public HoldBook(Gateway gateway, Path data) {
        this.gateway = gateway;
        String owner = gateway.genesis().hash() + "-" + gateway.bank();
        this.folder = data.resolve("holds.2-" + owner);
        this.untrusted = data.resolve("holds.1-" + owner);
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
        } catch (RocksDBException e) {
            if (index != null) index.close();
            index = null;
            if (!DiskFaults.isDamage(e))
                throw new UnavailableException("the index of holds failed, and is tried again: " + e.getMessage());
            destroy(folder);
            throw new UnavailableException("the index of holds failed, and is begun anew: " + e.getMessage());
        } finally {
            lock.unlock();
        }
    }

    /// Call it once the gateway has stopped, which ends any search.
    @Override
    public void close() {
        lock.lock();
        try {
            closed = true;
            if (index != null) index.close();
        } finally {
            lock.unlock();
        }
    }

    private @Nullable HoldFate search(int lineage, int payerBank, UUID id, long asOf, long deadlineNanos)
            throws RocksDBException {
        if (closed) throw new UnavailableException("the gateway has stopped");
        if (index == null) {
            if (Files.exists(untrusted)) destroy(untrusted);
            index = new HoldIndex(folder);
        }
        Heights read = index.heightsRead(lineage);
        for (long step = FIRST_STEP; ; step = Math.min(2 * step, asOf)) {
            long missing = read.highestMissing(asOf);
            HoldFate fate = index.find(lineage, payerBank, id, asOf);
            if (missing == 0 || (fate != null && fate.placed().height() > missing)) return fate;
            for (long from = Math.max(read.startOfGap(missing), missing - step + 1); from <= missing; ) {
                Feed page = await(gateway.withOwnFloor()
                        .withNoCaller()
                        .feed(from, 0, Feed.PRESENT, missing, left(deadlineNanos)));
                long through = Math.min(page.throughHeight(), missing);
                if (through < from) continue;
                List<FeedEntry> entries = page.entries().stream()
                        .filter(entry -> entry.height() <= through)
                        .toList();
                read.add(from, through);
                index.add(lineage, entries, read);
                from = through + 1;
            }
        }
    }

    private static void destroy(Path folder) {
        try (var options = new Options()) {
            RocksDB.destroyDB(folder.toString(), options);
        } catch (RocksDBException e) {
            throw new UncheckedIOException(new IOException("cannot delete " + folder, e));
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
