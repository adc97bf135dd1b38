package meridian.testkit.chaos.history;

import java.util.List;

/// A fault that somebody else injected, as one line of `faults.jsonl`. Times are milliseconds since 1970 by the
/// recorder's clock. Injecting and healing take time, so each has a first and a last moment.
public record OutsideFault(
        String what,
        Effect effect,
        List<String> processes,
        long beginningMs,
        long begunMs,
        long healingMs,
        long healedMs) {
    public enum Effect {
        /// Killed, paused or without power.
        STOPPED,
        /// Running, but out of reach of every process that is not listed. Callers still reach the gateways.
        CUT_OFF,
        /// Perhaps useless and perhaps not, as behind a one-way partition, or while a gateway rebuilds its index.
        UNRELIABLE,
        /// A slow disk, packet loss or a wrong clock, which excuses nothing.
        DEGRADED
    }

    public OutsideFault {
        if (beginningMs > begunMs || begunMs > healingMs || healingMs > healedMs) {
            throw new IllegalArgumentException("the times of '" + what + "' are out of order");
        }
    }
}
