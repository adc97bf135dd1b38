package meridian.replica.consensus;

import meridian.protocol.chain.Limits;
import meridian.protocol.chain.WindowClock;

/// Holds the [WindowClock] to this member's stopwatch, so that no leader can age the window in a hurry. It outlives
/// epochs. `model/stopwatches.py` is its model.
///
/// Its readings count from the first block that it followed. The member backs them only up to a limit, which rises an
/// eighth faster than its stopwatch, and never to more than a second beyond the last block that it knows.
public final class WindowPace {
    public static final long SLACK_MILLIS = 1000;

    /// A leader leaves this much unused, since voters have learned of the last blocks later than it has.
    private static final long RESERVE_MILLIS = 250;

    private static final long NANOS_PER_MILLI = 1_000_000;
    private static final int MARGIN_DIVISOR = 8;

    private boolean isInForce;
    private long rootHeight;
    private long rootTimeMillis;
    private long rootReading;
    private long knownReading;
    private long limitNanos;
    private long updatedNanos;

    /// Takes each executed block in turn. After a gap it begins afresh, as a member does that has just started.
    public void follow(long height, long timeMillis, boolean hasWindow, long nowNanos) {
        if (isInForce && hasWindow && height == rootHeight) return;
        if (isInForce && height == rootHeight + 1) {
            rootReading += WindowClock.step(rootTimeMillis, timeMillis);
            learn(rootReading, nowNanos);
        } else {
            rootReading = 0;
            knownReading = 0;
            limitNanos = SLACK_MILLIS * NANOS_PER_MILLI;
            updatedNanos = nowNanos;
        }
        isInForce = hasWindow;
        rootHeight = height;
        rootTimeMillis = timeMillis;
    }

    /// The time for this member's next block on the path: the parent's, until every voter can afford the present.
    public long timeAfter(Path path, long presentMillis, long nowNanos) {
        long reading = rootReading;
        long parentMillis = path.root().timeMillis();
        for (Link link : path.links()) {
            reading += WindowClock.step(parentMillis, link.header.timeMillis());
            parentMillis = link.header.timeMillis();
        }
        learn(reading, nowNanos);
        boolean affords = allows(reading + WindowClock.step(parentMillis, presentMillis) + RESERVE_MILLIS, nowNanos);
        return affords ? Math.max(parentMillis, presentMillis) : parentMillis;
    }

    /// What this member tells the others that its clock shows. A view inherits blocks that only liars have backed,
    /// if a quorum's clocks allow their time. So this allows no time that could take the window's clock beyond the
    /// limit.
    long clockToShow(long wallMillis, long nowNanos) {
        if (!isInForce) return wallMillis;
        raiseLimit(nowNanos);
        long latestMillis = rootTimeMillis + limitNanos / NANOS_PER_MILLI - rootReading;
        return Math.min(wallMillis, latestMillis - Limits.CLOCK_LEAD_MILLIS);
    }

    /// That of the last executed block.
    long rootReading() {
        return rootReading;
    }

    /// The chain has got this far, whether or not this member would have let it. That leaves no debt.
    void learn(long reading, long nowNanos) {
        raiseLimit(nowNanos);
        knownReading = Math.max(knownReading, reading);
        limitNanos = Math.max(limitNanos, reading * NANOS_PER_MILLI);
    }

    boolean allows(long reading, long nowNanos) {
        raiseLimit(nowNanos);
        return !isInForce || reading * NANOS_PER_MILLI <= limitNanos;
    }

    /// What it gained on a branch that was then abandoned is not saved up either.
    void backed(long parentReading, long reading) {
        limitNanos = Math.min(limitNanos, (parentReading + SLACK_MILLIS) * NANOS_PER_MILLI);
        knownReading = reading;
    }

    private void raiseLimit(long nowNanos) {
        long elapsedNanos = nowNanos - updatedNanos;
        updatedNanos = nowNanos;
        limitNanos = Math.min(
                limitNanos + elapsedNanos + elapsedNanos / MARGIN_DIVISOR,
                (knownReading + SLACK_MILLIS) * NANOS_PER_MILLI);
    }
}
