package meridian.protocol.witness;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import meridian.protocol.flow.Mailbox;
import meridian.protocol.flow.TokenBucket;
import meridian.protocol.port.Loop;

/// What a witness asks of its host's stored blocks. Peers can cause these reads, so one is under way at a time, those
/// who caused them take turns, and together they get a twentieth of the storage loop's time.
final class Errands {
    private static final int MILLIS_PER_SECOND = 50;
    private static final Duration BURST = Duration.ofSeconds(2);

    /// A longer wait was the loop's other work, and not the errand's.
    private static final long MOST_MILLIS_EACH = 100;

    private static final int WAITING_EACH = 8;
    private static final Duration MAX_WAIT = Duration.ofSeconds(10);

    private final Loop loop;
    private final Host host;
    private final Mailbox<Object> waiting;
    private final TokenBucket time;
    private final Set<Object> subjects = new HashSet<>();
    private boolean underWay;

    Errands(Loop loop, Host host) {
        this.loop = loop;
        this.host = host;
        waiting = new Mailbox<>(loop, WAITING_EACH * Mailbox.MIN_TASK_BYTES, MAX_WAIT);
        time = new TokenBucket(MILLIS_PER_SECOND, BURST, loop.nanoTime());
    }

    void recall(Object cause, long height) {
        add(cause, height, done -> host.recall(height, done));
    }

    /// Queues an errand unless one with the same subject waits. It is given what to call, on any thread, once done.
    void add(Object cause, Object subject, Consumer<Runnable> errand) {
        if (subjects.contains(subject)) return;
        if (waiting.add(cause, 0, () -> begin(subject, errand), () -> subjects.remove(subject))) subjects.add(subject);
        runNext();
    }

    void runNext() {
        while (!underWay && !waiting.isEmpty() && time.hasTokens(loop.nanoTime())) waiting.runNext();
    }

    private void begin(Object subject, Consumer<Runnable> errand) {
        underWay = true;
        long beganNanos = loop.nanoTime();
        errand.accept(() -> {
            long millis = Math.clamp(Math.ceilDiv(loop.nanoTime() - beganNanos, 1_000_000), 1, MOST_MILLIS_EACH);
            loop.post(() -> {
                time.take(millis, loop.nanoTime());
                subjects.remove(subject);
                underWay = false;
                runNext();
            });
        });
    }
}
