package meridian.client.core.trust;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import meridian.client.Reasons;
import meridian.client.UnavailableException;
import meridian.client.core.port.Answered;
import meridian.client.core.port.EarlyStore;
import meridian.client.core.port.Environment;
import meridian.protocol.port.Loop;

/// Holds an answer back until the disk has its height, so that a later life reads at no lower one even if it hears no
/// quorum. While the disk hangs the gateway gives no new height, and the bank's spare answers in its place.
public final class AnswerGate {
    /// An answer that was ready only just in time still gets so long for its sync.
    private static final long LEAST_WAIT_NANOS = 250_000_000;

    private static final long HUNG_NANOS = 2_000_000_000L;

    private record Waiter(long height, long deadlineNanos, CompletableFuture<Void> passed) {}

    private record Sync(long height, long sinceNanos, CompletableFuture<Void> done) {}

    private final Loop loop;
    private final EarlyStore store;
    private final Consumer<Throwable> onFailure;
    private final List<Waiter> waiters = new ArrayList<>();

    /// Those under way, lowest first.
    private final ArrayDeque<Sync> syncs = new ArrayDeque<>();

    private int restarts;
    private long syncedHeight;
    private boolean isStopped;

    public AnswerGate(Environment environment, int restarts, Consumer<Throwable> onFailure) {
        this.loop = environment.loop();
        this.store = environment.store().early();
        this.restarts = restarts;
        this.onFailure = onFailure;
    }

    /// Completes once a caller may be given this height. It fails if the deadline passes or the gateway stops first.
    /// For the height 0 it may be called on any thread.
    public CompletableFuture<Void> pass(long height, long deadlineNanos) {
        if (height == 0 || height <= syncedHeight) return completedFuture(null);
        if (isStopped) return CompletableFuture.failedFuture(failure());
        var waiter = new Waiter(
                height,
                loop.nanoTime() + Math.max(deadlineNanos - loop.nanoTime(), LEAST_WAIT_NANOS),
                new CompletableFuture<>());
        waiters.add(waiter);
        sync(height);
        return waiter.passed;
    }

    /// Why a height did not pass.
    public String reason() {
        return isStopped ? Reasons.STOPPED : Reasons.STALLED;
    }

    public boolean hangs() {
        Sync oldest = syncs.peekFirst();
        return oldest != null && !oldest.done.isDone() && loop.nanoTime() - oldest.sinceNanos >= HUNG_NANOS;
    }

    /// Lets the next sync cover this height too.
    void foresee(long height) {
        store.foresee(new Answered(restarts, height));
    }

    /// What waits was certified before the ceremony, and its height is no floor after it.
    public void restarted(int count) {
        restarts = count;
        syncedHeight = 0;
        syncs.clear();
        take(_ -> true).forEach(waiter -> waiter.passed.complete(null));
    }

    public void tick() {
        if (waiters.isEmpty()) return;
        long now = loop.nanoTime();
        fail(waiter -> waiter.deadlineNanos - now <= 0);
    }

    public void stop() {
        isStopped = true;
        fail(_ -> true);
    }

    /// None pile up behind one that hangs.
    private void sync(long height) {
        if (hangs() || (!syncs.isEmpty() && syncs.getLast().height >= height)) return;
        var answered = new Answered(restarts, height);
        CompletableFuture<Void> done = store.sync(answered);
        if (done.isDone() && !done.isCompletedExceptionally()) {
            synced(answered);
            return;
        }
        syncs.add(new Sync(height, loop.nanoTime(), done));
        var _ = done.whenComplete((_, failure) -> loop.post(() -> {
            if (failure == null) synced(answered);
            else if (!isStopped) onFailure.accept(failure);
        }));
    }

    private void synced(Answered answered) {
        if (answered.restarts() != restarts) return;
        syncedHeight = Math.max(syncedHeight, answered.height());
        syncs.removeIf(sync -> sync.height <= syncedHeight);
        take(waiter -> waiter.height <= syncedHeight).forEach(waiter -> waiter.passed.complete(null));
        long highest = 0;
        for (Waiter waiter : waiters) highest = Math.max(highest, waiter.height);
        if (highest > 0) sync(highest);
    }

    private void fail(Predicate<Waiter> which) {
        take(which).forEach(waiter -> waiter.passed.completeExceptionally(failure()));
    }

    /// Lowest first, and else in the order in which they came.
    private List<Waiter> take(Predicate<Waiter> which) {
        var taken = new ArrayList<Waiter>();
        waiters.removeIf(waiter -> which.test(waiter) && taken.add(waiter));
        taken.sort(Comparator.comparingLong(Waiter::height));
        return taken;
    }

    private UnavailableException failure() {
        return new UnavailableException(isStopped ? "the gateway is " + reason() : "the gateway's disk is too slow");
    }
}
