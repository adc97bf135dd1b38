package meridian.protocol.witness;

import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import meridian.protocol.committee.Peer;
import meridian.protocol.port.Loop;

/// Carries work from any thread to the witness's loop, and wakes that loop once for a whole gathering period. Waking a
/// thread costs more than filing a vote, and it would be paid by the threads that order blocks.
final class Inbox {

    private final Loop loop;
    private final Duration gather;
    private final Runnable afterwards;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final Predicate<Peer> isMember;
    private final Shares shares;
    private final AtomicBoolean scheduled = new AtomicBoolean();

    /// @param afterwards runs on the loop after each group of tasks
    Inbox(Loop loop, Duration gather, Predicate<Peer> isMember, Runnable afterwards) {
        this.isMember = isMember;
        this.shares = new Shares(isMember);
        this.loop = loop;
        this.gather = gather;
        this.afterwards = afterwards;
    }

    /// Drops the task if this peer has filled its share, unless it is a member, which could hide a vote that way. A
    /// member's task is then posted by itself, so that the network holds it against the sender and stops reading.
    ///
    /// @param heldBytes about how much memory the task keeps alive
    void offer(Peer from, long heldBytes, Runnable task) {
        if (shares.take(from, heldBytes)) add(task);
        else if (isMember.test(from)) loop.post(task);
    }

    void add(Runnable task) {
        tasks.add(task);
        if (!scheduled.get() && scheduled.compareAndSet(false, true)) loop.after(gather, this::drain);
    }

    private void drain() {
        scheduled.set(false);
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) task.run();
        shares.clear();
        afterwards.run();
    }
}
