package meridian.replica.consensus;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.crypto.Hash;
import meridian.protocol.message.ConsensusMessage.OfferAct;
import meridian.protocol.message.ConsensusMessage.RelayedBatch;
import meridian.protocol.wire.Bytes;
import meridian.replica.pool.ActPool;
import meridian.replica.pool.BatchPool;
import meridian.replica.pool.Heads;
import meridian.replica.pool.Pooled;
import org.jspecify.annotations.Nullable;

/// What one view's leader owes: the batches and acts that it has not ordered. It times the leader and never a bank: a
/// leader is blamed only for a batch that was next in its chain and that this node has handed over in person.
final class Debts {

    private static final long ACT_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

    /// Shorter than a suspicion lasts, so that a leader cannot keep the voters' doubts from overlapping.
    private static final long INCOMPLETE_GRACE_NANOS = Duration.ofMillis(250).toNanos();

    private record Owed(Hash batch, long sinceNanos, boolean relayed, boolean assured) {}

    private final Shared shared;
    private final Seat seat;
    private final long enteredNanos;
    private final Arrears arrears;
    private final Map<Integer, Owed> owed = new HashMap<>();
    private final Set<Bytes> relayedActs = new HashSet<>();
    private long completeNanos;

    Debts(Shared shared) {
        this.shared = shared;
        this.seat = shared.seat();
        this.enteredNanos = seat.now();
        this.completeNanos = enteredNanos;
        this.arrears = new Arrears(enteredNanos);
    }

    /// @param tip the leader's newest block, which arrived at `proposedNanos`
    /// @param timeoutNanos already stretched, if the ledger is congested
    @Nullable
    Grievance grievance(Link tip, long proposedNanos, long timeoutNanos, boolean congested) {
        long now = seat.now();
        Path path = shared.tree().pathToProposed(tip);
        // A leader can keep its newest block incomplete for ever, so after a moment it is judged by the whole ones.
        if (path.complete() || shared.tree().isFarBehind()) completeNanos = now;
        if (path.complete() || now - completeNanos >= INCOMPLETE_GRACE_NANOS) {
            Heads heads = path.heads();
            arrears.advance(now, congested);
            boolean withheld = withholdsBatch(heads, shared.tree().inFlight(tip.hash), proposedNanos, timeoutNanos);
            if (withheld) return Grievance.WITHHOLDING;
        }
        return withholdsAct(now, timeoutNanos) ? Grievance.WITHHOLDING : null;
    }

    private boolean withholdsBatch(Heads heads, InFlight inFlight, long proposedNanos, long timeoutNanos) {
        long now = seat.now();
        long plainNanos = shared.patience().timeoutNanos();
        boolean withheld = false;
        for (int bank = 0; bank < heads.byBank().size(); bank++) {
            withheld |= rations(bank, heads.of(bank), now - timeoutNanos);
            Owed debt = debt(bank, heads.of(bank), inFlight, now);
            if (debt == null) continue;
            // Congestion is no excuse for leaving an assured batch out of a block that the leader did propose.
            boolean passedOver =
                    debt.assured() && proposedNanos - debt.sinceNanos() > plainNanos + Shortcuts.MAX_HOLD_NANOS;
            long waitedNanos = now - debt.sinceNanos();
            long graceNanos = (debt.assured() ? plainNanos : timeoutNanos) / 3;
            withheld |= debt.relayed() && (passedOver || waitedNanos > timeoutNanos);
            if (!debt.relayed() && waitedNanos > graceNanos) {
                relay(bank, heads.of(bank));
                owed.put(bank, new Owed(debt.batch(), now - graceNanos, true, debt.assured()));
            }
        }
        return withheld;
    }

    private boolean rations(int bank, ChainHead head, long overdueBeforeNanos) {
        Pooled next = shared.batches().next(bank, head);
        boolean overdue = next != null && next.arrivedNanos() - overdueBeforeNanos < 0;
        return arrears.isRationed(bank, overdue, head.sequence(), () -> relay(bank, head));
    }

    /// A debt starts afresh when it becomes assured, because the leader had a reason to wait until then.
    private @Nullable Owed debt(int bank, ChainHead head, InFlight inFlight, long now) {
        Pooled next = shared.batches().next(bank, head);
        if (next == null) return null;
        Hash hash = next.batch().hash();
        boolean assured = inFlight.isClearlyAssured(next.batch());
        Owed old = owed.get(bank);
        if (old != null && old.batch().equals(hash) && (old.assured() || !assured)) return old;
        long sinceNanos =
                Math.max(next.arrivedNanos(), now - shared.settings().tick().toNanos());
        var fresh = new Owed(hash, sinceNanos, false, assured);
        owed.put(bank, fresh);
        return fresh;
    }

    /// Hands the leader a bank's next batches, in case the bank left it out, and returns the sequence that they reach.
    private long relay(int bank, ChainHead from) {
        ChainHead head = from;
        for (int bytes = 0;
                bytes < BatchPool.RELAY_BYTES && head.sequence() - from.sequence() < BatchPool.RELAY_BATCHES; ) {
            Pooled next = shared.batches().next(bank, head);
            if (next == null) break;
            seat.send(shared.leaderSeat(), new RelayedBatch(next.batch()));
            bytes += next.batch().sizeBytes();
            head = Objects.requireNonNull(head.after(next.batch()));
        }
        return head.sequence();
    }

    private boolean withholdsAct(long now, long timeoutNanos) {
        List<ActPool.Waiting> waiting = shared.acts().waiting();
        if (waiting.isEmpty()) {
            relayedActs.clear();
            return false;
        }
        ActPool.Waiting oldest = waiting.getFirst();
        long waitedNanos = now - Math.max(oldest.sinceNanos(), enteredNanos);
        if (waitedNanos > timeoutNanos / 3 && relayedActs.add(oldest.act())) {
            seat.send(shared.leaderSeat(), new OfferAct(oldest.act()));
        }
        return waitedNanos > ACT_TIMEOUT_NANOS + timeoutNanos;
    }
}
