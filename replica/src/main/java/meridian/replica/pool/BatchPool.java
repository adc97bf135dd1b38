package meridian.replica.pool;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.crypto.Hash;
import org.jspecify.annotations.Nullable;

/// The batches that banks have sent and that are neither executed nor certified yet, bounded for each bank and for
/// all together. Confined to the ordering loop, except where a method says otherwise.
public final class BatchPool {
    /// The most that a member hands the leader of one bank's backlog at a time.
    public static final int RELAY_BYTES = 256 << 10;

    public static final int RELAY_BATCHES = 256;

    /// About ten seconds of 200,000 transfers a second from a thousand banks.
    public static final long MAX_HEAP_BYTES = 256 << 20;

    /// Making room looks at every bank, so it frees this much more than it must.
    private static final long SLACK_BYTES = MAX_HEAP_BYTES / 128;

    public enum Source {
        BANK,
        /// By another member.
        RELAYED,
        /// Relayed, and the very batch that this leader's chain is waiting for.
        AWAITED
    }

    /// Says whether a bank may have so many bytes waiting.
    public interface Door {
        boolean lets(int bank, long waitingBytes, boolean isRelayed);
    }

    private final Door door;

    /// By bank. It is replaced whole as it grows.
    private volatile List<BankQueue> queues = List.of();

    private final PoolIndex byHash = new PoolIndex();

    /// Every bank that has a batch here, and some that lately had.
    private final BitSet waiting = new BitSet();

    /// Each bank's [BankQueue#reach], but for those in `moved`.
    private final List<Long> reaches = new ArrayList<>();

    private final BitSet moved = new BitSet();
    private Heads ordered = new Heads(List.of());

    public BatchPool() {
        this((_, _, _) -> true);
    }

    public BatchPool(Door door) {
        this.door = door;
    }

    /// Whether checking another of this bank's batches would be wasted. Safe on any thread.
    public boolean isFull(int bank) {
        List<BankQueue> known = queues;
        return bank < known.size() && known.get(bank).isFull();
    }

    /// Admits a batch whose key is in force and whose signature is valid.
    public boolean add(Pooled pooled, Source source) {
        int bank = pooled.batch().bank();
        BankQueue queue = queue(bank);
        if (!door.lets(bank, queue.heapBytes() + pooled.heapBytes(), source != Source.BANK)) return false;
        waiting.set(bank);
        moved.set(bank);
        boolean added = queue.add(pooled, source);
        if (heapBytes() <= MAX_HEAP_BYTES) return added;
        makeRoom(pooled.arrivedNanos());
        return get(pooled.batch().hash()) != null;
    }

    /// The banks that have held most for longest pay, and none that is within half an equal part. A block keeps its
    /// own batches, and takes those that it lacks whether or not they find room here.
    private void makeRoom(long nowNanos) {
        record Holder(int bank, BankQueue queue, double burden) {}
        var holders = new PriorityQueue<Holder>(
                Comparator.comparingDouble(Holder::burden).reversed().thenComparingInt(Holder::bank));
        waitingBanks(queues.size()).stream()
                .forEach(bank ->
                        holders.add(new Holder(bank, queue(bank), queue(bank).burdenAt(nowNanos))));
        long assuredBytes = MAX_HEAP_BYTES / 2 / holders.size();
        while (heapBytes() > MAX_HEAP_BYTES - SLACK_BYTES) {
            moved.set(holders.element().bank);
            BankQueue queue = holders.remove().queue;
            if (queue.heapBytes() > assuredBytes) queue.shrinkTo(assuredBytes);
        }
    }

    /// What all banks' batches take.
    public long heapBytes() {
        return byHash.heapBytes();
    }

    public @Nullable Pooled get(Hash hash) {
        return byHash.get(hash);
    }

    /// Which of the first so many banks have a batch here.
    public BitSet waitingBanks(int banks) {
        for (int bank = waiting.nextSetBit(0); bank >= 0; bank = waiting.nextSetBit(bank + 1)) {
            if (queue(bank).heapBytes() == 0) waiting.clear(bank);
        }
        return waiting.get(0, banks);
    }

    /// A batch of this bank that applies at this head.
    public @Nullable Pooled next(int bank, ChainHead head) {
        return queue(bank).next(head);
    }

    /// The batches that apply one after another from this head, until either limit is reached.
    public List<Pooled> backlog(int bank, ChainHead from, int maxBatches, int maxBytes) {
        var backlog = new ArrayList<Pooled>();
        ChainHead head = from;
        for (int bytes = 0; backlog.size() < maxBatches && bytes < maxBytes; ) {
            Pooled next = next(bank, head);
            if (next == null) break;
            backlog.add(next);
            bytes += next.batch().sizeBytes();
            head = Objects.requireNonNull(head.after(next.batch()));
        }
        return backlog;
    }

    /// For each bank, the sequence up to which its chain goes on here without a gap.
    public List<Long> reach(int banks) {
        while (reaches.size() < Math.max(banks, moved.length())) reaches.add(0L);
        for (int bank = moved.nextSetBit(0); bank >= 0; bank = moved.nextSetBit(bank + 1))
            reaches.set(bank, queue(bank).reach());
        moved.clear();
        return new ArrayList<>(reaches.subList(0, banks));
    }

    /// The sequence up to which one bank's chain goes on here from this head.
    public long reachFrom(int bank, ChainHead head) {
        return queue(bank).reachFrom(head);
    }

    /// Drops the batches whose positions are taken.
    public void ordered(Heads heads) {
        for (int bank = 0; bank < heads.byBank().size(); bank++) {
            if (heads.agreeOn(bank, ordered)) continue;
            queue(bank).ordered(heads.of(bank));
            moved.set(bank);
        }
        ordered = heads;
    }

    public void dropArrivedBefore(long nanos) {
        Predicate<Pooled> isOld = pooled -> pooled.arrivedNanos() - nanos < 0;
        for (int bank = waiting.nextSetBit(0); bank >= 0; bank = waiting.nextSetBit(bank + 1))
            queue(bank).removeOldestWhile(isOld);
    }

    public void retain(Predicate<Batch> wanted) {
        for (BankQueue queue : queues) queue.removeIf(pooled -> !wanted.test(pooled.batch()));
    }

    private BankQueue queue(int bank) {
        if (bank >= queues.size()) {
            var more = new ArrayList<>(queues);
            while (more.size() <= 2 * bank) more.add(new BankQueue(byHash));
            queues = more;
        }
        return queues.get(bank);
    }
}
