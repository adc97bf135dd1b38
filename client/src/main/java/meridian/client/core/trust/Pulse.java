package meridian.client.core.trust;

import java.util.concurrent.TimeUnit;
import meridian.protocol.port.Loop;

/// When a quorum last showed that it works, by this gateway's clock.
///
/// Members push a certificate as they make it. One that was fetched may be seconds old, so it is dated by how much
/// ledger time has passed since the one before. In an overload a block is certified long after its time, so the date is
/// never before that of the last news.
final class Pulse {
    private final Loop loop;
    private boolean isKnown;
    private long datedNanos;
    private long newsNanos;
    private long ledgerMillis;

    Pulse(Loop loop) {
        this.loop = loop;
    }

    long ageNanos() {
        return isKnown ? loop.nanoTime() - datedNanos : Long.MAX_VALUE;
    }

    /// Takes the ledger time of a certificate that is higher than all before it.
    void beat(long timeMillis, boolean wasFetched) {
        long now = loop.nanoTime();
        datedNanos = now - (wasFetched ? Math.max(0, likelyAgeNanos(timeMillis, now)) : 0);
        newsNanos = now;
        ledgerMillis = timeMillis;
        isKnown = true;
    }

    private long likelyAgeNanos(long timeMillis, long now) {
        if (!isKnown) return TimeUnit.MILLISECONDS.toNanos(loop.wallMillis() - timeMillis);
        return Math.min(now - newsNanos, now - datedNanos - TimeUnit.MILLISECONDS.toNanos(timeMillis - ledgerMillis));
    }
}
