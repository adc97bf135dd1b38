package meridian.replica.consensus;

import java.time.Duration;

/// Timing of the ordering protocol. None of it affects safety, and members need not agree on it.
///
/// @param blockInterval the least time between two proposals
/// @param idleInterval the time between empty blocks when nothing waits
/// @param tick how often deadlines are looked at
/// @param baseTimeout what a leader is allowed on top of the measured round trips and syncs
/// @param coldAllowance what a leader is allowed on top of that when this node has just begun to vote. It fades over
///     thirty times as long
public record OrderingSettings(
        Duration blockInterval,
        Duration idleInterval,
        Duration heartbeatInterval,
        Duration tick,
        Duration baseTimeout,
        Duration maxTimeout,
        Duration coldAllowance,
        int journalSegmentBytes) {

    public static final OrderingSettings DEFAULT = new OrderingSettings(
            Duration.ofMillis(4),
            Duration.ofMillis(200),
            Duration.ofMillis(50),
            Duration.ofMillis(10),
            Duration.ofMillis(60),
            Duration.ofSeconds(2),
            Duration.ZERO,
            32 << 20);

    /// For a JVM, which runs the ordering code many times slower until it has compiled it. After an outage the leader's
    /// is as cold as this node's.
    public OrderingSettings forColdStart() {
        return new OrderingSettings(
                blockInterval,
                idleInterval,
                heartbeatInterval,
                tick,
                baseTimeout,
                maxTimeout,
                Duration.ofMillis(500),
                journalSegmentBytes);
    }
}
