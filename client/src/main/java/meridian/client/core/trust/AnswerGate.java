package meridian.client.core.trust;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import meridian.client.Reasons;
import meridian.client.UnavailableException;
import meridian.client.core.port.Answered;
import meridian.client.core.port.EarlyStore;
import meridian.client.core.port.Environment;
import meridian.protocol.port.Loop;

/// Holds an answer back until the disk has its height, so that a later life reads at no lower one even if it hears no
/// quorum. A disk that hangs is waited for only briefly, since it must not stop payments.
public final class AnswerGate {
    private static final System.Logger LOG = System.getLogger(AnswerGate.class.getName());
    private static final long PATIENCE_NANOS = 1_000_000_000;

    private record Waiting(long sinceNanos, CompletableFuture<Void> synced, List<CompletableFuture<Void>> answers) {
        CompletableFuture<Void> join() {
            answers.add(new CompletableFuture<>());
            return answers.getLast();
        }
    }

    private final Environment environment;
    private final Loop loop;
    private final EarlyStore store;
    private final Consumer<Throwable> onFailure;
    private final TreeMap<Long, Waiting> byHeight = new TreeMap<>();
    private int restarts;
    private long syncedHeight;
    /// The sync that it has given up on. Nobody waits until that has ended.
    private CompletableFuture<Void> hanging = completedFuture(null);

    private boolean isStopped;

    public AnswerGate(Environment environment, int restarts, Consumer<Throwable> onFailure) {
        this.environment = environment;
        this.loop = environment.loop();
        this.store = environment.store().early();
        this.restarts = restarts;
        this.onFailure = onFailure;
    }

    /// Completes once a caller may be given this height, and fails if the gateway stops first. For the height 0 it may
    /// be called on any thread.
    public CompletableFuture<Void> pass(long height) {
        if (height == 0 || height <= syncedHeight) return completedFuture(null);
        if (isStopped) return CompletableFuture.failedFuture(stopped());
        Waiting same = byHeight.get(height);
        if (same != null) return same.join();
        var answered = new Answered(restarts, height);
        CompletableFuture<Void> synced = store.sync(answered);
        if (synced.isDone() && !synced.isCompletedExceptionally()) {
            synced(answered);
            return completedFuture(null);
        }
        if (!hanging.isDone()) return completedFuture(null);
        var waiting = new Waiting(loop.nanoTime(), synced, new ArrayList<>());
        byHeight.put(height, waiting);
        var _ = synced.whenComplete((_, failure) -> loop.post(() -> {
            if (failure == null) synced(answered);
            else if (!isStopped) onFailure.accept(failure);
        }));
        return waiting.join();
    }

    /// Lets the next sync cover this height too.
    void foresee(long height) {
        store.foresee(new Answered(restarts, height));
    }

    /// What waits was certified before the ceremony, and its height is no floor after it.
    public void restarted(int count) {
        restarts = count;
        syncedHeight = 0;
        releaseThrough(Long.MAX_VALUE);
    }

    public void tick() {
        long now = loop.nanoTime();
        for (Waiting waiting : byHeight.values()) {
            if (now - waiting.sinceNanos < PATIENCE_NANOS || waiting.synced.isDone()) continue;
            LOG.log(
                    Level.WARNING,
                    "the gateway of " + environment.bankName() + " answers without its disk, which hangs");
            hanging = waiting.synced;
            releaseThrough(Long.MAX_VALUE);
            return;
        }
    }

    public void stop() {
        isStopped = true;
        while (!byHeight.isEmpty())
            byHeight.pollFirstEntry().getValue().answers.forEach(each -> each.completeExceptionally(stopped()));
    }

    private void synced(Answered answered) {
        if (answered.restarts() != restarts) return;
        syncedHeight = Math.max(syncedHeight, answered.height());
        releaseThrough(syncedHeight);
    }

    private void releaseThrough(long height) {
        while (!byHeight.isEmpty() && byHeight.firstKey() <= height)
            byHeight.pollFirstEntry().getValue().answers.forEach(each -> each.complete(null));
    }

    private static UnavailableException stopped() {
        return new UnavailableException("the gateway is " + Reasons.STOPPED);
    }
}
