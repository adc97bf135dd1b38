package meridian.protocol.flow;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/// The one rule that admits work: what is open is held to what was lately finished, with room for a stall. It serves a
/// process, a bank and a payee, each with its own [Bounds]. Any thread may call it. See `journal/headroom.md`.
///
/// While it is *calm*, a stall's worth of its best recent rate may be open. It is *behind* once late work has piled up
/// beyond that, or goes on piling up. It then holds only what it finishes within its horizon, until it has refused
/// nothing for a while. Work that finishes sooner raises that room, so the rule cannot keep itself in force.
///
/// Work has a *cost*, in transfers: about what so many would take of the process if they came in one array.
public final class Headroom {
    private static final long SECOND = 1_000_000_000;
    private static final long CALM_AFTER_NANOS = 2 * SECOND;
    private static final long PEAK_MEMORY_NANOS = 10 * SECOND;
    private static final double GROWTH = 1.25;

    /// What is left of a pile's wait after a second, if that pile is going by itself.
    private static final double SHRINKING = 0.8;

    /// The most that one finish adds to a time of late work, so that a stall is no part of it.
    private static final long LONGEST_GAP_NANOS = SECOND / 10;

    /// What had no room further on has far more than this to do.
    private static final long SHUT_NANOS = SECOND / 20;

    /// Work that was late on its way to others comes back through the same queue about so many times.
    private static final int LATER_STEPS = 6;

    /// The mean wait is of at least so many, and of all that end in this span, since each thread ends many in a row.
    private static final int WAITS_IN_THE_MEAN = 16;

    private static final long SPAN_OF_THE_MEAN_NANOS = SECOND / 10;

    /// A large file takes its time even when it stands behind nothing, and that shows no pile.
    private static final long OWN_NANOS_OF_A_COST = 10_000;

    /// What a part may hold whatever the others do. So few cost less than the batch that they share.
    private static final long ASSURED = 192;

    /// Fewer parts may be late for reasons of their own, so one that holds little does not pay for it.
    private static final int MANY_PARTS = 8;

    /// One piece of work, from when it is let in. Only the first way of ending it counts.
    public final class Permit {
        private long cost;
        private long sinceNanos;
        private boolean isWaiting;
        private long ownWaitNanos = -1;
        private long dueBackNanos;
        private boolean isAway;
        private boolean isAlone;
        private boolean hasEnded;

        private Permit() {}

        /// From the first call on it waits for this process, and no longer for its caller.
        public void waits(long wholeCost) {
            synchronized (lock) {
                if (hasEnded || isWithOthers()) return;
                hold(wholeCost - cost);
                cost = wholeCost;
                if (isWaiting) return;
                isWaiting = true;
                isAlone = open <= bounds.least() && unseenNanos == 0;
                sinceNanos = clock.getAsLong();
                waiting.add(this);
                if (whole != null) whole.waiting.add(this);
            }
        }

        /// From now on it waits for others, who may take long for reasons of their own. So it makes nothing late, and
        /// counts only while other work is, and only for as long as its later steps here could take.
        public void waitsForOthers() {
            synchronized (lock) {
                if (hasEnded || !isWaiting || isWithOthers()) return;
                long now = clock.getAsLong();
                stopWaiting();
                ownWaitNanos = now - sinceNanos;
                lateUntilNanos = ownWaitNanos > bounds.patienceNanos() ? now + LATER_STEPS * ownWaitNanos : now;
                if (whole != null) whole.lateUntilNanos = lateUntilNanos;
                leaveWithOthers(cost);
                dueBackNanos = now + Math.max(bounds.horizonNanos(), LATER_STEPS * (unseenNanos + ownWaitNanos));
                dueBack.add(this);
                if (whole != null) whole.dueBack.add(this);
            }
        }

        /// Whether the whole still has room for it, now that other parts have come too.
        public boolean stillFits(long wholeCost) {
            synchronized (lock) {
                return whole == null || fitsTheWhole(whole, cost, wholeCost);
            }
        }

        public void finish() {
            synchronized (lock) {
                if (!end() || !isWaiting) return;
                long now = clock.getAsLong();
                long waitedNanos = isWithOthers() ? ownWaitNanos : now - sinceNanos;
                learn(cost, waitedNanos, now);
                if (isAlone) unloadedWaitNanos = waitedNanos;
                if (whole != null) whole.learn(cost, waitedNanos, now);
            }
        }

        /// Ends it in a way that says nothing of the rate.
        public void drop() {
            synchronized (lock) {
                var _ = end();
            }
        }

        /// Ends it, because a later stage had no room.
        public void turnAway() {
            synchronized (lock) {
                drop();
                refusedNanos = clock.getAsLong();
                shutUntilNanos = refusedNanos + SHUT_NANOS;
            }
        }

        private boolean end() {
            if (hasEnded) return false;
            hasEnded = true;
            hold(-cost);
            if (isWithOthers()) leaveWithOthers(-cost);
            if (isAway) countAsAway(-cost);
            stopWaiting();
            return true;
        }

        /// It is with somebody who thinks long or is down, and takes nothing of this process meanwhile.
        private void stayAway() {
            stopWaiting();
            isAway = true;
            countAsAway(cost);
        }

        private boolean isWithOthers() {
            return ownWaitNanos >= 0;
        }

        private void stopWaiting() {
            (isWithOthers() ? dueBack : waiting).remove(this);
            if (whole != null) (isWithOthers() ? whole.dueBack : whole.waiting).remove(this);
        }
    }

    private final Bounds bounds;
    private final LongSupplier clock;
    private final @Nullable Headroom whole;
    private final Object lock;
    private final SequencedSet<Permit> waiting = new LinkedHashSet<>();
    private final SequencedSet<Permit> dueBack = new LinkedHashSet<>();
    private long open;
    /// Of what is open.
    private long withOthers;
    /// Of that.
    private long away;

    private long unseenNanos;
    /// When the latest work came, before it waited unseen, and the cost a second that came until then.
    private long arrivedNanos;

    private double arrivalRate;
    private int parts;
    private int largeParts;

    /// These two are as of the last finish, in cost a second.
    private double rate;

    private double peakRate;
    private long finishedNanos;
    private long meanWaitNanos;
    private boolean wasPrompt;
    /// Where even a little work waits longer than the horizon, the room would shrink for ever.
    private long unloadedWaitNanos;

    private long lateUntilNanos;
    private long lateForNanos;
    private long waitWhenLateNanos;
    private long refusedNanos;
    private long shutUntilNanos;

    /// @param clock gives nanoseconds, on any thread
    public Headroom(Bounds bounds, LongSupplier clock) {
        this(bounds, clock, null);
    }

    private Headroom(Bounds bounds, LongSupplier clock, @Nullable Headroom whole) {
        this.bounds = bounds;
        this.clock = clock;
        this.whole = whole;
        lock = whole == null ? new Object() : whole.lock;
        finishedNanos = lateUntilNanos = shutUntilNanos = arrivedNanos = clock.getAsLong();
        refusedNanos = finishedNanos - CALM_AFTER_NANOS;
    }

    /// One that must find room in this one too, where the part that holds most is refused first. It has no parts.
    public Headroom newPart(Bounds ofThePart) {
        return new Headroom(ofThePart, clock, this);
    }

    /// Decides about new work. A refusal keeps it behind, so ask only for work that is there.
    public boolean admits(long cost) {
        return admits(cost, 0);
    }

    /// The same for work that has already waited in a queue which nobody counts, such as the kernel's. That queue is
    /// taken to hold what is finished in so long.
    public boolean admits(long cost, long unseenWaitNanos) {
        synchronized (lock) {
            long now = clock.getAsLong();
            see(cost, unseenWaitNanos, now);
            if (whole != null) whole.see(cost, unseenWaitNanos, now);
            return hasRoom(now) && (whole == null || fitsTheWhole(whole, 0, cost));
        }
    }

    /// For work that has been admitted, or that may not be refused.
    public Permit take(long cost) {
        synchronized (lock) {
            var permit = new Permit();
            permit.cost = cost;
            hold(cost);
            return permit;
        }
    }

    /// The same for work that waits from now on.
    public Permit begin(long cost) {
        Permit permit = take(cost);
        permit.waits(cost);
        return permit;
    }

    public boolean isBehind() {
        synchronized (lock) {
            return isBehind(clock.getAsLong());
        }
    }

    /// About what it has finished within its horizon, and a quarter more if that was prompt.
    public long earned() {
        synchronized (lock) {
            return earned(clock.getAsLong());
        }
    }

    /// A process that was frozen refused nothing, but that was no calm: its load piled up meanwhile.
    public void wasFrozenFor(long nanos) {
        synchronized (lock) {
            refusedNanos += nanos;
        }
    }

    private void see(long cost, long unseenWaitNanos, long now) {
        unseenNanos = unseenWaitNanos;
        long sinceLast = Math.max(0, now - unseenWaitNanos - arrivedNanos);
        arrivedNanos += sinceLast;
        arrivalRate *= 1 - Math.min(1, (double) sinceLast / bounds.horizonNanos());
        // One large array says nothing of what waits behind it.
        arrivalRate += (double) Math.min(cost, Bounds.OFFER_COST) * SECOND / bounds.horizonNanos();
    }

    private boolean hasRoom(long now) {
        if (!isBehind(now) && !isSwamped(now)) return open < calmRoom(now);
        boolean hasRoom = load(isLate(now), now) <= roomWhenBehind(now) && isBehind(now) && now - shutUntilNanos >= 0;
        if (!hasRoom) refusedNanos = now;
        return hasRoom;
    }

    private boolean fitsTheWhole(Headroom all, long counted, long cost) {
        long now = clock.getAsLong();
        boolean isLate = all.isLate(now);
        return all.fits(load(isLate, now) - counted, all.load(isLate, now) - counted, cost, now);
    }

    /// Whether a part that holds so much may take more.
    private boolean fits(long held, long all, long cost, long now) {
        if (!isBehind(now) && isSwamped(now)) refusedNanos = now;
        boolean mustCatchUp = isBehind(now) && (held > ASSURED || largeParts >= MANY_PARTS);
        long room = mustCatchUp ? roomWhenBehind(now) : calmRoom(now);
        // This gives a lone part four fifths. Half would starve it where all work takes long.
        boolean fits =
                new SharedRoom(room + held * 3 / 4, Math.max(ASSURED, room / (parts + 1))).admits(cost, held, all);
        if (!fits && mustCatchUp) refusedNanos = now;
        return fits;
    }

    private boolean isBehind(long now) {
        return now - refusedNanos < CALM_AFTER_NANOS;
    }

    private boolean isSwamped(long now) {
        if (!isLate(now)) return false;
        // Where more comes than is finished, the queue that nobody counts is longer than the load has it.
        double unseenExcess = Math.max(0, arrivalRate - rate) * unseenNanos / SECOND;
        return load(true, now) + unseenExcess > Math.max(bounds.burst(), stallsWorth(now));
    }

    private boolean isLate(long now) {
        long waitNanos = unseenNanos + (waiting.isEmpty() ? 0 : now - waiting.getFirst().sinceNanos);
        return waitNanos > bounds.patienceNanos() || now - lateUntilNanos < 0;
    }

    private long load(boolean isLate, long now) {
        double unseen = unseenNanos == 0 ? 0 : faded(rate, bounds.horizonNanos(), now) * unseenNanos / SECOND;
        while (!dueBack.isEmpty() && now - dueBack.getFirst().dueBackNanos >= 0)
            dueBack.getFirst().stayAway();
        return open - (isLate ? away : withOthers) + (long) unseen;
    }

    private long calmRoom(long now) {
        return Math.max(bounds.ceiling(), stallsWorth(now));
    }

    private long stallsWorth(long now) {
        return (long) (faded(peakRate, PEAK_MEMORY_NANOS, now) * Bounds.STALL_NANOS / SECOND);
    }

    private long roomWhenBehind(long now) {
        return Math.max(bounds.least(), earned(now));
    }

    private long earned(long now) {
        double worth = faded(rate, bounds.horizonNanos(), now) * horizonNanos() / SECOND;
        return (long) (wasPrompt ? GROWTH * worth : worth);
    }

    private long horizonNanos() {
        long usual = bounds.horizonNanos();
        return Math.clamp((long) (GROWTH * unloadedWaitNanos), usual, Math.max(usual, Math.min(2 * usual, SECOND)));
    }

    private void learn(long cost, long waitedNanos, long now) {
        rate = faded(rate, bounds.horizonNanos(), now) + (double) cost * SECOND / bounds.horizonNanos();
        peakRate = Math.max(rate, faded(peakRate, PEAK_MEMORY_NANOS, now));
        wasPrompt = unseenNanos + waitedNanos < horizonNanos();
        long queuedNanos = unseenNanos + Math.max(0, waitedNanos - cost * OWN_NANOS_OF_A_COST);
        double waits = Math.max(WAITS_IN_THE_MEAN, rate * SPAN_OF_THE_MEAN_NANOS / SECOND / Math.max(1, cost));
        meanWaitNanos += (long) ((queuedNanos - meanWaitNanos) / waits);
        if (whole == null) watchThePile(Math.min(now - finishedNanos, LONGEST_GAP_NANOS), now);
        finishedNanos = now;
    }

    /// The best recent rate may be one that it no longer has. What a stall has left is late too, but that pile shrinks.
    /// A part leaves this to its whole, or a slow ledger would hold it to the part's few calls at a time.
    private void watchThePile(long gapNanos, long now) {
        boolean isLate = meanWaitNanos > bounds.pileNanos();
        lateForNanos += gapNanos;
        if (lateForNanos < SECOND / 2) waitWhenLateNanos = Math.max(waitWhenLateNanos, meanWaitNanos);
        if (isLate && lateForNanos < SECOND) return;
        boolean shrinks = meanWaitNanos < SHRINKING * waitWhenLateNanos;
        long excused = meanWaitNanos > Bounds.STALL_NANOS / 2 ? bounds.least() : bounds.burst();
        if (isLate && load(true, finishedNanos) > excused && !shrinks) refusedNanos = now;
        lateForNanos = 0;
        waitWhenLateNanos = meanWaitNanos;
    }

    private double faded(double perSecond, long memoryNanos, long now) {
        return perSecond * StrictMath.exp((double) (finishedNanos - now) / memoryNanos);
    }

    private void leaveWithOthers(long cost) {
        withOthers += cost;
        if (whole != null) whole.withOthers += cost;
    }

    private void countAsAway(long cost) {
        away += cost;
        if (whole != null) whole.away += cost;
    }

    private void hold(long cost) {
        if (whole != null) {
            whole.parts += Long.signum(open + cost) - Long.signum(open);
            whole.largeParts += (open + cost > ASSURED ? 1 : 0) - (open > ASSURED ? 1 : 0);
            whole.open += cost;
        }
        open += cost;
    }
}
