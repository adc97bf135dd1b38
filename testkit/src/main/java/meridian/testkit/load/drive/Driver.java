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
import java.util.function.Consumer;
import java.util.stream.IntStream;
import meridian.testkit.load.traffic.AnswerLog;
import meridian.testkit.load.traffic.Answers;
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
    ///
    /// @param timed hears of each answer with its time, on the calling thread
    public Transcript run(AnswerLog log, Consumer<Answers> timed, Watcher watcher)
            throws InterruptedException, ExecutionException {
        Consumer<Answers> keep = timed.andThen(log::add);
        int threads = Math.clamp((long) Math.ceil(total * 1e9 / pace.endNanos() / RATE_PER_THREAD), 1, banks.size());
        try (ExecutorService pool = Executors.newFixedThreadPool(
                threads, Thread.ofPlatform().name("load-", 1).factory())) {
            List<Future<?>> workers = IntStream.range(0, threads)
                    .<Future<?>>mapToObj(first -> pool.submit(() -> offer(first, threads)))
                    .toList();
            try {
                while (!isDone(watcher) && workers.stream().noneMatch(Future::isDone)) {
                    collect(keep);
                    Thread.sleep(POLL);
                }
            } finally {
                isOver = true;
            }
            for (Future<?> worker : workers) worker.get();
        }
        collect(keep);
        return new Transcript(
                log,
                List.of(),
                0,
                banks.stream().flatMap(bank -> bank.readings().stream()).toList(),
                List.of(),
                banks.stream().mapToLong(BankLoad::retried).sum(),
                banks.stream().mapToLong(BankLoad::failedReads).sum());
    }

    private void collect(Consumer<Answers> keep) {
        banks.forEach(bank -> bank.takeAnswers().forEach(keep));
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
            for (int i = firstBank; i < banks.size(); i += stride) banks.get(i).offerDue(tickNanos - startNanos);
            LockSupport.parkNanos(tickNanos + TICK_NANOS - System.nanoTime());
        }
    }
}
