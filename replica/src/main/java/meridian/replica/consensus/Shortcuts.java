package meridian.replica.consensus;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import meridian.protocol.chain.Batch;
import meridian.protocol.crypto.Hash;
import meridian.protocol.message.ConsensusMessage.RelayedBatch;
import meridian.replica.pool.FairSelector;
import meridian.replica.pool.Pooled;

/// Naming batches by hash is a shortcut that works only if banks send to every member. A bank whose batches f+1 members
/// had to fetch loses it for a while. Its batches then go into a block once a quorum says that it holds them, or once
/// the leader has relayed them. Relaying has a limited rate, so a bank that leaves members out slows only itself,
/// while an honest one that was merely late keeps its full rate.
final class Shortcuts implements FairSelector.Gate {
    private static final System.Logger LOG = System.getLogger(Shortcuts.class.getName());

    /// A busy leader relays only what a quorum has lacked for this long, since late batches are then the usual case.
    static final long MAX_HOLD_NANOS = Duration.ofMillis(120).toNanos();

    /// A block has at most this many of one bank's batches that a quorum does not hold yet. The rest of a stream may
    /// still be waiting for the voters' signature checks, and every other bank would wait with it.
    static final int UNCLAIMED_BATCHES = 16;

    /// As long as voters remember congestion, so that they do not take a hold for censorship.
    private static final long BUSY_MEMORY_NANOS = LeaderWatch.CONGESTION_MEMORY_NANOS;

    private static final int MAX_BANKS_BLAMED_AT_ONCE = 10;

    private static final long PENALTY_NANOS = Duration.ofSeconds(10).toNanos();
    private static final long EVIDENCE_NANOS = Duration.ofSeconds(1).toNanos();
    /// This much of a batch travels as fast as the proposal that follows it.
    private static final int FREE_BYTES = 16 << 10;

    private static final long NANOS_PER_BYTE = 50;

    /// Stands for a while once f+1 members have borne it out within a second.
    private final class Charge {
        private final BitSet witnesses = new BitSet();
        private long witnessesSinceNanos;
        private long untilNanos = seat.now();

        boolean stands() {
            return seat.now() - untilNanos < 0;
        }

        /// Returns whether this witness settled it.
        boolean witnessedBy(int member) {
            if (stands()) return false;
            if (witnesses.isEmpty() || seat.now() - witnessesSinceNanos > EVIDENCE_NANOS) {
                witnesses.clear();
                witnessesSinceNanos = seat.now();
            }
            witnesses.set(member);
            if (witnesses.cardinality() <= seat.committee().faults()) return false;
            untilNanos = seat.now() + PENALTY_NANOS;
            return true;
        }
    }

    private final class Standing {
        final Charge missed = new Charge();

        /// Members held other batches at the same positions, so what they hold says nothing.
        final Charge forked = new Charge();

        Hash relayed = Hash.ZERO;
        long readyNanos;
    }

    private final Seat seat;
    private final Holdings holdings;
    private final Map<Integer, Standing> banks = new HashMap<>();
    private long busyUntilNanos;

    Shortcuts(Seat seat, Holdings holdings) {
        this.seat = seat;
        this.holdings = holdings;
        this.busyUntilNanos = seat.now();
    }

    void busy(boolean now) {
        if (now) busyUntilNanos = seat.now() + BUSY_MEMORY_NANOS;
    }

    /// A member that lacks many banks' batches at once has trouble of its own.
    void fetched(List<Batch> batches, int bySeat) {
        if (batches.stream().map(Batch::bank).distinct().count() > MAX_BANKS_BLAMED_AT_ONCE) return;
        batches.forEach(batch -> fetched(batch, bySeat));
    }

    private void fetched(Batch batch, int bySeat) {
        Standing bank = banks.computeIfAbsent(batch.bank(), _ -> new Standing());
        if (bank.missed.witnessedBy(bySeat))
            LOG.log(Level.INFO, () -> "members had to fetch the batches of bank " + batch.bank());
        if (holdings.claims(bySeat, batch) && bank.forked.witnessedBy(bySeat))
            LOG.log(Level.INFO, () -> "members hold different batches of bank " + batch.bank());
    }

    @Override
    public boolean lets(Pooled pooled, FairSelector.Taken taken) {
        Batch batch = pooled.batch();
        Standing bank = banks.get(batch.bank());
        boolean forked = bank != null && bank.forked.stands();
        if (!forked && holdings.quorumClaims(batch)) return true;
        if (taken.batches() >= UNCLAIMED_BATCHES) return false;
        if (bank == null || !(forked || bank.missed.stands())) return true;
        long now = seat.now();
        boolean held = now - busyUntilNanos < 0 && now - pooled.arrivedNanos() < MAX_HOLD_NANOS;
        if (held || taken.bytes() > 4 * FREE_BYTES) return false;
        if (!bank.relayed.equals(batch.hash())) {
            seat.broadcast(new RelayedBatch(batch));
            bank.relayed = batch.hash();
            bank.readyNanos = now + (batch.sizeBytes() - FREE_BYTES) * NANOS_PER_BYTE;
        }
        return now - bank.readyNanos >= 0;
    }
}
