package meridian.gateway.store;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import meridian.client.store.Chores;
import meridian.protocol.port.ObjectStoreException;
import org.jspecify.annotations.Nullable;

/// Runs the steps of one series of backups in turn, on a thread that nobody waits for, and says how they are doing.
final class BackupRound implements Executor {
    private static final System.Logger LOG = System.getLogger(BackupRound.class.getName());

    @FunctionalInterface
    interface Step {
        void run() throws IOException, ObjectStoreException, InterruptedException;
    }

    private final String what;
    private final Chores chores = new Chores();
    private final ReentrantLock working = new ReentrantLock();
    private volatile @Nullable String problem;
    private volatile long soundNanos = System.nanoTime();
    private volatile boolean isClosed;

    /// Guarded by this.
    private @Nullable Thread thread;

    /// @param what it backs up, for the log
    BackupRound(String what) {
        this.what = what;
    }

    @Override
    public void execute(Runnable task) {
        chores.execute(task);
    }

    /// Completes with whether it has succeeded.
    CompletableFuture<Boolean> soon(Step step) {
        return CompletableFuture.supplyAsync(() -> attempt(step), chores);
    }

    void after(Duration pause, Step step) {
        var _ = chores.after(pause.toMillis(), () -> attempt(step));
    }

    /// Runs a step that leaves the backups up to date, again and again.
    void repeat(Duration interval, Step step) {
        // The banks of a process start together, and should not all back up together.
        repeat(interval.toMillis() / 4 + ThreadLocalRandom.current().nextLong(interval.toMillis() + 1), interval, step);
    }

    /// Since the backups were last up to date.
    Duration age() {
        return Duration.ofNanos(System.nanoTime() - soundNanos);
    }

    /// Why the last step failed, or null.
    @Nullable
    String problem() {
        return problem;
    }

    /// Gives up the step under way, and waits a moment for it.
    void close() {
        synchronized (this) {
            isClosed = true;
            if (thread != null) thread.interrupt();
        }
        try {
            if (working.tryLock(1, TimeUnit.SECONDS)) working.unlock();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /// On its thread.
    boolean attempt(Step step) {
        working.lock();
        try {
            if (!begin(Thread.currentThread())) return false;
            step.run();
            problem = null;
            return true;
        } catch (InterruptedException _) {
            return false;
        } catch (IOException | ObjectStoreException | RuntimeException e) {
            String why = e instanceof ObjectStoreException ? String.valueOf(e.getMessage()) : e.toString();
            if (problem == null && !isClosed) LOG.log(Level.WARNING, "cannot back up or restore " + what + ": " + why);
            problem = why;
            return false;
        } finally {
            begin(null);
            var _ = Thread.interrupted();
            working.unlock();
        }
    }

    private synchronized boolean begin(@Nullable Thread current) {
        thread = current;
        return !isClosed;
    }

    private void repeat(long millis, Duration interval, Step step) {
        if (isClosed) return;
        var _ = chores.after(millis, () -> {
            long startNanos = System.nanoTime();
            if (attempt(step)) soundNanos = startNanos;
            repeat(interval.toMillis(), interval, step);
        });
    }
}
