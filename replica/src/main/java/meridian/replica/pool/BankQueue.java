package meridian.replica.pool;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.chain.Limits;
import meridian.protocol.crypto.Hash;
import org.jspecify.annotations.Nullable;

/// One bank's waiting batches. They may race for a position or belong to a dead chain, so each is found by its
/// predecessor, and whatever lingers is dropped: the gateway resends what still matters.
final class BankQueue {
    private static final int MAX_BATCHES = 2 * Limits.WINDOW_BATCHES;
    private static final int MAX_BYTES = 2 * Limits.WINDOW_BYTES;

    /// Where a batch applies. An opening has sequence 0, and its predecessor is the last opening.
    private record Position(Hash predecessor, long sequence) implements Comparable<Position> {
        /// See [Hash#compareTo].
        @Override
        public int compareTo(Position that) {
            return sequence != that.sequence
                    ? Long.compare(sequence, that.sequence)
                    : predecessor.compareTo(that.predecessor);
        }

        static Position of(Batch batch) {
            return new Position(batch.header().predecessor(), batch.header().sequence());
        }
    }

    private final Map<Hash, Pooled> inArrivalOrder = new LinkedHashMap<>();
    private final Map<Position, Pooled> byPosition = new HashMap<>();
    private final PoolIndex allBanks;
    private ChainHead ordered = ChainHead.EMPTY;
    private ChainHead reached = ChainHead.EMPTY;
    private int openings;
    /// No batch here has a higher one. Most looks are for the batch after the last, and end at this.
    private long highestSequence;
    private int bytes;
    private long heapBytes;
    private @Nullable Hash awaited;
    private volatile boolean full;

    /// @param allBanks the pool's index by hash, which this queue keeps in step
    BankQueue(PoolIndex allBanks) {
        this.allBanks = allBanks;
    }

    /// For an awaited batch the newest make room, and the relayed ones behind it have a reserve. So a bank
    /// cannot stuff a leader's queue and have it blamed for ignoring the batches that count.
    boolean add(Pooled pooled, BatchPool.Source source) {
        Batch batch = pooled.batch();
        boolean urgent = source == BatchPool.Source.AWAITED;
        Pooled known = inArrivalOrder.get(batch.hash());
        if (urgent) awaited = batch.hash();
        if (known != null && urgent) byPosition.put(Position.of(batch), known);
        if (known != null || isSpent(batch) || !hasRoomFor(source)) return false;
        if (full && urgent) makeRoom();
        if (batch.header().isOpening()) openings++;
        highestSequence = Math.max(batch.header().sequence(), inArrivalOrder.isEmpty() ? 0 : highestSequence);
        inArrivalOrder.put(batch.hash(), pooled);
        allBanks.add(pooled);
        heapBytes += pooled.heapBytes();
        if (urgent) byPosition.put(Position.of(batch), pooled);
        else byPosition.putIfAbsent(Position.of(batch), pooled);
        extendReach();
        account(batch.sizeBytes());
        return true;
    }

    private boolean hasRoomFor(BatchPool.Source source) {
        return switch (source) {
            case BANK -> !full;
            case RELAYED ->
                bytes < MAX_BYTES + BatchPool.RELAY_BYTES
                        && inArrivalOrder.size() < MAX_BATCHES + BatchPool.RELAY_BATCHES;
            case AWAITED -> true;
        };
    }

    private void makeRoom() {
        var newestFirst = new ArrayList<>(inArrivalOrder.values()).reversed().iterator();
        while (full) remove(newestFirst.next());
    }

    long heapBytes() {
        return heapBytes;
    }

    /// Its bytes times the age of the oldest. That is little for a large bank whose batches are being ordered, and
    /// nothing for one with a batch that this leader would be blamed for losing.
    double burdenAt(long nowNanos) {
        if (inArrivalOrder.isEmpty() || inArrivalOrder.containsKey(awaited)) return 0;
        return (double) heapBytes
                * Math.max(
                        1, nowNanos - inArrivalOrder.values().iterator().next().arrivedNanos());
    }

    /// Drops what cannot be ordered as things stand, and then the end of what can. So what is left has no new gap.
    void shrinkTo(long maxHeapBytes) {
        var neededFirst = new LinkedHashSet<Pooled>();
        ChainHead head = ordered;
        for (Pooled next; (next = next(head)) != null && neededFirst.add(next); )
            head = Objects.requireNonNull(head.after(next.batch()));
        neededFirst.addAll(inArrivalOrder.values());
        while (heapBytes > maxHeapBytes) remove(neededFirst.removeLast());
        reached = ordered;
        extendReach();
    }

    /// Safe on any thread.
    boolean isFull() {
        return full;
    }

    /// A batch that applies at this head. An opening goes first, since it voids the others.
    @Nullable
    Pooled next(ChainHead head) {
        Pooled opening = openings > 0 ? byPosition.get(new Position(head.opening(), 0)) : null;
        return opening != null ? opening : after(head);
    }

    private @Nullable Pooled after(ChainHead head) {
        return head.sequence() < highestSequence && head.isOpen()
                ? byPosition.get(new Position(head.batch(), head.sequence() + 1))
                : null;
    }

    /// The sequence up to which the chain goes on here without a gap.
    long reach() {
        return reached.sequence();
    }

    /// The same, from a head that the bank names, unless the ordered chain has got that far.
    long reachFrom(ChainHead from) {
        ChainHead head = ordered.sequence() >= from.sequence() ? ordered : from;
        for (Pooled next; (next = after(head)) != null; ) head = Objects.requireNonNull(head.after(next.batch()));
        return head.sequence();
    }

    private void extendReach() {
        for (Pooled next; (next = after(reached)) != null; )
            reached = Objects.requireNonNull(reached.after(next.batch()));
    }

    void ordered(ChainHead head) {
        if (head.equals(ordered)) return;
        boolean reopened = !head.opening().equals(ordered.opening());
        ordered = head;
        if (reopened || !head.isOpen() || head.sequence() >= reached.sequence()) reached = head;
        if (reopened) removeIf(pooled -> isSpent(pooled.batch()));
        else removeOldestWhile(pooled -> isSpent(pooled.batch()));
        extendReach();
    }

    void removeOldestWhile(Predicate<Pooled> unwanted) {
        while (!inArrivalOrder.isEmpty()) {
            Pooled oldest = inArrivalOrder.values().iterator().next();
            if (!unwanted.test(oldest)) return;
            remove(oldest);
        }
    }

    void removeIf(Predicate<Pooled> unwanted) {
        inArrivalOrder.values().stream().filter(unwanted).toList().forEach(this::remove);
        // A rival takes a place that has come free, since its resends would only be called known.
        inArrivalOrder.values().forEach(left -> byPosition.putIfAbsent(Position.of(left.batch()), left));
    }

    private boolean isSpent(Batch batch) {
        return batch.header().isOpening()
                ? batch.hash().equals(ordered.opening())
                : batch.header().sequence() <= ordered.sequence();
    }

    private void remove(Pooled pooled) {
        Batch batch = pooled.batch();
        inArrivalOrder.remove(batch.hash());
        if (batch.header().isOpening()) openings--;
        allBanks.remove(pooled);
        heapBytes -= pooled.heapBytes();
        byPosition.remove(Position.of(batch), pooled);
        account(-batch.sizeBytes());
    }

    private void account(int change) {
        bytes += change;
        full = bytes >= MAX_BYTES || inArrivalOrder.size() >= MAX_BATCHES;
    }
}
