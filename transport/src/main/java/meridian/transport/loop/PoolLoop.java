package meridian.transport.loop;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import meridian.protocol.port.Loop;

/// A loop that has one of a [Crew]'s threads only while it has work. A task that hangs holds up only those behind it.
/// One that throws is reported as any thread's uncaught exception is, and the loop goes on.
///
/// A timer that falls due joins the back of the mailbox, as in a [ThreadLoop].
public final class PoolLoop implements Loop {
    private final Queue<Runnable> mailbox = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isTurnPlanned = new AtomicBoolean();
    private final Runnable turn = this::turn;
    private final Crew pool;
    private volatile boolean isStopped;

    public PoolLoop(Crew pool) {
        this.pool = pool;
    }

    @Override
    public void post(Runnable task) {
        if (isStopped) return;
        mailbox.add(task);
        planTurn();
    }

    @Override
    public void after(long delayNanos, Runnable task) {
        if (delayNanos <= 0) post(task);
        else if (!isStopped) pool.after(delayNanos, () -> post(task));
    }

    @Override
    public long nanoTime() {
        return System.nanoTime();
    }

    @Override
    public long wallMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public long wallNanos() {
        return ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now());
    }

    @Override
    public long busyTickNanos() {
        return pool.tickNanos();
    }

    /// What has been posted still runs.
    public void stop() {
        isStopped = true;
    }

    private void planTurn() {
        if (!isTurnPlanned.get() && isTurnPlanned.compareAndSet(false, true)) pool.execute(turn);
    }

    private void turn() {
        try {
            for (Runnable task; (task = mailbox.poll()) != null; ) task.run();
        } finally {
            // A post either sees this and plans a turn, or came before it and is seen here.
            isTurnPlanned.set(false);
            if (!mailbox.isEmpty()) planTurn();
        }
    }
}
