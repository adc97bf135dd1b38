package meridian.gateway.shard;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import meridian.protocol.port.Loop;

/// Gives events to one worker on one loop, in *turns*. A turn takes all events that have gathered, in the order sent,
/// and ends with one flush. It never waits for more, so an idle shard adds no wait and a busy one has long turns.
///
/// @param <E> the events
public final class Shard<E> {
    /// Both calls come on the shard's loop.
    public interface Worker<E> {
        /// Changes the worker's state, and notes what is to be done about it.
        void take(E event);

        /// Does all that the turn has noted.
        void flush();
    }

    private final Loop loop;
    private final Worker<E> worker;
    private final Deadlines<E> deadlines;
    private List<E> gathered = new ArrayList<>();

    public Shard(Loop loop, Worker<E> worker) {
        this.loop = loop;
        this.worker = worker;
        deadlines = new Deadlines<>(loop, this::runOut);
    }

    /// Any thread may call it. An event that the worker sends itself comes in the next turn.
    public void send(E event) {
        sendAll(List.of(event));
    }

    /// As [#send], and all come in one turn.
    public void sendAll(Collection<? extends E> events) {
        if (!events.isEmpty() && gather(events)) loop.post(this::turn);
    }

    /// Has the event taken after the delay, and up to [Deadlines#GRAIN_NANOS] later. Call it on the shard's loop.
    public Deadline<E> after(long delayNanos, E event) {
        return deadlines.add(delayNanos, event);
    }

    public Deadline<E> after(Duration delay, E event) {
        return after(delay.toNanos(), event);
    }

    public Loop loop() {
        return loop;
    }

    /// @return whether no turn was to come yet
    private synchronized boolean gather(Collection<? extends E> events) {
        boolean wasIdle = gathered.isEmpty();
        gathered.addAll(events);
        return wasIdle;
    }

    private synchronized List<E> takeGathered() {
        List<E> events = gathered;
        gathered = new ArrayList<>();
        return events;
    }

    private void turn() {
        List<E> events = takeGathered();
        events.forEach(worker::take);
        if (!events.isEmpty()) worker.flush();
    }

    /// What has gathered goes first, so that after a pause no deadline overtakes the event that cancels it.
    private void runOut() {
        long nowNanos = loop.nanoTime();
        takeGathered().forEach(worker::take);
        deadlines.takeDue(nowNanos, worker::take);
        worker.flush();
    }
}
