package meridian.gateway.queue;

import java.lang.System.Logger.Level;
import meridian.client.UnavailableException;
import meridian.client.core.Gateway;
import meridian.protocol.port.GuardedLoop;
import meridian.protocol.port.Loop;

/// One life's share of the queue's loop. It runs nothing once that life has ended or a restart ceremony is known.
final class QueueLoop extends GuardedLoop {
    private static final System.Logger LOG = System.getLogger(QueueLoop.class.getName());
    private static final long QUIET_NANOS = 60_000_000_000L;

    private final Gateway gateway;
    private final Loop hub;
    private volatile boolean hasEnded;
    private long loggedNanos;

    /// @param hub a defect is thrown there, which ends the life
    QueueLoop(Loop shared, Gateway gateway, Loop hub) {
        super(shared);
        this.gateway = gateway;
        this.hub = hub;
        loggedNanos = shared.nanoTime() - QUIET_NANOS;
    }

    void end() {
        hasEnded = true;
    }

    /// Says whether the store has served it. Whatever it leaves undone is found again by a later scan.
    boolean tries(Runnable use) {
        try {
            use.run();
            return true;
        } catch (UnavailableException e) {
            if (nanoTime() - loggedNanos >= QUIET_NANOS) {
                loggedNanos = nanoTime();
                LOG.log(Level.WARNING, "the queue of payments has to wait: " + e.getMessage());
            }
            return false;
        }
    }

    @Override
    protected void run(Runnable task) {
        if (hasEnded || gateway.isOutdated()) return;
        try {
            task.run();
        } catch (RuntimeException e) {
            hasEnded = true;
            hub.post(() -> {
                throw e;
            });
        }
    }
}
