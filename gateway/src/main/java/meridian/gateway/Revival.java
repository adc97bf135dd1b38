package meridian.gateway;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import meridian.transport.loop.SpareThreads;
import meridian.transport.process.StartupException;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/// Opens a bank's gateway again when it has stopped by itself, so that its neighbours need not stop with it.
final class Revival implements AutoCloseable {
    private static final System.Logger LOG = System.getLogger(Revival.class.getName());
    private static final Duration FIRST_PAUSE = Duration.ofSeconds(1);
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(32);

    private record Attempt(long nanos, Duration pause) {}

    private final int banks;
    private final Set<String> stopped = ConcurrentHashMap.newKeySet();
    private final Map<String, Attempt> lastAttempts = new ConcurrentHashMap<>();
    private final CompletableFuture<Throwable> allStopped = new CompletableFuture<>();
    private final CountDownLatch closed = new CountDownLatch(1);
    private final ExecutorService threads = SpareThreads.named("revival");

    Revival(int banks) {
        this.banks = banks;
    }

    /// Completes with the last cause once no bank is left that a restart of the process would hurt, unless that is a
    /// fault of the disk. Such a fault may pass, and a new process would only meet it again.
    CompletableFuture<Throwable> allStopped() {
        return allStopped.copy();
    }

    void stopped(String bank, Throwable cause, Runnable reopen) {
        stopped.add(bank);
        if (stopped.size() == banks && !isOfTheDisk(cause)) {
            allStopped.complete(cause);
            return;
        }
        try {
            threads.execute(() -> revive(bank, reopen));
        } catch (RejectedExecutionException _) {
            // The process is closing.
        }
    }

    private static boolean isOfTheDisk(@Nullable Throwable cause) {
        return switch (cause) {
            case null -> false;
            case IOException _, RocksDBException _ -> true;
            case StartupException refusal -> refusal.code().equals("bad_data_folder");
            default -> isOfTheDisk(cause.getCause());
        };
    }

    private void revive(String bank, Runnable reopen) {
        try {
            if (closed.await(nextPause(bank).toNanos(), TimeUnit.NANOSECONDS)) return;
            stopped.remove(bank);
            reopen.run();
        } catch (RuntimeException e) {
            LOG.log(Level.ERROR, "cannot open the gateway of " + bank + " again: " + e);
            stopped(bank, e, reopen);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /// It doubles for as long as the bank fails again soon.
    private Duration nextPause(String bank) {
        long now = System.nanoTime();
        Attempt last = lastAttempts.get(bank);
        boolean isAgain = last != null && now - last.nanos < 2 * LONGEST_PAUSE.toNanos();
        Duration pause = last != null && isAgain ? last.pause.multipliedBy(2) : FIRST_PAUSE;
        if (pause.compareTo(LONGEST_PAUSE) > 0) pause = LONGEST_PAUSE;
        lastAttempts.put(bank, new Attempt(now, pause));
        return pause;
    }

    /// Returns once no gateway is being opened.
    @Override
    public void close() {
        closed.countDown();
        threads.close();
    }
}
