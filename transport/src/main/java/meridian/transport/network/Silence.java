package meridian.transport.network;

/// How long each end of a connection has said nothing. It is counted in ticks and not in time, so that a pause of our
/// own is not held against the peer.
final class Silence {
    static final long TICK_MILLIS = 500;

    enum Limit {
        USUAL(1, 6),
        /// For a gateway among many banks, whose thousands of idle lanes would otherwise carry more pings than
        /// payments.
        /// It still satisfies a peer that goes by [#USUAL].
        SPARING(3, 8),
        HANDSHAKE(1, 20),
        /// A watcher gives way to the other processes of its host, and may not run for seconds. No payment waits for
        /// it, and a new handshake for each of its links would keep it starved.
        WATCHER(1, 40);

        private final int pingTicks;
        private final int patienceTicks;

        Limit(int pingTicks, int patienceTicks) {
            this.pingTicks = pingTicks;
            this.patienceTicks = patienceTicks;
        }
    }

    private int unheardTicks;
    private int idleTicks;

    void tick(boolean isListening) {
        idleTicks++;
        if (isListening) unheardTicks++;
    }

    void heard() {
        unheardTicks = 0;
    }

    /// The tick in which it happens is not idle.
    void wrote() {
        idleTicks = -1;
    }

    /// At a tick.
    void pinged() {
        idleTicks = 0;
    }

    boolean owesPing(Limit limit) {
        return idleTicks >= limit.pingTicks;
    }

    boolean isPeerGone(Limit limit) {
        return unheardTicks > limit.patienceTicks;
    }

    long unheardMillis() {
        return (unheardTicks - 1) * TICK_MILLIS;
    }
}
