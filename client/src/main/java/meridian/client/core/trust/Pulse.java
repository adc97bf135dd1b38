package meridian.client.core.trust;

import java.util.concurrent.TimeUnit;
import meridian.protocol.port.Loop;
import org.jspecify.annotations.Nullable;

/// When a quorum last showed that it works, by this gateway's clock.
///
/// Members push a certificate as they make it. One that was fetched may be seconds old, so it is dated by how much
/// ledger time has passed since the one before. In an overload a block is certified long after its time, so the date is
/// never before that of the last news.
///
/// What comes first after a long silence may have waited in a socket, or may answer a new subscription. So it is dated
/// by ledger time too, until certificates have gone on coming for a moment.
final class Pulse {
    private static final long SILENCE_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long MOMENT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final Loop loop;
    private boolean isKnown;
    private long datedNanos;
    private long newsNanos;
    private long ledgerMillis;
    private @Nullable Long silenceEndedNanos;

    Pulse(Loop loop) {
        this.loop = loop;
    }

    long ageNanos() {
        return isKnown ? loop.nanoTime() - datedNanos : Long.MAX_VALUE;
    }

    /// Takes the ledger time of a certificate that is higher than all before it.
    void beat(long timeMillis, boolean wasFetched) {
        long now = loop.nanoTime();
        if (isKnown && now - newsNanos >= SILENCE_NANOS) silenceEndedNanos = now;
        if (silenceEndedNanos != null && now - silenceEndedNanos < MOMENT_NANOS)
            datedNanos = now - Math.max(0, ageByLedgerNanos(timeMillis, now));
        else datedNanos = now - (wasFetched ? Math.max(0, likelyAgeNanos(timeMillis, now)) : 0);
        newsNanos = now;
        ledgerMillis = timeMillis;
        isKnown = true;
    }

    private long likelyAgeNanos(long timeMillis, long now) {
        if (!isKnown) return TimeUnit.MILLISECONDS.toNanos(loop.wallMillis() - timeMillis);
        return Math.min(now - newsNanos, ageByLedgerNanos(timeMillis, now));
    }

    private long ageByLedgerNanos(long timeMillis, long now) {
        return now - datedNanos - TimeUnit.MILLISECONDS.toNanos(timeMillis - ledgerMillis);
    }
}
