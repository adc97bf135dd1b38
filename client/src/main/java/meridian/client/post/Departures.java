package meridian.client.post;

import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.SequencedSet;
import meridian.protocol.port.Loop;

/// Has the frames of all of a gateway's lines leave together, so that they share a packet to each relay.
final class Departures {
    /// Each packet wakes a relay and other gateways, so letters gather for this long after one.
    private static final long GATHERING_NANOS = 4_000_000;

    private final Loop loop;
    private final SequencedSet<Line> due = new LinkedHashSet<>();
    private final Queue<Runnable> lastCalls = new ArrayDeque<>();
    private long nextNanos;
    private boolean isPlanned;

    Departures(Loop loop) {
        this.loop = loop;
        nextNanos = loop.nanoTime();
    }

    void plan(Line line) {
        due.add(line);
        planLeaving();
    }

    void before(Runnable task) {
        lastCalls.add(task);
        planLeaving();
    }

    private void planLeaving() {
        if (isPlanned) return;
        isPlanned = true;
        // In a busy process, the frames of all its banks share those packets.
        long tickNanos = loop.busyTickNanos();
        loop.after(tickNanos > 0 ? loop.untilTick(tickNanos) : Math.max(0, nextNanos - loop.nanoTime()), this::leave);
    }

    private void leave() {
        while (!lastCalls.isEmpty()) lastCalls.remove().run();
        isPlanned = false;
        nextNanos = loop.nanoTime() + GATHERING_NANOS;
        while (!due.isEmpty()) due.removeFirst().flush();
    }
}
