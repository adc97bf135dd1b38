package meridian.client.core.read;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import meridian.client.Feed;
import meridian.protocol.port.Loop;
import meridian.protocol.proof.FeedEntry;
import meridian.protocol.proof.FeedSection;
import meridian.protocol.wire.Bytes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FeedPaceTest {
    private static final long SECOND = 1_000_000_000;
    private static final FeedEntry ENTRY =
            new FeedSection(1, new Bytes(new byte[55])).entries().getFirst();

    /// Its clock jumps to each task.
    private static class JumpingLoop implements Loop {
        long now;

        @Override
        public void post(Runnable task) {
            task.run();
        }

        @Override
        public void after(long delayNanos, Runnable task) {
            now += delayNanos;
            task.run();
        }

        @Override
        public long nanoTime() {
            return now;
        }

        @Override
        public long wallMillis() {
            return 0;
        }
    }

    @Test
    void aLongWaitEndsAtItsLastTickAndAShortOneOnTime() {
        var loop = new JumpingLoop() {
            @Override
            public void after(long delayNanos, Runnable task) {}
        };
        var pace = new FeedPace(loop);
        Supplier<CompletableFuture<Feed>> read = () -> completedFuture(new Feed(List.of(), 1, 1));
        CompletableFuture<Feed> call;
        do call = pace.paced(1000, true, 10 * SECOND, read);
        while (call.isDone());
        var brief = pace.paced(1000, true, SECOND / 20, read);

        loop.now = 320_000_000;
        pace.tick(SECOND / 20);
        assertFalse(call.isDone());
        loop.now += SECOND / 20;
        pace.tick(SECOND / 20);
        assertTrue(call.isDone());
        assertFalse(brief.isDone());
    }

    /// A read takes 20 ms, so a reader that is not held back makes 50 calls a second.
    @ParameterizedTest
    @CsvSource({
        "30, true, 0, 0, 50",
        "1000, false, 0, 0, 10",
        "1000, true, 0, 0, 2.5",
        "1000, true, 0, 1000, 50",
        "1000, false, 25, 0, 20",
        "4096, true, 10000, 0, 50"
    })
    void callsFollowTheEntriesAndNotTheBanks(
            int banks, boolean polls, int entriesOfAPage, int blocksBehind, double callsPerSecond) {
        var loop = new JumpingLoop();
        var pace = new FeedPace(loop);
        var page = new Feed(Collections.nCopies(entriesOfAPage, ENTRY), 1, 1 + blocksBehind);
        int calls = 0;
        for (; loop.now < 200 * SECOND; calls++) {
            pace.paced(banks, polls, loop.now + 10 * SECOND, () -> {
                        loop.now += SECOND / 50;
                        return completedFuture(page);
                    })
                    .join();
        }
        assertEquals(callsPerSecond, calls / 200.0, callsPerSecond / 20);
    }
}
