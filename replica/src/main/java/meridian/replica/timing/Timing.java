package meridian.replica.timing;

import static meridian.protocol.wire.MalformedException.require;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// A value for every [Span]. None affects safety. Members need not agree on them, but one that allows less than the
/// others take doubts every leader.
///
/// @param changed those that differ from their defaults, in milliseconds
public record Timing(Map<Span, Long> changed) {
    public static final Timing DEFAULT = new Timing(Map.of());

    /// A sync that takes longer is an outage, unless the one before it did too.
    public static final long HUNG_SYNC_NANOS = Duration.ofSeconds(2).toNanos();

    private static final long MAX_MILLIS = 3_600_000;

    /// Gateways, `status` and the watch on members take a longer pause in blocks or heartbeats for an outage.
    private static final long LONGEST_PAUSE_MILLIS = 1000;

    /// Refuses, with a [MalformedException], values with which honest leaders would be doubted or bad ones kept.
    public Timing {
        changed = Map.copyOf(changed);
        for (Span span : Span.values()) {
            long least = span == Span.COLD_ALLOWANCE ? 0 : 1;
            long millis = millis(changed, span);
            require(
                    millis >= least && millis <= MAX_MILLIS,
                    span.code() + " must be from " + least + " to " + MAX_MILLIS + " ms");
        }
        for (Span pause : List.of(Span.IDLE_INTERVAL, Span.HEARTBEAT_INTERVAL, Span.RESEND_INTERVAL)) {
            require(
                    millis(changed, pause) <= LONGEST_PAUSE_MILLIS,
                    pause.code() + " must be at most " + LONGEST_PAUSE_MILLIS
                            + " ms, so that a healthy ledger does not pass for one that has stopped");
        }
        atMost(changed, 1, Span.BLOCK_INTERVAL, Span.MAX_BLOCK_INTERVAL, "load only stretches the interval");
        atMost(
                changed,
                1,
                Span.MAX_BLOCK_INTERVAL,
                Span.IDLE_INTERVAL,
                "a busy leader proposes as often as an idle one");
        atMost(changed, 2, Span.TICK, Span.SILENCE, "one late beat is no silence");
        atMost(
                changed,
                2,
                Span.SILENCE,
                Span.IDLE_INTERVAL,
                "a leader beats for an idle interval after its last batch");
        atMost(changed, 2, Span.HEARTBEAT_INTERVAL, Span.DOUBT, "heartbeats renew a doubt before it lapses");
        atMost(changed, 1, Span.BASE_TIMEOUT, Span.MAX_TIMEOUT, "timeouts only grow");
        atMost(changed, 1, Span.DOUBT, Span.TURN, "the members' word on whom to skip is renewed within a turn");
        atMost(changed, 1, Span.TURN, Span.DEMOTION, "a demoted member misses a turn");
        atMost(changed, 2, Span.MAX_TIMEOUT, Span.MEMORY, "failed views are remembered until the next");
        atMost(changed, 1, Span.MAX_TIMEOUT, Span.VIEW, "a view lasts long enough to finalize a block");
    }

    public Timing with(Span span, Duration value) {
        var all = new HashMap<>(changed);
        all.put(span, value.toMillis());
        return new Timing(all);
    }

    public long nanos(Span span) {
        return millis(span) * 1_000_000;
    }

    public long millis(Span span) {
        return millis(changed, span);
    }

    private static long millis(Map<Span, Long> changed, Span span) {
        Long millis = changed.get(span);
        return millis == null ? span.defaultMillis : millis;
    }

    private static void atMost(Map<Span, Long> changed, int times, Span smaller, Span larger, String purpose) {
        require(
                times * millis(changed, smaller) <= millis(changed, larger),
                "%s must be at least %s%s, so that %s"
                        .formatted(larger.code(), times == 1 ? "" : times + " times ", smaller.code(), purpose));
    }
}
