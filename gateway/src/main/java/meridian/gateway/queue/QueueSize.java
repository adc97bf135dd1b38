package meridian.gateway.queue;

/// How much waits in a bank's queue.
///
/// @param oldestMs for how long the payment has been due that has been so for longest, or 0
/// @param isHeld whether any waits for its release after a restart ceremony
public record QueueSize(long depth, long oldestMs, boolean isHeld) {
    static final QueueSize EMPTY = new QueueSize(0, 0, false);
}
