package meridian.testkit.load.drive;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import meridian.testkit.load.traffic.Traffic;
import meridian.testkit.load.traffic.Transcript;

/// Runs the banks that have a door on this host.
public final class Driver {
    /// A transfer is handed over at most this long after it is due, and that counts as part of its wait.
    private static final long TICK_NANOS = 250_000;

    private static final double RATE_PER_THREAD = 200_000;
    private static final Duration POLL = Duration.ofMillis(10);

    /// Hears how the run is going, about a hundred times a second.
    public interface Watcher {
        void at(long nowNanos, long answered, long total);
    }

    private final List<BankLoad> banks = new ArrayList<>();
    private final Pace pace;
    private final long startNanos;
    private final long total;
    private volatile boolean isOver;

    /// Takes the doors by bank index, and the `System.nanoTime` at which the run starts.
    public Driver(Traffic traffic, Map<Integer, Door> doors, Pace pace, long startNanos) {
        this.pace = pace;
        this.startNanos = startNanos;
        doors.forEach((bank, door) -> banks.add(new BankLoad(bank, traffic, door, pace, startNanos)));
        total = doors.keySet().stream().mapToLong(traffic::count).sum();
    }

    /// Returns once every transfer has an answer, or the time to wait for them is up.
    public Transcript run(Watcher watcher) throws InterruptedException, ExecutionException {
        int threads = Math.clamp((long) Math.ceil(total * 1e9 / pace.endNanos() / RATE_PER_THREAD), 1, banks.size());
        try (ExecutorService pool = Executors.newFixedThreadPool(
                threads, Thread.ofPlatform().name("load-", 1).factory())) {
            List<Future<?>> workers = IntStream.range(0, threads)
                    .<Future<?>>mapToObj(first -> pool.submit(() -> offer(first, threads)))
                    .toList();
            try {
                while (!isDone(watcher) && workers.stream().noneMatch(Future::isDone)) Thread.sleep(POLL);
            } finally {
                isOver = true;
            }
            for (Future<?> worker : workers) worker.get();
        }
        return Transcript.merge(banks.stream().map(BankLoad::transcript).toList());
    }

    private boolean isDone(Watcher watcher) {
        long nowNanos = System.nanoTime() - startNanos;
        long answered = banks.stream().mapToLong(BankLoad::answered).sum();
        watcher.at(nowNanos, answered, total);
        return nowNanos >= pace.endNanos() + (answered == total ? 0 : pace.drainNanos());
    }

    private void offer(int firstBank, int stride) {
        while (!isOver) {
            long tickNanos = System.nanoTime();
            for (int i = firstBank; i < banks.size(); i += stride) banks.get(i).offerDue();
            LockSupport.parkNanos(tickNanos + TICK_NANOS - System.nanoTime());
        }
    }
}
