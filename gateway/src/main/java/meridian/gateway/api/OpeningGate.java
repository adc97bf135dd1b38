package meridian.gateway.api;

import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import meridian.client.GatewayState;
import meridian.client.GatewayStatus;
import meridian.protocol.flow.Bounds;
import meridian.protocol.flow.Headroom;
import meridian.server.http.Gate;
import meridian.server.http.HttpError;
import org.jspecify.annotations.Nullable;

/// Keeps large writes unparsed while their bank opens, in a process that has just started. Cold code is many times
/// slower, so the backlog of an outage would hold up the members' loading, the other banks' openings and every small
/// call. That backlog then starts as fast as it [earns][Headroom#earned] room. See `journal/ten-seconds.md`.
final class OpeningGate {
    /// About 150 transfers.
    static final int LARGE_BYTES = 16 << 10;

    /// After this, callers get an answer for each transfer even if the ledger stays down.
    static final Duration LENGTH = Duration.ofSeconds(15);

    /// A caller must hear of an outage within 2 s, and one that heard at once would send again at once.
    static final Duration WITHOUT_QUORUM = Duration.ofMillis(1500);

    private static final long NAP_NANOS = 25_000_000;

    private final long endNanos;
    private final Headroom started;
    private boolean hasBacklog;

    OpeningGate(LongSupplier clock) {
        endNanos = clock.getAsLong() + LENGTH.toNanos();
        started = new Headroom(Bounds.BACKLOG_OF_AN_OUTAGE, clock);
    }

    /// @param timeout the caller's, of which at most half is spent here
    Gate gateFor(Supplier<GatewayStatus> bank, Duration timeout) {
        return new Write(bank, timeout.toNanos() / 2);
    }

    private final class Write implements Gate {
        private final Supplier<GatewayStatus> bank;
        private final long patienceNanos;
        private boolean hasAsked;
        private long sinceNanos;
        private volatile Headroom.@Nullable Permit permit;

        Write(Supplier<GatewayStatus> bank, long patienceNanos) {
            this.bank = bank;
            this.patienceNanos = patienceNanos;
        }

        @Override
        public long nanosToWait(int bodyBytes, long now) {
            if (bodyBytes < LARGE_BYTES || now - endNanos >= 0 || permit != null) return 0;
            GatewayStatus status = bank.get();
            synchronized (OpeningGate.this) {
                if (!hasAsked) sinceNanos = now;
                hasAsked = true;
                return mayStart(status, now - sinceNanos) ? 0 : NAP_NANOS;
            }
        }

        private boolean mayStart(GatewayStatus status, long waitedNanos) {
            if (waitedNanos + NAP_NANOS >= patienceNanos) return true;
            if (status.state() != GatewayState.OPENING) return !hasBacklog || takeRoom();
            hasBacklog = true;
            if (status.quorum() || waitedNanos < WITHOUT_QUORUM.toNanos()) return false;
            throw new HttpError(
                    503, "starting", "the gateway is starting and has no quorum yet; this request did nothing");
        }

        private boolean takeRoom() {
            if (!started.admits(Bounds.ARRAY_COST)) return false;
            permit = started.begin(Bounds.ARRAY_COST);
            return true;
        }

        @Override
        public void leave() {
            Headroom.Permit held = permit;
            if (held != null) held.finish();
        }
    }
}
