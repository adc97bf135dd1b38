package meridian.replica.catchup;

import java.time.Duration;
import java.util.function.IntSupplier;
import meridian.protocol.flow.Pacer;
import meridian.protocol.flow.TokenBucket;
import meridian.protocol.port.Loop;

/// Sends bulk answers at the node's bulk rate, taking turns among those who asked. Confined to its loop.
final class BulkAnswers<S> {
    /// Charged for every answer, so that a flood of requests for nothing is bounded too.
    private static final int OVERHEAD_BYTES = 16 << 10;

    private static final Duration BURST = Duration.ofMillis(1);

    /// By then the asker has turned to another.
    private static final int MAX_WAIT_PATIENCES = 4;

    private final Context context;
    private final Loop loop;
    private final Pacer<S> pacer;

    BulkAnswers(Context context, Loop loop, int maxWaitingEach) {
        this.context = context;
        this.loop = loop;
        this.pacer = new Pacer<>(
                loop,
                new TokenBucket(context::bulkBytesPerSecond, BURST, loop.nanoTime()),
                maxWaitingEach,
                context.settings().patience().multipliedBy(MAX_WAIT_PATIENCES));
    }

    /// Queues an answer, which returns the bytes that it sent, unless the asker has too many waiting.
    void submit(S asker, IntSupplier answer, Runnable ifExpired) {
        pacer.submit(asker, () -> costOf(answer), ifExpired);
    }

    /// A small answer may take long to find, so each also costs twice its time. That leaves the loop half free.
    private long costOf(IntSupplier answer) {
        long startNanos = loop.nanoTime();
        long sentBytes = OVERHEAD_BYTES + (long) answer.getAsInt();
        double seconds = (loop.nanoTime() - startNanos) / 1e9;
        return Math.max(sentBytes, (long) (2 * seconds * context.bulkBytesPerSecond()));
    }
}
