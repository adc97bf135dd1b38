package meridian.client.core.write;

import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import meridian.client.ClientSettings;
import meridian.client.Reasons;
import meridian.protocol.port.Loop;
import org.jspecify.annotations.Nullable;

/// Carries calls from any thread to the loop. It is bounded, and every call is either run or turned away, also when
/// the gateway stops.
///
/// A write that is turned away here was never looked at, so it is `pending`, and its caller must send it again for as
/// long as it takes. Only the loop can shed load for good, by refusing. So the bound is far above any burst.
///
/// Queries have a line and a bound of their own, and only a few run in a turn, so they hold up no payment.
///
/// While a gateway waits to sign its next batch, writes pile up here without waking it.
public final class Inbox {
    /// The loop turns to its other work, such as certificates, after this much.
    static final int TURN_WEIGHT = 4096;

    /// A resting loop is woken for this much, so that little is left to do when the rest ends.
    private static final int WAKE_WEIGHT = 256;

    private static final int QUERIES_PER_TURN = 64;
    private static final int MAX_QUERIES = 1 << 18;

    public interface Call {
        /// Roughly the number of operations that it holds.
        int weight();

        /// Whether it may wait for the next batch to be signed.
        boolean isPatient();

        /// Whether it only reads, so that later calls may overtake it.
        default boolean isQuery() {
            return false;
        }

        /// Called first, on the caller's thread.
        default void offered() {}

        void run();

        /// Set if nothing else would answer it at a stop, once it has run.
        default @Nullable CompletableFuture<?> future() {
            return null;
        }

        /// Called on any thread with one of [Reasons], in place of [#run] or while its [#future] is open.
        void turnAway(String reason);
    }

    /// @param callsBefore it overtakes none of them, so a lookup sees the write that was made before it
    private record Query(Call call, long callsBefore) {}

    private final Loop loop;
    private final int maxWeight;

    private final Runnable afterTurn;
    private final Queue<Call> calls = new ConcurrentLinkedQueue<>();
    private final AtomicInteger weight = new AtomicInteger();
    private final Queue<Query> queries = new ConcurrentLinkedQueue<>();
    private final AtomicInteger queryCount = new AtomicInteger();
    private final AtomicLong offered = new AtomicLong();
    private final AtomicLong taken = new AtomicLong();
    private final AtomicBoolean turnPlanned = new AtomicBoolean();
    private final AtomicInteger rests = new AtomicInteger();
    private final Set<Call> running = Collections.synchronizedSet(new LinkedHashSet<>());
    private volatile boolean closed;

    public Inbox(Loop loop, ClientSettings settings, Runnable afterTurn) {
        this.loop = loop;
        maxWeight = settings.maxQueuedOperations() + Writes.WAITING_BEYOND_QUEUE;

        this.afterTurn = afterTurn;
    }

    public void offer(Call call) {
        call.offered();
        if (call.isQuery() ? queryCount.get() >= MAX_QUERIES : weight.get() > maxWeight) {
            call.turnAway(Reasons.OVERLOADED);
            return;
        }
        int waiting = call.isQuery() ? queryCount.incrementAndGet() * call.weight() : weight.addAndGet(call.weight());
        if (call.isQuery()) {
            queries.add(new Query(call, offered.get()));
        } else {
            offered.incrementAndGet();
            calls.add(call);
        }
        if (closed) close();
        else if (rests.get() == 0 || !call.isPatient() || waiting >= WAKE_WEIGHT) planTurn();
    }

    /// Takes a turn after this long, and until then need take none for patient calls. `atEnd` runs after those calls.
    void restFor(long nanos, Runnable atEnd) {
        rests.incrementAndGet();
        loop.after(nanos, () -> {
            runCalls();
            atEnd.run();
            afterTurn.run();
            // A call that comes from now on sees this, and one that came before is seen here.
            if (rests.decrementAndGet() == 0 && !isEmpty()) planTurn();
        });
    }

    public void close() {
        closed = true;
        for (Call call = take(); call != null; call = take()) call.turnAway(Reasons.STOPPED);
        for (Call query = takeQuery(); query != null; query = takeQuery()) query.turnAway(Reasons.STOPPED);
    }

    /// Turns away the calls that have run and still wait, perhaps for a timer of a loop that has ended.
    public void endRunning() {
        List.copyOf(running).forEach(call -> call.turnAway(Reasons.STOPPED));
    }

    private void run(Call call) {
        CompletableFuture<?> future = call.future();
        if (future != null) {
            running.add(call);
            var _ = future.whenComplete((_, _) -> running.remove(call));
        }
        call.run();
    }

    private void planTurn() {
        if (turnPlanned.compareAndSet(false, true)) loop.post(this::turn);
    }

    private void turn() {
        runCalls();
        afterTurn.run();
        turnPlanned.set(false);
        // From a timer, so that what nodes have sent meanwhile comes first.
        if (!isEmpty() && turnPlanned.compareAndSet(false, true)) loop.after(0, this::turn);
    }

    private void runCalls() {
        for (int done = 0; done < TURN_WEIGHT; ) {
            Call call = take();
            if (call == null) break;
            run(call);
            done += call.weight();
        }
        for (int done = 0; done < QUERIES_PER_TURN; done++) {
            Query next = queries.peek();
            Call query = next == null || next.callsBefore > taken.get() ? null : takeQuery();
            if (query == null) return;
            run(query);
        }
    }

    private boolean isEmpty() {
        return calls.isEmpty() && queries.isEmpty();
    }

    private @Nullable Call takeQuery() {
        Query query = queries.poll();
        if (query == null) return null;
        queryCount.decrementAndGet();
        return query.call;
    }

    private @Nullable Call take() {
        Call call = calls.poll();
        if (call == null) return null;
        weight.addAndGet(-call.weight());
        taken.incrementAndGet();
        return call;
    }
}
