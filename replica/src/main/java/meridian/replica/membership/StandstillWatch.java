package meridian.replica.membership;

import java.time.Duration;
import java.util.OptionalLong;
import meridian.protocol.act.Moment;

/// Times how long blocks go on with no change in ledger time, for [Standstills].
final class StandstillWatch {
    /// Longer than lying leaders usually hold ledger time back. They would gain no more than they held back.
    private static final long PATIENCE_NANOS = Duration.ofSeconds(5).toNanos();

    private static final int LEAST_MILLIS = 2000;

    private Moment last = new Moment(0, 0);
    private boolean isStill;
    private long countsFromNanos;
    private long baseMillis;

    /// The total that this node can vouch for, if there is a new block and that is well above the ledger's. A refill
    /// never sets it back, so one that credits too little loses nothing.
    OptionalLong look(Moment executed, long creditedMillis, long nowNanos) {
        if (executed.height() == last.height()) return OptionalLong.empty();
        boolean wasStill = isStill;
        isStill = executed.timeMillis() == last.timeMillis();
        last = executed;
        if (!isStill || !wasStill) {
            countsFromNanos = nowNanos + PATIENCE_NANOS;
            baseMillis = creditedMillis;
            return OptionalLong.empty();
        }
        long countedMillis = Math.max(0, nowNanos - countsFromNanos) / 1_000_000;
        baseMillis = Math.max(baseMillis, creditedMillis - countedMillis);
        long totalMillis = baseMillis + countedMillis;
        return totalMillis - creditedMillis >= LEAST_MILLIS ? OptionalLong.of(totalMillis) : OptionalLong.empty();
    }
}
