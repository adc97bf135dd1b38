package meridian.replica.seat;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import meridian.protocol.chain.Batch;
import meridian.protocol.crypto.SigningDomain;
import meridian.replica.pool.Pooled;
import meridian.replica.port.Platform;

/// Checks the signatures of banks' batches. A lone batch is checked on the thread that read it, since a hand-off costs
/// as much as a check. A stream of them is spread over several loops: one bank can send more than a core can check, and
/// must not hold up the banks that share its thread. Safe on any thread.
final class BatchChecks {
    private static final int LOOPS = 5;
    private static final long STREAM_GAP_NANOS = Duration.ofMillis(1).toNanos();

    /// So many batches in a row go to one loop, and share its waking.
    private static final int RUN_BATCHES = 16;

    private final Platform platform;
    private final SigningDomain domain;
    private final Consumer<Pooled> signed;
    private final Map<Integer, AtomicLong> lastArrivedNanos = new ConcurrentHashMap<>();

    /// @param signed takes each batch whose signature is valid, in any order
    BatchChecks(Platform platform, SigningDomain domain, Consumer<Pooled> signed) {
        this.platform = platform;
        this.domain = domain;
        this.signed = signed;
    }

    void check(Pooled pooled) {
        Batch batch = pooled.batch();
        long beforeNanos = lastArrivedNanos
                .computeIfAbsent(batch.bank(), _ -> new AtomicLong(pooled.arrivedNanos() - STREAM_GAP_NANOS))
                .getAndSet(pooled.arrivedNanos());
        if (pooled.arrivedNanos() - beforeNanos >= STREAM_GAP_NANOS) {
            checkNow(pooled);
        } else {
            int loop = Math.floorMod(batch.header().sequence() / RUN_BATCHES + batch.bank(), LOOPS);
            platform.loop("checks-" + loop).post(() -> checkNow(pooled));
        }
    }

    private void checkNow(Pooled pooled) {
        if (pooled.batch().isSigned(domain)) signed.accept(pooled);
    }
}
