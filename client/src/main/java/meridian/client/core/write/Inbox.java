package meridian.client.core.write;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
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
/// While a gateway waits to sign its next batch, writes pile up here without waking it.
public final class Inbox {
    /// The loop turns to its other work, such as certificates, after this much.
    static final int TURN_WEIGHT = 4096;

    /// A resting loop is woken for this much, so that little is left to do when the rest ends.
    private static final int WAKE_WEIGHT = 256;

    public interface Call {
        /// Roughly the number of operations that it holds.
        int weight();

        /// Whether it may wait for the next batch to be signed.
        boolean isPatient();

        void run();

        /// Called on any thread, in place of [#run], with one of [Reasons].
        void turnAway(String reason);
    }

    private final Loop loop;
    private final int maxWeight;

    private final Runnable afterTurn;
    private final Queue<Call> calls = new ConcurrentLinkedQueue<>();
    private final AtomicInteger weight = new AtomicInteger();
    private final AtomicBoolean turnPlanned = new AtomicBoolean();
    private final AtomicInteger rests = new AtomicInteger();
    private volatile boolean closed;

    public Inbox(Loop loop, ClientSettings settings, Runnable afterTurn) {
        this.loop = loop;
        maxWeight = settings.maxQueuedOperations() + Writes.WAITING_BEYOND_QUEUE;

        this.afterTurn = afterTurn;
    }

    public void offer(Call call) {
        if (weight.get() > maxWeight) {
            call.turnAway(Reasons.OVERLOADED);
            return;
        }
        int waiting = weight.addAndGet(call.weight());
        calls.add(call);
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
            if (rests.decrementAndGet() == 0 && !calls.isEmpty()) planTurn();
        });
    }

    public void close() {
        closed = true;
        for (Call call = take(); call != null; call = take()) call.turnAway(Reasons.STOPPED);
    }

    private void planTurn() {
        if (turnPlanned.compareAndSet(false, true)) loop.post(this::turn);
    }

    private void turn() {
        runCalls();
        afterTurn.run();
        turnPlanned.set(false);
        // From a timer, so that what nodes have sent meanwhile comes first.
        if (!calls.isEmpty() && turnPlanned.compareAndSet(false, true)) loop.after(0, this::turn);
    }

    private void runCalls() {
        for (int done = 0; done < TURN_WEIGHT; ) {
            Call call = take();
            if (call == null) return;
            call.run();
            done += call.weight();
        }
    }

    private @Nullable Call take() {
        Call call = calls.poll();
        if (call != null) weight.addAndGet(-call.weight());
        return call;
    }
}
