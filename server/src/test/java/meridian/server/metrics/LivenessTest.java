package meridian.server.metrics;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import meridian.server.http.HttpError;
import meridian.transport.loop.RunningLoop;
import meridian.transport.loop.SocketThread;
import meridian.transport.loop.ThreadLoop;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LivenessTest {
    private static final Duration A_WHILE = Duration.ofMillis(200);

    @Test
    void onlyALoopThatHasLongStoodStillFailsTheProbe() {
        assertEquals(
                200, Liveness.answer(Map.of("journal", Duration.ofSeconds(3))).status());
        var stuck = assertThrows(HttpError.class, () -> Liveness.answer(Map.of("journal", Duration.ofSeconds(16))));
        assertEquals(503, stuck.toResponse().status());
    }

    @Test
    void aLoopStandsStillInATaskAndNotWhileIdle() throws InterruptedException {
        try (var own = new ThreadLoop("own");
                var thread = new SocketThread("shared")) {
            standsStillOnlyWhileHeld(own, own);
            // What holds the socket thread need not be a task of this loop.
            standsStillOnlyWhileHeld(thread.newLoop("one", _ -> {}), thread.newLoop("other", _ -> {}));
        }
    }

    private static void standsStillOnlyWhileHeld(RunningLoop loop, RunningLoop holder) throws InterruptedException {
        assertEquals(Duration.ZERO, loop.still());
        var held = new CompletableFuture<Void>();
        var released = new CompletableFuture<Void>();
        holder.post(() -> {
            held.complete(null);
            released.join();
        });
        held.join();
        loop.post(() -> {});
        Thread.sleep(A_WHILE);
        Duration still = loop.still();
        released.complete(null);
        assertTrue(still.compareTo(A_WHILE) >= 0);
        while (!loop.still().isZero()) Thread.sleep(1);
    }
}
