package meridian.protocol.witness;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import meridian.protocol.committee.Peer;
import meridian.protocol.flow.Mailbox;
import meridian.protocol.port.Loop;

/// Carries work from any thread to the witness's loop, and wakes that loop once for a whole gathering period. Waking a
/// thread costs more than filing a vote, and it would be paid by the threads that order blocks.
final class Inbox {
    private final Loop loop;
    private final Duration gather;
    private final Runnable afterwards;
    private final Senders senders;
    private final Mailbox<Object> mailbox;
    private final AtomicBoolean scheduled = new AtomicBoolean();

    /// @param afterwards runs on the loop after each group of tasks
    Inbox(Loop loop, WitnessSettings settings, Senders senders, Runnable afterwards) {
        this.loop = loop;
        this.gather = settings.gather();
        this.afterwards = afterwards;
        this.senders = senders;
        mailbox = new Mailbox<>(loop, this::shareOf, settings.retention());
    }

    /// Says whether the peer had room.
    ///
    /// @param heldBytes about how much memory the task keeps alive
    boolean offer(Peer from, long heldBytes, Runnable task) {
        boolean added = mailbox.add(from.principal(), heldBytes, task);
        if (added) schedule();
        return added;
    }

    /// The host's own word is never dropped.
    void add(Runnable task) {
        mailbox.add(this, 0, task, task);
        schedule();
    }

    private long shareOf(Object sender) {
        return sender instanceof Peer peer ? senders.shareOf(peer, mailbox.heldBytes()) : Long.MAX_VALUE;
    }

    private void schedule() {
        if (!scheduled.get() && scheduled.compareAndSet(false, true)) loop.after(gather, this::drain);
    }

    private void drain() {
        scheduled.set(false);
        mailbox.runWaiting();
        afterwards.run();
    }
}
