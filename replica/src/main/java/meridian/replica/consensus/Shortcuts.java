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
/// had to fetch loses it for a while: the leader relays that bank's batches itself, at a limited rate, so the bank
/// slows only itself.
///
/// Under load an honest bank's batches are late too, and relaying them would starve a large one. So a busy leader first
/// holds them back, for longer each time, which cures lateness and nothing else.
final class Shortcuts implements FairSelector.Gate {
    private static final System.Logger LOG = System.getLogger(Shortcuts.class.getName());

    static final long MAX_HOLD_NANOS = Duration.ofMillis(120).toNanos();
    private static final long MIN_HOLD_NANOS = MAX_HOLD_NANOS / 8;
    private static final long HOLD_HALF_LIFE_NANOS = Duration.ofSeconds(2).toNanos();

    /// Requests for blocks that were proposed before a hold was lengthened say nothing about the new one.
    private static final long SETTLING_NANOS = Duration.ofMillis(200).toNanos();

    /// As long as voters remember congestion, so that they do not take a hold for censorship.
    private static final long BUSY_MEMORY_NANOS = LeaderWatch.CONGESTION_MEMORY_NANOS;

    private static final int MAX_BANKS_BLAMED_AT_ONCE = 10;

    private static final long PENALTY_NANOS = Duration.ofSeconds(10).toNanos();
    private static final long EVIDENCE_NANOS = Duration.ofSeconds(1).toNanos();
    /// This much of a batch travels as fast as the proposal that follows it.
    private static final int FREE_BYTES = 16 << 10;

    private static final long NANOS_PER_BYTE = 50;

    private static final class Standing {
        final BitSet fetchers = new BitSet();
        long fetchersSinceNanos;
        boolean lost;
        long lostNanos;
        Hash relayed = Hash.ZERO;
        long readyNanos;
        long holdNanos;
        long heldSinceNanos;

        boolean isLost(long nowNanos) {
            return lost && nowNanos - lostNanos <= PENALTY_NANOS;
        }

        long holdNanos(long nowNanos) {
            long halvings = Math.max(0, nowNanos - heldSinceNanos) / HOLD_HALF_LIFE_NANOS;
            return holdNanos >> Math.min(halvings, Long.SIZE - 1);
        }
    }

    private final Seat seat;
    private final Map<Integer, Standing> banks = new HashMap<>();
    private long busyUntilNanos;

    Shortcuts(Seat seat) {
        this.seat = seat;
        this.busyUntilNanos = seat.now();
    }

    void busy(boolean now) {
        if (now) busyUntilNanos = seat.now() + BUSY_MEMORY_NANOS;
    }

    private boolean isBusy() {
        return seat.now() - busyUntilNanos < 0;
    }

    /// A member that lacks many banks' batches at once has trouble of its own.
    void fetched(List<Batch> batches, int bySeat) {
        if (batches.stream().map(Batch::bank).distinct().count() > MAX_BANKS_BLAMED_AT_ONCE) return;
        batches.forEach(batch -> fetched(batch, bySeat));
    }

    private void fetched(Batch batch, int bySeat) {
        long now = seat.now();
        Standing bank = banks.computeIfAbsent(batch.bank(), _ -> new Standing());
        if (bank.isLost(now) || (bank.holdNanos > 0 && now - bank.heldSinceNanos < SETTLING_NANOS)) return;
        if (bank.fetchers.isEmpty() || now - bank.fetchersSinceNanos > EVIDENCE_NANOS) {
            bank.fetchers.clear();
            bank.fetchersSinceNanos = now;
        }
        bank.fetchers.set(bySeat);
        if (bank.fetchers.cardinality() <= seat.committee().faults()) return;
        bank.fetchers.clear();
        if (isBusy() && bank.holdNanos(now) < MAX_HOLD_NANOS) {
            bank.holdNanos = Math.clamp(2 * bank.holdNanos(now), MIN_HOLD_NANOS, MAX_HOLD_NANOS);
            bank.heldSinceNanos = now;
        } else {
            bank.lost = true;
            bank.lostNanos = now;
            bank.heldSinceNanos = now + PENALTY_NANOS - SETTLING_NANOS;
            LOG.log(Level.INFO, () -> "relays the batches of bank " + batch.bank() + ", which members had to fetch");
        }
    }

    @Override
    public boolean lets(Pooled pooled, int bankBytesInBlock) {
        Batch batch = pooled.batch();
        Standing bank = banks.get(batch.bank());
        long now = seat.now();
        if (bank == null) return true;
        if (!bank.isLost(now)) return !isBusy() || now - pooled.arrivedNanos() >= bank.holdNanos(now);
        if (bankBytesInBlock > 4 * FREE_BYTES) return false;
        if (!bank.relayed.equals(batch.hash())) {
            seat.broadcast(new RelayedBatch(batch));
            bank.relayed = batch.hash();
            bank.readyNanos = now + (batch.sizeBytes() - FREE_BYTES) * NANOS_PER_BYTE;
        }
        return now - bank.readyNanos >= 0;
    }
}
