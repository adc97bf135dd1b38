package meridian.transport.loop;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class CrewTest {
    private final Crew crew = new Crew("tested", Duration.ofMillis(1), () -> 1);

    @Test
    void workThatPassesFromLoopToLoopStaysOnOneThreadAndWaitsForNoClock() throws Exception {
        var patient = new Crew("tested", Duration.ofDays(1), () -> 0);
        var threads = new CopyOnWriteArrayList<Thread>();
        var done = new CompletableFuture<Void>();
        pass(List.of(new PoolLoop(patient), new PoolLoop(patient), new PoolLoop(patient)), 100, threads, done);

        done.get(30, SECONDS);
        assertEquals(101, threads.size());
        assertEquals(1, threads.stream().distinct().count());
    }

    private static void pass(List<PoolLoop> loops, int left, List<Thread> threads, CompletableFuture<Void> done) {
        loops.get(left % loops.size()).post(() -> {
            threads.add(Thread.currentThread());
            if (left == 0) done.complete(null);
            else pass(loops, left - 1, threads, done);
        });
    }

    @Test
    void jobsThatWaitForEachOtherAllGetAThread() throws Exception {
        var met = new CountDownLatch(200);
        var all = new CompletableFuture<?>[200];
        for (int i = 0; i < all.length; i++) {
            all[i] = CompletableFuture.runAsync(
                    () -> {
                        met.countDown();
                        while (met.getCount() > 0) LockSupport.parkNanos(1_000_000);
                    },
                    crew);
        }
        CompletableFuture.allOf(all).get(30, SECONDS);
    }

    @Test
    void aLoopKeepsItsTasksAndTimersWhileOthersHangOneAfterAnother() throws Exception {
        var released = new CompletableFuture<Void>();
        var loop = new PoolLoop(crew);
        try {
            for (int i = 0; i < 100; i++) {
                new PoolLoop(crew).post(released::join);
                var ran = new CompletableFuture<Void>();
                loop.post(() -> loop.after(1000, () -> ran.complete(null)));
                ran.get(30, SECONDS);
            }
        } finally {
            released.complete(null);
        }
    }

    @Test
    void tasksAndTimersRunOnceAndInOrder() throws Exception {
        var loop = new PoolLoop(crew);
        var ran = new ArrayList<Integer>();
        var rang = new ArrayList<Integer>();
        for (int i = 0; i < 2000; i++) {
            int number = i;
            loop.post(() -> ran.add(number));
            loop.after(1_000_000, () -> rang.add(number));
            if (i % 10 == 0) LockSupport.parkNanos(i % 3 * 1_000_000L);
        }
        var done = new CompletableFuture<Void>();
        loop.after(1_000_000, () -> done.complete(null));
        done.get(30, SECONDS);
        assertEquals(IntStream.range(0, 2000).boxed().toList(), ran);
        assertEquals(ran, rang);
    }

    @Test
    void aNearTimerDoesNotWaitForAFarOne() throws Exception {
        var loop = new PoolLoop(crew);
        loop.after(Duration.ofDays(1), () -> {});
        for (int i = 0; i < 200; i++) {
            var rang = new CompletableFuture<Void>();
            loop.after(1 + i * 10_000L, () -> rang.complete(null));
            rang.get(30, SECONDS);
        }
    }

    @Test
    void aLoopGoesOnAfterATaskHasThrown() throws Exception {
        var loop = new PoolLoop(crew);
        var reported = new CompletableFuture<Throwable>();
        var failure = new IllegalStateException("as meant");
        loop.post(() -> {
            Thread.currentThread().setUncaughtExceptionHandler((_, thrown) -> reported.complete(thrown));
            throw failure;
        });
        CompletableFuture.runAsync(() -> {}, loop::post).get(30, SECONDS);
        assertEquals(failure, reported.get(30, SECONDS));
    }

    @Test
    void whileItRestsEachJobStillRunsThoughTheOneBeforeHangs() throws Exception {
        var released = new CompletableFuture<Void>();
        try {
            for (int i = 0; i < 20; i++) {
                do {
                    for (int job = 0; job < Gathering.MANY_JOBS_A_SECOND; job++) crew.execute(() -> {});
                    Thread.sleep(20);
                } while (crew.restNanos() == 0);
                CompletableFuture.runAsync(() -> {}, crew).get(30, SECONDS);
                crew.execute(released::join);
                CompletableFuture.runAsync(() -> {}, crew).get(30, SECONDS);
            }
        } finally {
            released.complete(null);
        }
    }

    @Test
    void itsLoopsGatherWorkOnAFullHostOnlyWhileItHasManyJobs() throws Exception {
        var loop = new PoolLoop(crew);
        while (!loop.gathersWork()) {
            for (int i = 0; i < Gathering.MANY_JOBS_A_SECOND; i++) crew.execute(() -> {});
            Thread.sleep(10);
        }
        while (loop.gathersWork()) {
            crew.execute(() -> {});
            Thread.sleep(10);
        }
        assertEquals(0, loop.busyTickNanos());
    }
}
