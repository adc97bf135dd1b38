package meridian.client.core.read;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import meridian.client.Feed;
import meridian.protocol.port.Loop;

/// Spaces the calls of a reader that follows the end of its feed, so that what all banks' readers cost the nodes
/// follows the transfers and not the number of banks. A page's entries earn further calls, so no reader falls behind.
/// On the gateway's loop.
public final class FeedPace {
    /// Shared equally by the ledger's banks.
    static final int CALLS_PER_SECOND = 10_000;

    static final int ENTRIES_FOR_A_CALL = 50;

    /// A call that brings no floor of its own also polls every member.
    static final int CALLS_FOR_A_POLL = 4;

    private static final long SAVED_NANOS = 2_000_000_000L;

    /// A small bank's pages of history are nearly empty, and must not be held back.
    private static final int BLOCKS_BEHIND = 200;

    private record Wait(long endNanos, long lengthNanos) {}

    private final Loop loop;
    private final Map<Runnable, Wait> waiting = new LinkedHashMap<>();
    private long dueNanos;

    public FeedPace(Loop loop) {
        this.loop = loop;
        dueNanos = loop.nanoTime() - SAVED_NANOS;
    }

    /// Reads when it is due, or once half of the caller's time has gone.
    public CompletableFuture<Feed> paced(
            int banks, boolean polls, long deadlineNanos, Supplier<CompletableFuture<Feed>> read) {
        long now = loop.nanoTime();
        long waitNanos = Math.min(dueNanos - now, (deadlineNanos - now) / 2);
        long callNanos = banks * 1_000_000_000L / CALLS_PER_SECOND;
        long costNanos = polls ? CALLS_FOR_A_POLL * callNanos : callNanos;
        move(costNanos);
        var due = new CompletableFuture<Boolean>();
        Runnable start = () -> due.complete(true);
        waiting.put(start, new Wait(now + waitNanos, waitNanos));
        if (waitNanos > 0) loop.after(waitNanos, () -> release(start));
        else release(start);
        return due.thenCompose(_ -> read.get()).thenApply(page -> {
            move(-page.entries().size() * callNanos / ENTRIES_FOR_A_CALL);
            if (page.asOf() - page.throughHeight() > BLOCKS_BEHIND) move(-costNanos);
            return page;
        });
    }

    /// A long wait ends at its last tick. Gateways that share connections tick together, so their polls share packets.
    public void tick(long tickNanos) {
        if (waiting.isEmpty()) return;
        long nextNanos = loop.nanoTime() + tickNanos;
        new LinkedHashMap<>(waiting).forEach((start, wait) -> {
            if (wait.lengthNanos > tickNanos && wait.endNanos - nextNanos <= 0) release(start);
        });
    }

    /// For a gateway that has stopped, whose reads then fail.
    public void releaseAll() {
        List.copyOf(waiting.keySet()).forEach(this::release);
    }

    private void release(Runnable start) {
        if (waiting.remove(start) != null) start.run();
    }

    private void move(long nanos) {
        long now = loop.nanoTime();
        dueNanos = now + Math.min(SAVED_NANOS, Math.max(-SAVED_NANOS, dueNanos - now) + nanos);
    }
}
