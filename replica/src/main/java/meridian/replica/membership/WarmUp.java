package meridian.replica.membership;

import java.time.Duration;
import java.util.ArrayDeque;
import meridian.protocol.roster.Parameter;
import meridian.protocol.roster.Parameters;

/// The time that a member has before it can be called slow. A JVM is slow until it has compiled its code. A standby has
/// compiled much of that before it is seated, so it gets half as long.
final class WarmUp {
    /// A member that keeps restarting earns so many within [#PERIOD_WARM_UPS] times their length.
    private static final int MOST_IN_A_ROW = 3;

    private static final int PERIOD_WARM_UPS = 4;

    /// A member still seems slow for this long after it has ceased to be.
    private static final long MEASURING_NANOS = Duration.ofSeconds(3).toNanos();

    private final ArrayDeque<Long> restartedNanos = new ArrayDeque<>();
    private long nowNanos;
    private long begunNanos;
    private boolean hasRestarted;

    /// Counts a stretch of time in which both the ledger and the member ran.
    void pass(long elapsedNanos) {
        nowNanos += elapsedNanos;
    }

    /// The member has stopped or started by itself.
    void restarted(Parameters parameters) {
        restartedNanos.removeIf(nanos -> nowNanos - nanos >= PERIOD_WARM_UPS * lengthNanos(parameters));
        if (restartedNanos.size() < MOST_IN_A_ROW) begin();
        else restartedNanos.removeFirst();
        restartedNanos.add(nowNanos);
    }

    void begin() {
        begunNanos = nowNanos;
        hasRestarted = true;
    }

    boolean isOver(Parameters parameters) {
        return nowNanos - begunNanos
                >= (hasRestarted ? lengthNanos(parameters) + MEASURING_NANOS : lengthNanos(parameters) / 2);
    }

    private static long lengthNanos(Parameters parameters) {
        return Conduct.nanos(parameters, Parameter.SLOWNESS_MILLIS);
    }
}
