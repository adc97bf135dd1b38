package meridian.replica.pool;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.Limits;
import meridian.protocol.flow.Mailbox;
import meridian.protocol.flow.SharedRoom;
import meridian.protocol.port.Loop;
import meridian.replica.timing.Timing;
import org.jspecify.annotations.Nullable;

/// Checked batches on their way from the network's threads to the pool. Waking the ordering loop costs more than
/// pooling a batch, so they wait here until that loop next needs them, unless it has said that it is waiting for one.
public final class Arrivals {
    /// For all banks' batches that wait here, and again for those that wait for their checks.
    public static final SharedRoom ROOM = new SharedRoom(64 << 20, 16 << 10);

    private static final int MAX_BYTES_PER_BANK = 2 * Limits.WINDOW_BYTES;
    private static final Duration MAX_WAIT = Duration.ofSeconds(5);

    /// A batch's wait for its check, which counts for less as time passes.
    private record Delay(long nanos, long endedNanos) {
        long leftAt(long nowNanos) {
            return Math.max(0, nanos - Math.max(0, nowNanos - endedNanos) / 2);
        }
    }

    private final Loop loop;
    private final Cadence cadence;
    private final Mailbox<Integer> mailbox;
    private final AtomicBoolean awaited = new AtomicBoolean();
    private final Consumer<Pooled> admit;
    private final Runnable wake;
    private final AtomicReference<@Nullable Delay> delay = new AtomicReference<>();

    /// @param admit takes each batch, on the ordering loop
    /// @param wake is called on any thread, and must lead to [#collect]
    public Arrivals(Loop loop, Timing timing, Consumer<Pooled> admit, Runnable wake) {
        this.loop = loop;
        this.cadence = new Cadence(timing, loop.nanoTime());
        this.mailbox = new Mailbox<Integer>(loop, MAX_BYTES_PER_BANK, MAX_WAIT).within(ROOM);
        this.admit = admit;
        this.wake = wake;
    }

    /// Safe on any thread.
    public void add(Pooled pooled) {
        Batch batch = pooled.batch();
        long checkedNanos = loop.nanoTime();
        Runnable collected = () -> {
            cadence.arrived(checkedNanos);
            admit.accept(pooled);
        };
        if (mailbox.add(batch.bank(), pooled.heapBytes(), collected)) wakeIfAwaited();
    }

    /// Of the batches that have been collected.
    public Cadence cadence() {
        return cadence;
    }

    /// Runs the task on the ordering loop, after this bank's batches so far. Safe on any thread.
    public void afterBatchesOf(int bank, Runnable task) {
        mailbox.add(bank, 0, task);
    }

    /// A batch had to queue for its check. Safe on any thread.
    public void delayed(long arrivedNanos, long nowNanos) {
        if (nowNanos - arrivedNanos > lagNanos(nowNanos)) delay.set(new Delay(nowNanos - arrivedNanos, nowNanos));
    }

    /// How far the checks have lately been behind the network. A batch that seems to be missing may be in that queue.
    public long lagNanos(long nowNanos) {
        Delay longest = delay.get();
        return longest == null ? 0 : longest.leftAt(nowNanos);
    }

    public void collect() {
        mailbox.runWaiting();
    }

    /// Asks to be woken, once, as soon as there is a batch to collect.
    public void awaitNext() {
        awaited.set(true);
        if (!mailbox.isEmpty()) wakeIfAwaited();
    }

    private void wakeIfAwaited() {
        if (awaited.get() && awaited.compareAndSet(true, false)) wake.run();
    }
}
