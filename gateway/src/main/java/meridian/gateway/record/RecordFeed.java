package meridian.gateway.record;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import meridian.client.UnavailableException;
import meridian.client.core.Gateway;
import meridian.client.table.Tables;
import meridian.client.view.FeedReader;
import meridian.client.view.FeedView;
import org.jspecify.annotations.Nullable;

/// Takes the feed's pages from the store's loop to the [RowWriter]'s. While that is behind it leaves the reader, so
/// that it holds up no other view. The writer has a position of its own.
final class RecordFeed implements FeedView {
    private static final Duration PACE = Duration.ofMillis(50);
    private static final int MOST_WAITING = 10_000;
    /// Reading fewer heights than these costs less than finding where to begin.
    private static final long FEW_HEIGHTS = 100_000;

    private final Gateway gateway;
    private final FeedReader reader;
    private final Runnable onEntries;
    private final Consumer<RuntimeException> onFailure;
    private final Queue<Stretch> pages = new ConcurrentLinkedQueue<>();
    private final AtomicInteger waiting = new AtomicInteger();
    private final AtomicBoolean isPaused = new AtomicBoolean();
    // These belong to the store's loop.
    private FeedReader.@Nullable Seat seat;
    private boolean hasLeft;

    /// @param gateway until its next restart ceremony
    RecordFeed(Gateway gateway, FeedReader reader, Runnable onEntries, Consumer<RuntimeException> onFailure) {
        this.gateway = gateway;
        this.reader = reader;
        this.onEntries = onEntries;
        this.onFailure = onFailure;
    }

    /// @param height 0 to begin at or before that time
    void follow(long height, long firstMs) {
        var _ = (height > 0 ? completedFuture(height) : heightBefore(firstMs, FEW_HEIGHTS))
                .thenAccept(first -> reader.loop().post(() -> join(first)));
    }

    private CompletableFuture<Long> heightBefore(long timeMs, long back) {
        long height = gateway.status().height() - back;
        if (height <= 1) return completedFuture(1L);
        return gateway.timeAt(height, FeedReader.PAGE_TIMEOUT)
                .thenCompose(
                        time -> time.toEpochMilli() < timeMs ? completedFuture(height) : heightBefore(timeMs, 2 * back))
                .exceptionally(_ -> 1L);
    }

    private void join(long height) {
        if (hasLeft) return;
        try {
            FeedReader.Seat own = reader.join(this);
            seat = own;
            if (own.restarts() != gateway.lineage().restarts())
                throw new UnavailableException("the ledger has been restarted");
            own.follow(height);
        } catch (UnavailableException e) {
            onFailure.accept(e);
        }
    }

    /// Null if none waits.
    @Nullable
    Stretch poll() {
        Stretch page = pages.poll();
        int left = page == null ? 0 : waiting.addAndGet(-page.entries().size() - 1);
        if (left < MOST_WAITING / 2 && isPaused.getAndSet(false)) {
            reader.loop().post(() -> {
                if (seat != null && seat.isTaken()) seat.follow(seat.nextHeight());
            });
        }
        return page;
    }

    void leave() {
        reader.loop().post(() -> {
            hasLeft = true;
            if (seat != null) seat.leave();
        });
    }

    @Override
    public String name() {
        return "payments";
    }

    @Override
    public Duration pace() {
        return PACE;
    }

    @Override
    public boolean tellsCallers() {
        return true;
    }

    @Override
    public boolean rewind(Tables tables, long height) {
        return true;
    }

    @Override
    public CompletableFuture<Taker> prepare(Stretch page) {
        return completedFuture(_ -> () -> {
            pages.add(page);
            if (waiting.addAndGet(page.entries().size() + 1) > MOST_WAITING) {
                requireNonNull(seat).stopFollowing();
                isPaused.set(true);
            }
            if (!page.entries().isEmpty()) onEntries.run();
        });
    }

    @Override
    public void unseated(RuntimeException cause) {
        onFailure.accept(cause);
    }
}
