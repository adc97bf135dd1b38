package meridian.client.store;

import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class FreedFilterTest {
    /// The JVM interrupts a thread that it finds inside memory that is being freed.
    @Test
    void aReaderWhoseFilterIsFreedUnderItIsNotLeftInterrupted() throws Exception {
        var memory = new FilterMemory(IdFilter.LEAST_WORDS, () -> 2 * IdFilter.LEAST_WORDS);
        try (var thread = Executors.newSingleThreadExecutor()) {
            for (int round = 0; round < 300; round++) {
                var filter = IdFilter.sizedFor(1L << 40, memory, null);
                var reading = new Semaphore(0);
                var interrupted = thread.submit(() -> {
                    for (long hash = 0; !filter.mayHold(hash); hash++) {
                        if (hash == 1000) reading.release();
                    }
                    return Thread.interrupted();
                });
                reading.acquire();
                filter.close();
                assertFalse(interrupted.get(), "in round " + round);
            }
        }
    }
}
