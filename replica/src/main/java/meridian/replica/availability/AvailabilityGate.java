package meridian.replica.availability;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import meridian.protocol.chain.Batch;
import meridian.protocol.crypto.Hash;
import meridian.replica.pool.BatchPool;
import meridian.replica.pool.Heads;
import meridian.replica.pool.Pooled;
import meridian.replica.timing.Span;
import meridian.replica.timing.Timing;

/// Which batches a leader may name by hash alone: those that a quorum holds, and a small allowance more for each bank,
/// which saves an honest bank a trip.
///
/// A bank whose batches f+1 members had to fetch is *late*, and loses the allowance for a while. What no quorum holds
/// of it, the leader must first send ahead, at a limited rate. So a bank that leaves members out slows only itself,
/// while an honest one that was merely late keeps its full rate.
public final class AvailabilityGate {
    /// The allowance, in each block. The rest of a stream may still be waiting for the voters' signature checks,
    /// and every other bank would wait with it.
    public static final int ALLOWED_BATCHES = 16;
    /// The most of a late bank's batches that are sent ahead of one block.
    public static final int SENT_AHEAD_BYTES = 64 << 10;

    /// This much of a batch travels as fast as the proposal that follows it.
    private static final int FREE_BYTES = 16 << 10;
    private static final long NANOS_PER_BYTE = 50;

    /// Stands for a while once f+1 members have borne it out at about the same time.
    private final class Charge {
        private final BitSet witnesses = new BitSet();
        private long sinceNanos;

        boolean stands(long nowNanos) {
            return witnesses.cardinality() > faults && nowNanos - sinceNanos < timing.nanos(Span.MEMORY);
        }

        void witnessedBy(int seat, long nowNanos) {
            if (stands(nowNanos)) return;
            if (witnesses.isEmpty() || nowNanos - sinceNanos > timing.nanos(Span.DOUBT)) {
                witnesses.clear();
                sinceNanos = nowNanos;
            }
            witnesses.set(seat);
        }
    }

    private final class Bank {
        final Charge late = new Charge();
        /// Members held other batches at the same positions, so what they hold says nothing.
        final Charge forked = new Charge();

        Set<Hash> sentAhead = Set.of();
        long arrivalNanos;
    }

    private final Timing timing;
    private final int faults;
    private final Holdings holdings;
    private final Map<Integer, Bank> banks = new TreeMap<>();

    public AvailabilityGate(Timing timing, int faults, Holdings holdings) {
        this.timing = timing;
        this.faults = faults;
        this.holdings = holdings;
    }

    /// A member has asked for these batches of a block.
    ///
    /// @param bankCount a member that lacks over a third of the banks' batches at once has trouble of its own
    public void fetched(List<Batch> batches, int bySeat, int bankCount, long nowNanos) {
        if (batches.stream().map(Batch::bank).distinct().count() > Math.max(1, bankCount / 3)) return;
        for (Batch batch : batches) {
            Bank bank = banks.computeIfAbsent(batch.bank(), _ -> new Bank());
            bank.late.witnessedBy(bySeat, nowNanos);
            if (holdings.claims(bySeat, batch)) bank.forked.witnessedBy(bySeat, nowNanos);
        }
    }

    /// The batches that the leader must now send to every member. The gate counts on that.
    ///
    /// @param congested late batches are then the usual case, so they are first given time to arrive by themselves
    public List<Batch> sendAhead(BatchPool pool, Heads heads, boolean congested, long nowNanos) {
        var sending = new ArrayList<Batch>();
        long graceNanos = congested ? timing.nanos(Span.BASE_TIMEOUT) : 0;
        banks.forEach((index, bank) -> {
            if (!isLate(bank, nowNanos)) return;
            List<Batch> unheld = pool.backlog(index, heads.of(index), ALLOWED_BATCHES, SENT_AHEAD_BYTES).stream()
                    .filter(pooled -> nowNanos - pooled.arrivedNanos() >= graceNanos)
                    .map(Pooled::batch)
                    .filter(batch -> !isHeld(batch, bank, nowNanos))
                    .toList();
            List<Batch> unsent = unheld.stream()
                    .filter(batch -> !bank.sentAhead.contains(batch.hash()))
                    .toList();
            if (unsent.isEmpty()) return;
            bank.sentAhead = unheld.stream().map(Batch::hash).collect(Collectors.toSet());
            bank.arrivalNanos =
                    nowNanos + (unsent.stream().mapToLong(Batch::sizeBytes).sum() - FREE_BYTES) * NANOS_PER_BYTE;
            sending.addAll(unsent);
        });
        return sending;
    }

    /// Whether a block that has `taken` of this bank's batches may name this one too.
    public boolean lets(Batch batch, int taken, long nowNanos) {
        Bank bank = banks.get(batch.bank());
        if (bank == null || !isLate(bank, nowNanos)) return taken < ALLOWED_BATCHES || holdings.quorumClaims(batch);
        return isHeld(batch, bank, nowNanos)
                || (bank.sentAhead.contains(batch.hash()) && nowNanos - bank.arrivalNanos >= 0);
    }

    private boolean isLate(Bank bank, long nowNanos) {
        return bank.late.stands(nowNanos) || bank.forked.stands(nowNanos);
    }

    private boolean isHeld(Batch batch, Bank bank, long nowNanos) {
        return !bank.forked.stands(nowNanos) && holdings.quorumClaims(batch);
    }
}
