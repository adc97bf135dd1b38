package meridian.gateway.mirror;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import meridian.protocol.port.Loop;

/// The callers who wait until rows are on two disks. The first is this gateway's. The second is that of a twin, or else
/// the backup store.
final class DiskWaits {
    /// For so long a twin on another disk is waited for, before the backup store is used as well.
    private static final Duration HEAD_START = Duration.ofMillis(500);

    private static final class Wait {
        final Map<LogName, BitSet> chunks = new TreeMap<>();
        final CompletableFuture<Boolean> answer;
        /// How many writes the store had had when it began.
        final long writes;

        boolean isLate;
        boolean hasTriedVault;

        Wait(CompletableFuture<Boolean> answer, long writes) {
            this.answer = answer;
            this.writes = writes;
        }
    }

    private final Loop loop;
    private final VaultRuns vault;
    private final Runnable review;
    private final List<Wait> waits = new ArrayList<>();

    /// @param review leads to a call of [#review]
    DiskWaits(Loop loop, VaultRuns vault, Runnable review) {
        this.loop = loop;
        this.vault = vault;
        this.review = review;
    }

    void add(Collection<Place> places, long writes, CompletableFuture<Boolean> answer) {
        var wait = new Wait(answer, writes);
        for (Place place : places)
            wait.chunks.computeIfAbsent(place.log(), _ -> new BitSet()).set(place.chunk());
        waits.add(wait);
        loop.after(HEAD_START, () -> {
            wait.isLate = true;
            if (!answer.isDone()) review.run();
        });
    }

    /// The opening that had the rows has ended.
    void failAll() {
        waits.forEach(wait -> wait.answer.complete(false));
        waits.clear();
    }

    /// @param mayMeetATwin false once it has long called in vain
    void review(StoredLogs logs, Twins twins, long syncedWrites, boolean mayMeetATwin) {
        if (waits.isEmpty()) return;
        waits.removeIf(wait -> wait.answer.isDone());
        for (Wait wait : List.copyOf(waits)) {
            wait.chunks.replaceAll((log, chunks) -> {
                chunks.clear(0, twins.heldElsewhere(log) + 1);
                return vault.lacking(log, chunks);
            });
            wait.chunks.values().removeIf(BitSet::isEmpty);
            if (wait.chunks.isEmpty()) {
                if (syncedWrites >= wait.writes) wait.answer.complete(true);
            } else if (!vault.isStoring() && (wait.isLate || !twins.isAnyOnAnotherDisk())) {
                if (!wait.hasTriedVault || vault.isOfUse()) {
                    wait.hasTriedVault = true;
                    Map.Entry<LogName, BitSet> first =
                            wait.chunks.entrySet().iterator().next();
                    vault.store(logs, first.getKey(), first.getValue().nextSetBit(0));
                } else if (!mayMeetATwin && !twins.isAnyOnAnotherDisk()) {
                    wait.answer.complete(false);
                }
            }
        }
    }
}
