package meridian.gateway.api;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32C;

/// Tells the unchanged resend of a bank's open payment from a new message, without reading either. Such a resend adds
/// no work, and its sender must not hear that it did nothing. A mistake only lets one more message in. Any thread may
/// call it.
final class OpenBodies {
    /// A payment goes on after a call that has timed out, until the scheme's limit and a change of leader have passed.
    private static final Duration AFTER_A_TIMEOUT = Duration.ofSeconds(15);

    private final Map<Long, Integer> calls = new ConcurrentHashMap<>();

    boolean has(byte[] body) {
        return calls.containsKey(markOf(body));
    }

    /// @param timeout of the call. An answer that comes sooner has left nothing open
    void keep(byte[] body, CompletableFuture<?> answer, Duration timeout) {
        long mark = markOf(body);
        long endNanos = System.nanoTime() + timeout.toNanos() * 9 / 10;
        calls.merge(mark, 1, Integer::sum);
        Runnable forget = () -> calls.computeIfPresent(mark, (_, count) -> count == 1 ? null : count - 1);
        var _ = answer.whenComplete((_, _) -> {
            if (System.nanoTime() - endNanos < 0) forget.run();
            else
                CompletableFuture.delayedExecutor(AFTER_A_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS, Runnable::run)
                        .execute(forget);
        });
    }

    private static long markOf(byte[] body) {
        var sum = new CRC32C();
        sum.update(body);
        return (long) body.length << Integer.SIZE | sum.getValue();
    }
}
