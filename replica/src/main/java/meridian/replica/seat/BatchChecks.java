package meridian.replica.seat;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.Limits;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.port.Loop;
import meridian.replica.pool.Arrivals;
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

    private static final int REMEMBERED_BATCHES = Limits.WINDOW_BATCHES;

    private static final class Stream {
        final AtomicLong arrivedNanos;

        /// By sequence. A hash covers its batch's signature, so a batch that is sent again needs no second check.
        final AtomicReferenceArray<Hash> signed = new AtomicReferenceArray<>(REMEMBERED_BATCHES);

        Stream(long arrivedNanos) {
            this.arrivedNanos = new AtomicLong(arrivedNanos);
        }
    }

    private final Platform platform;
    private final SigningDomain domain;
    private final Arrivals arrivals;
    private final Map<Integer, Stream> streams = new ConcurrentHashMap<>();

    /// @param arrivals takes each batch whose signature is valid, in any order
    BatchChecks(Platform platform, SigningDomain domain, Arrivals arrivals) {
        this.platform = platform;
        this.domain = domain;
        this.arrivals = arrivals;
    }

    /// The batch's bank is in the roster.
    void check(Pooled pooled) {
        Batch batch = pooled.batch();
        long nowNanos = pooled.arrivedNanos();
        Stream stream = streams.computeIfAbsent(batch.bank(), _ -> new Stream(nowNanos - STREAM_GAP_NANOS));
        if (nowNanos - stream.arrivedNanos.getAndSet(nowNanos) >= STREAM_GAP_NANOS) {
            if (isSigned(batch)) arrivals.add(pooled);
            return;
        }
        Loop loop =
                platform.loop("checks-" + Math.floorMod(batch.header().sequence() / RUN_BATCHES + batch.bank(), LOOPS));
        loop.post(() -> {
            if (!isSigned(batch)) return;
            arrivals.delayed(pooled.arrivedNanos(), loop.nanoTime());
            arrivals.add(pooled);
        });
    }

    /// Checks any batch on the caller's thread.
    boolean isSigned(Batch batch) {
        Stream stream = streams.get(batch.bank());
        if (stream == null) return batch.isSigned(domain);
        int place = Math.floorMod(batch.header().sequence(), REMEMBERED_BATCHES);
        if (!batch.hash().equals(stream.signed.get(place)) && !batch.isSigned(domain)) return false;
        stream.signed.set(place, batch.hash());
        return true;
    }
}
