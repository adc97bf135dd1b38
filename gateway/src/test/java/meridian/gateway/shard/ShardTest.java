package meridian.gateway.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.UUID;
import meridian.protocol.port.Loop;
import org.junit.jupiter.api.Test;

class ShardTest {
    private static final long MS = 1_000_000;

    private record Task(long dueNanos, int order, Runnable body) {}

    private final PriorityQueue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos).thenComparingInt(Task::order));
    private final List<String> seen = new ArrayList<>();
    private long nowNanos = -777;
    private int posted;

    private final Loop loop = new Loop() {
        @Override
        public void post(Runnable task) {
            after(0, task);
        }

        @Override
        public void after(long delayNanos, Runnable task) {
            tasks.add(new Task(nowNanos + Math.max(0, delayNanos), posted++, task));
        }

        @Override
        public long nanoTime() {
            return nowNanos;
        }

        @Override
        public long wallMillis() {
            return 0;
        }
    };

    private final Shard<Runnable> shard = new Shard<>(loop, new Shard.Worker<>() {
        @Override
        public void take(Runnable event) {
            event.run();
        }

        @Override
        public void flush() {
            if (!seen.isEmpty() && !seen.getLast().equals("flush")) seen.add("flush");
        }
    });

    @Test
    void allThatHasGatheredIsOneTurnWithNoWait() {
        shard.send(note("a"));
        shard.sendAll(List.of(note("b"), () -> shard.send(note("next"))));
        runFor(0);
        assertEquals(List.of("a", "b", "flush", "next", "flush"), seen);
    }

    @Test
    void deadlinesComeInOrderAndNeverEarly() {
        shard.after(Duration.ofSeconds(5), note("late"));
        shard.after(Duration.ofMillis(50), note("soon"));
        runFor(50 * MS - 1);
        assertEquals(List.of(), seen);
        runFor(Deadlines.GRAIN_NANOS + 1);
        assertEquals(List.of("soon", "flush"), seen);
        runFor(5000 * MS);
        assertEquals(List.of("soon", "flush", "late", "flush"), seen);
    }

    @Test
    void afterAPauseNoDeadlineOvertakesTheEventThatCancelsIt() {
        Deadline<Runnable> deadline = shard.after(Duration.ofMillis(50), note("timed out"));
        nowNanos += 1000 * MS;
        shard.sendAll(List.of(deadline::cancel, note("answered")));
        runFor(0);
        assertEquals(List.of("answered", "flush"), seen);
    }

    @Test
    void aDeadlineMayCancelAnotherThatIsDueWithIt() {
        var others = new ArrayList<Deadline<Runnable>>();
        shard.after(MS, () -> others.forEach(Deadline::cancel));
        others.add(shard.after(MS, note("cancelled")));
        shard.after(MS, note("kept"));
        runFor(10 * MS);
        assertEquals(List.of("kept", "flush"), seen);
    }

    @Test
    void cancelledDeadlinesLeaveTheLoopOneTimerAndThenNone() {
        for (int each = 0; each < 1000; each++) {
            shard.after(Duration.ofSeconds(20), note("cancelled")).cancel();
            runFor(MS);
        }
        assertEquals(1, tasks.size());
        runFor(20_000 * MS);
        assertEquals(0, tasks.size());
        assertEquals(List.of(), seen);
    }

    @Test
    void idsThatMerelyCountUpAreSharedOutEvenly() {
        var shards = new Shards(Collections.nCopies(4, loop));
        var counts = new int[4];
        for (long each = 0; each < 4000; each++) {
            counts[shards.indexOf(new UUID(7, each << 4))]++;
            counts[shards.indexOf(new UUID(each << 16, 7))]++;
        }
        for (int count : counts) assertTrue(count > 1800, "a shard has only " + count + " of 8000");
    }

    private Runnable note(String what) {
        return () -> seen.add(what);
    }

    private void runFor(long nanos) {
        long endNanos = nowNanos + nanos;
        while (!tasks.isEmpty() && tasks.element().dueNanos <= endNanos) {
            Task next = tasks.remove();
            nowNanos = Math.max(nowNanos, next.dueNanos);
            next.body.run();
        }
        nowNanos = endNanos;
    }
}
