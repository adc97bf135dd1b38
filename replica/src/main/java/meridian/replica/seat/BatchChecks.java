package meridian.replica.seat;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.Limits;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.flow.Mailbox;
import meridian.protocol.flow.TokenBucket;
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

    /// A whole window for each of 64 banks. More banks share the places, and few of them fill a window at once.
    private static final int REMEMBERED_BATCHES = 64 * Limits.WINDOW_BATCHES + 61;

    private static final int WASTED_CHECKS_PER_SECOND = 2000;

    /// A batch is hashed as it is read, before anything is known of it. This is about an eighth of a core.
    private static final int WASTED_OPERATIONS_PER_SECOND = 500_000;

    private static final int CHECKS_PER_LOOK = 8;
    private static final Duration CREDIT =
            Duration.ofSeconds(2L * Limits.WINDOW_BATCHES).dividedBy(WASTED_CHECKS_PER_SECOND);
    private static final Duration MAX_WAIT = Duration.ofSeconds(5);

    private static final class Stream {
        final AtomicLong arrivedNanos;

        /// The checks that the bank may have waiting or wasted. Each batch takes one, and gives it back once it is
        /// pooled or proves to need none. So an honest bank is never held up, while rivals and spent batches
        /// get a small share of one core.
        final TokenBucket credit;

        /// The same for the operations that it may have hashed.
        final TokenBucket hashing;

        volatile long mutedUntilNanos;

        /// Picks the loop. The sequence would let a bank aim all its batches at one.
        final AtomicInteger queued = new AtomicInteger();

        Stream(long arrivedNanos) {
            this.arrivedNanos = new AtomicLong(arrivedNanos);
            this.credit = new TokenBucket(WASTED_CHECKS_PER_SECOND, CREDIT, arrivedNanos);
            this.hashing = new TokenBucket(WASTED_OPERATIONS_PER_SECOND, CREDIT, arrivedNanos);
            this.mutedUntilNanos = arrivedNanos;
        }

        boolean isMuted(long nowNanos) {
            return nowNanos - mutedUntilNanos < 0;
        }
    }

    private final Platform platform;
    private final SigningDomain domain;
    private final Arrivals arrivals;

    /// All the loops take from this one.
    private final Mailbox<Integer> unchecked;

    private final Map<Integer, Stream> streams = new ConcurrentHashMap<>();

    /// By bank and sequence. A hash covers its batch's signature, so a batch that is sent again needs no second check.
    private final AtomicReferenceArray<Hash> checked = new AtomicReferenceArray<>(REMEMBERED_BATCHES);

    /// @param arrivals takes each batch whose signature is valid, in any order
    BatchChecks(Platform platform, SigningDomain domain, Arrivals arrivals) {
        this.platform = platform;
        this.domain = domain;
        this.arrivals = arrivals;
        this.unchecked = new Mailbox<Integer>(platform.loop("checks-0"), 2L * Limits.WINDOW_BYTES, MAX_WAIT)
                .within(Arrivals.ROOM);
    }

    /// Whether the next batch from this bank's gateways is worth reading.
    boolean readsBatchesOf(int sender, long nowNanos) {
        Stream stream = streams.get(sender);
        return stream == null || stream.hashing.hasTokens(nowNanos);
    }

    /// Charges a bank for a batch that its gateway has sent, whoever it names.
    void read(int sender, Batch batch, long nowNanos) {
        streamOf(sender, nowNanos).hashing.take(batch.count(), nowNanos);
    }

    /// The batch's bank is in the roster.
    void check(Pooled pooled) {
        Batch batch = pooled.batch();
        long nowNanos = pooled.arrivedNanos();
        Stream stream = streamOf(batch.bank(), nowNanos);
        if (stream.isMuted(nowNanos) || !stream.credit.tryTake(1, nowNanos)) return;
        if (nowNanos - stream.arrivedNanos.getAndSet(nowNanos) >= STREAM_GAP_NANOS) {
            if (passes(batch, stream, nowNanos)) arrivals.add(pooled);
            return;
        }
        int run = stream.queued.getAndIncrement() / RUN_BATCHES;
        Loop loop = platform.loop("checks-" + Math.floorMod(run + batch.bank(), LOOPS));
        Runnable check = () -> {
            if (!passes(batch, stream, loop.nanoTime())) return;
            arrivals.delayed(pooled.arrivedNanos(), loop.nanoTime());
            arrivals.add(pooled);
        };
        Runnable refund = () -> stream.credit.giveBack(1);
        if (unchecked.add(batch.bank(), pooled.heapBytes(), check, refund)) loop.post(unchecked::runNext);
        else refund.run();
    }

    /// Runs a task on the ordering loop once the batches that this bank has sent so far are pooled. The task may look
    /// at each of them, which is charged as a few wasted checks.
    void afterBatchesOf(int bank, Runnable task) {
        long nowNanos = platform.loop("checks-0").nanoTime();
        if (streamOf(bank, nowNanos).credit.tryTake(CHECKS_PER_LOOK, nowNanos))
            unchecked.post(bank, 0, () -> arrivals.afterBatchesOf(bank, task));
    }

    private Stream streamOf(int bank, long nowNanos) {
        return streams.computeIfAbsent(bank, _ -> new Stream(nowNanos - STREAM_GAP_NANOS));
    }

    /// The pool has taken a batch that came through [#check], so its check was not wasted.
    void pooled(Batch batch) {
        Stream stream = streams.get(batch.bank());
        if (stream == null) return;
        stream.credit.giveBack(1);
        stream.hashing.giveBack(batch.count());
    }

    /// Checks any batch on the caller's thread.
    boolean isSigned(Batch batch) {
        if (remembers(batch)) return true;
        boolean signed = batch.isSigned(domain);
        if (signed) remember(batch);
        return signed;
    }

    private boolean remembers(Batch batch) {
        return batch.hash().equals(checked.get(placeOf(batch)));
    }

    private void remember(Batch batch) {
        checked.set(placeOf(batch), batch.hash());
    }

    private static int placeOf(Batch batch) {
        int inWindow = Math.floorMod(batch.header().sequence(), Limits.WINDOW_BATCHES);
        return (batch.bank() * Limits.WINDOW_BATCHES + inWindow) % REMEMBERED_BATCHES;
    }

    private boolean passes(Batch batch, Stream stream, long nowNanos) {
        if (stream.isMuted(nowNanos)) return false;
        if (remembers(batch)) {
            stream.credit.giveBack(1);
        } else if (batch.isSigned(domain)) {
            remember(batch);
        } else {
            stream.mutedUntilNanos = nowNanos + Intake.MUTE.toNanos();
            return false;
        }
        return true;
    }
}
