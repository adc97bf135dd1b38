package meridian.gateway.iso;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import meridian.client.Answer;
import meridian.client.Lookup;
import meridian.client.core.Gateway;
import meridian.protocol.operation.Operation;
import meridian.protocol.proof.Receipt;

/// What settling one request reads of the ledger, all by one deadline. A future fails as a [Gateway]'s read does.
final class LedgerReads {
    /// An outcome never changes, so it matters not how fresh a read of it is.
    static final long ANY_HEIGHT = 1;

    /// Has the members confirm the height.
    static final long NEWEST = 0;

    private static final int IDS_AT_ONCE = 8192;

    private final Settler settler;
    private final Gateway gateway;
    private final long deadlineNanos;
    private final Map<Long, CompletableFuture<Integer>> versions = new ConcurrentHashMap<>();

    LedgerReads(Settler settler, Duration timeout) {
        this.settler = settler;
        gateway = settler.gateway();
        deadlineNanos = settler.nanoTime().getAsLong() + timeout.toNanos();
    }

    Duration timeLeft() {
        return Duration.ofNanos(Math.max(0, deadlineNanos - settler.nanoTime().getAsLong()));
    }

    CompletableFuture<Set<UUID>> usedAmong(List<UUID> ids, long minHeight) {
        CompletableFuture<Set<UUID>> all = completedFuture(new HashSet<>());
        for (int first = 0; first < ids.size(); first += IDS_AT_ONCE) {
            List<UUID> some = ids.subList(first, Math.min(first + IDS_AT_ONCE, ids.size()));
            all = all.thenCompose(used -> gateway.withOwnFloor()
                    .usedAmong(some, minHeight, timeLeft())
                    .thenApplyAsync(
                            positions -> {
                                positions.stream().forEach(position -> used.add(some.get(position)));
                                return used;
                            },
                            settler.executor()));
        }
        return all;
    }

    CompletableFuture<Lookup> lookup(UUID id) {
        return gateway.withOwnFloor().lookup(id, ANY_HEIGHT, timeLeft());
    }

    CompletableFuture<Operation> operationOf(Answer certified) {
        return gateway.receiptAt(certified.height(), certified.index(), timeLeft())
                .thenApplyAsync(Receipt::operation, settler.executor());
    }

    /// Only such a ledger begins on version 1 of the rules.
    boolean mayHaveRunFirstRelease() {
        return gateway.genesis().rulesVersion() == 1;
    }

    CompletableFuture<Boolean> isOfFirstRelease(long height) {
        if (!mayHaveRunFirstRelease()) return completedFuture(false);
        return versions.computeIfAbsent(height, _ -> gateway.blockVersion(height, timeLeft()))
                .thenApply(version -> version == 1);
    }
}
