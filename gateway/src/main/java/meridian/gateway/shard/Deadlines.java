package meridian.gateway.shard;

import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import meridian.protocol.port.Loop;

/// A shard's deadlines, in slots of time. A loop's timers cannot be cancelled, and nearly every deadline of a payment
/// is. So the loop has a timer only for the first slot that is in use.
final class Deadlines<E> {
    static final long GRAIN_NANOS = 4_000_000;

    private static final long LONGEST_NANOS = Long.MAX_VALUE / 4;

    private final Loop loop;
    private final Runnable onDue;
    private final long originNanos;
    private final TreeMap<Long, Deadline<E>> slots = new TreeMap<>();

    /// The slots that the loop has a timer for.
    private final TreeSet<Long> timed = new TreeSet<>();

    /// @param onDue is to call [#takeDue]
    Deadlines(Loop loop, Runnable onDue) {
        this.loop = loop;
        this.onDue = onDue;
        originNanos = loop.nanoTime();
    }

    Deadline<E> add(long delayNanos, E event) {
        long slot = (loop.nanoTime() - originNanos + Math.clamp(delayNanos, 0, LONGEST_NANOS)) / GRAIN_NANOS + 1;
        wakeFor(slot);
        return slots.computeIfAbsent(slot, _ -> new Deadline<>()).append(event);
    }

    /// The taker may add and cancel deadlines, also ones that are due.
    void takeDue(long nowNanos, Consumer<E> taker) {
        long present = (nowNanos - originNanos) / GRAIN_NANOS;
        while (!slots.isEmpty() && slots.firstKey() <= present) {
            Deadline<E> ring = slots.pollFirstEntry().getValue();
            for (E event = ring.poll(); event != null; event = ring.poll()) taker.accept(event);
        }
    }

    private void wakeFor(long slot) {
        if (!timed.isEmpty() && timed.first() <= slot) return;
        timed.add(slot);
        loop.after(slot * GRAIN_NANOS - (loop.nanoTime() - originNanos), () -> woken(slot));
    }

    private void woken(long slot) {
        onDue.run();
        timed.remove(slot);
        Map.Entry<Long, Deadline<E>> first = slots.firstEntry();
        while (first != null && first.getValue().isEmpty()) {
            slots.pollFirstEntry();
            first = slots.firstEntry();
        }
        if (first != null) wakeFor(first.getKey());
    }
}
