package meridian.transport.loop;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertSame;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import meridian.transport.loop.Lodging.Lodger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class SocketThreadTest {
    @AutoClose
    private final SocketThread thread = new SocketThread("test");

    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private final SocketLoop loop = thread.newLoop("one", failure::complete);
    private final SocketLoop neighbour = thread.newLoop("other", failure::complete);

    @Test
    void tasksRunInOrderWhileTheirLoopChangesThreads() throws Exception {
        var seen = new ArrayList<Integer>();
        var done = new CompletableFuture<List<Integer>>();
        for (int i = 0; i < 20_000; i++) {
            int number = i;
            loop.post(() -> seen.add(number));
            if (i % 100 == 0) loop.setAway(i % 200 == 0);
        }
        loop.after(0, () -> done.complete(seen));
        assertEquals(IntStream.range(0, 20_000).boxed().toList(), done.get(30, TimeUnit.SECONDS));
    }

    @Test
    void aFailureEndsOnlyItsOwnLoop() throws Exception {
        var cause = new IllegalStateException("broken");
        var ranAfterwards = new CompletableFuture<Boolean>();
        loop.post(() -> {
            loop.post(() -> ranAfterwards.complete(true));
            throw cause;
        });
        assertSame(cause, failure.get(30, TimeUnit.SECONDS));
        neighbour.post(() -> ranAfterwards.complete(false));
        assertFalse(ranAfterwards.get(30, TimeUnit.SECONDS));
        assertEquals(1, thread.loopCount());
    }

    @Test
    void theHeaviestLoopLeavesACrowdedThreadAndReturnsOnlyToAQuietOne() {
        var light = new Lodger(0.1, false);
        assertEquals(List.of(false, false), Lodging.whoIsAway(List.of(new Lodger(0.3, false), light)));
        assertEquals(List.of(true, false), Lodging.whoIsAway(List.of(new Lodger(0.5, false), light)));
        assertEquals(List.of(true, false), Lodging.whoIsAway(List.of(new Lodger(0.3, true), light)));
        assertEquals(List.of(false, false), Lodging.whoIsAway(List.of(new Lodger(0.2, true), light)));
        assertEquals(List.of(false), Lodging.whoIsAway(List.of(new Lodger(1, true))));
    }
}
