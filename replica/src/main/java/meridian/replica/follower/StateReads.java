package meridian.replica.follower;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import meridian.protocol.proof.Anchor;
import meridian.replica.ledger.Ledger;
import org.jspecify.annotations.Nullable;

/// Serves reads from the one state that a node has. A member's state runs a few blocks ahead of the certificates, so
/// a read takes its proof at once and then waits for that height's certificate. If certificates have stopped, it
/// looks back to the last. On the execution loop; callers bound the number of reads.
final class StateReads {
    private static final Duration SWEEP_PAUSE = Duration.ofMillis(25);
    private static final long CERTIFICATE_WAIT_NANOS = Duration.ofMillis(500).toNanos();

    private static final long STOPPED_NANOS = Duration.ofMillis(250).toNanos();

    private record Waiting(StateRead read, long deadlineNanos) {}

    private record Taken(StateRead read, long height, long deadlineNanos) {}

    private final Follower follower;
    private final List<Waiting> waiting = new ArrayList<>();
    private final Deque<Taken> taken = new ArrayDeque<>();
    /// Null while there is no state whose root is known to be right.
    private @Nullable Ledger ledger;

    private @Nullable Anchor anchor;
    /// Since when the next certificate has been due.
    private long awaitedNanos;

    private boolean isRootWanted;
    private boolean sweepScheduled;

    StateReads(Follower follower) {
        this.follower = follower;
    }

    /// @param timeout how long the read may wait for its height
    void add(StateRead read, Duration timeout) {
        if (!tryTake(read, false)) waiting.add(new Waiting(read, follower.loop().nanoTime() + timeout.toNanos()));
        scheduleSweep();
    }

    /// The state has advanced and is hashed.
    void settled(Ledger state) {
        ledger = state;
        if (anchor != null && state.height() == anchor.commit().height() + 1)
            awaitedNanos = follower.loop().nanoTime();
        if (state.isRooted()) isRootWanted = false;
        waiting.removeIf(entry -> tryTake(entry.read(), false));
    }

    /// Whether a read has found its height without a root over the accounts, since the last one.
    boolean isRootWanted() {
        return isRootWanted;
    }

    /// The state has advanced without being hashed.
    void unsettled() {
        ledger = null;
    }

    /// Everything up to the anchor's height is certified, and on its way to the block log.
    void certified(Anchor newest) {
        anchor = newest;
        awaitedNanos = follower.loop().nanoTime();
        long height = newest.commit().height();
        while (!taken.isEmpty() && taken.getFirst().height() <= height) {
            Taken next = taken.removeFirst();
            if (next.height() == height) next.read().certified(newest);
            else
                follower.withBlocks(store ->
                        store.anchor(next.height()).ifPresentOrElse(next.read()::certified, next.read()::fail));
        }
    }

    /// The state is gone, and nothing that was taken from it may be served.
    void reset() {
        ledger = null;
        anchor = null;
        taken.forEach(entry -> entry.read().fail());
        taken.clear();
    }

    private boolean tryTake(StateRead read, boolean lastChance) {
        Ledger state = ledger;
        if (state == null) return false;
        if (read.isExact() && state.height() != read.minHeight())
            return state.keeps(read.minHeight())
                    && state.lookBack(read.minHeight(), () -> tryTake(state, read, lastChance));
        long certified = anchor == null ? -1 : anchor.commit().height();
        boolean haveStopped = follower.loop().nanoTime() - awaitedNanos >= STOPPED_NANOS;
        boolean looksBack = haveStopped && !read.isExact() && certified >= read.minHeight() && state.keeps(certified);
        return looksBack
                ? state.lookBack(certified, () -> tryTake(state, read, lastChance))
                : tryTake(state, read, lastChance);
    }

    private boolean tryTake(Ledger state, StateRead read, boolean lastChance) {
        if (state.height() < read.minHeight()) return false;
        if (read.needsBalances() && !state.isRooted()) {
            isRootWanted = true;
            return false;
        }
        if (!lastChance && !read.isWorthTaking(state)) return false;
        read.take(state);
        if (anchor != null && (read.isExact() || anchor.commit().height() == state.height())) read.certified(anchor);
        else taken.addLast(new Taken(read, state.height(), follower.loop().nanoTime() + CERTIFICATE_WAIT_NANOS));
        return true;
    }

    private void scheduleSweep() {
        if (sweepScheduled || (waiting.isEmpty() && taken.isEmpty())) return;
        sweepScheduled = true;
        follower.loop().after(SWEEP_PAUSE, this::sweep);
    }

    private void sweep() {
        sweepScheduled = false;
        long now = follower.loop().nanoTime();
        waiting.removeIf(entry -> {
            boolean isDue = now - entry.deadlineNanos() >= 0;
            if (isDue && !tryTake(entry.read(), true)) entry.read().fail();
            return isDue;
        });
        while (!taken.isEmpty() && now - taken.getFirst().deadlineNanos() >= 0) {
            taken.removeFirst().read().fail();
        }
        scheduleSweep();
    }
}
