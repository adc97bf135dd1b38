package meridian.replica.timing;

import java.util.Locale;

/// The durations that ordering goes by, with their defaults in milliseconds. They suit sites that are up to about 50 ms
/// apart by round trip. Measured round trips, syncs and lag are added where they matter.
public enum Span {
    /// The least time between two proposals.
    BLOCK_INTERVAL(4),
    /// The most to which load stretches that.
    MAX_BLOCK_INTERVAL(100),
    /// The tick on which busy gateways sign. While their batches come in bursts, a block follows each.
    BATCH_TICK(6),
    /// The time between empty blocks when nothing waits.
    IDLE_INTERVAL(200),
    /// How much longer than the network needs a backlog may make blocks take.
    TARGET_DELAY(25),
    /// How often deadlines are looked at, and the longest that a busy leader says nothing.
    TICK(10),
    HEARTBEAT_INTERVAL(50),
    /// How often a member repeats what may have been lost, while nothing moves.
    RESEND_INTERVAL(100),
    /// What scheduling and the network may add to any one step.
    JITTER(6),
    /// The least silence for which a busy leader is doubted.
    SILENCE(30),
    /// What a leader is allowed on top of the measured round trips and syncs.
    BASE_TIMEOUT(60),
    /// What congestion adds to the wait for a block. It doubles with each further leader under whom that lasts.
    LOAD_ALLOWANCE(100),
    /// The least that a batch waits in one turn before members urge the leader to hand over.
    PATIENCE(250),
    /// The most to which failed views or congestion stretch a timeout.
    MAX_TIMEOUT(2000),
    /// What is added to every timeout when a node has just begun to vote. A JVM runs the ordering code many times
    /// slower until it has compiled it, and after an outage the leader's is as cold as this node's.
    COLD_ALLOWANCE(500),
    /// Over how long that fades.
    WARM_UP(15_000),
    /// How long a doubt stands, congestion is remembered, and a leader's promptness is sampled.
    DOUBT(300),
    /// How long one member proposes before it hands over to the next.
    TURN(1500),
    /// How long a view lasts at most, if some member is left out of it.
    VIEW(55_000),
    /// How long a member whose turn was slow or failed gets no other.
    DEMOTION(60_000),
    /// How long failed views, a leader's pauses and a bank's lateness count, and a batch stays in the pool.
    MEMORY(10_000),
    /// How far behind in ledger time a member leaves blocks to its catch-up.
    FAR_BEHIND(2000),
    /// How long a starting member waits for the last answers about what it signed before.
    RESTART_WAIT(200);

    final long defaultMillis;

    Span(long defaultMillis) {
        this.defaultMillis = defaultMillis;
    }

    /// Its name in a node's settings, such as `base_timeout`.
    public String code() {
        return name().toLowerCase(Locale.ROOT);
    }
}
