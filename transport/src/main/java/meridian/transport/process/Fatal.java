package meridian.transport.process;

import java.lang.System.Logger.Level;
import meridian.protocol.crypto.KeyUnavailableException;

/// Ends the process. Nodes and gateways are built to survive `kill -9`, so there is nothing to tidy first, and a
/// process with a broken invariant must not run on while it tidies.
public final class Fatal {
    private static final System.Logger LOG = System.getLogger(Fatal.class.getName());
    private static final int EXIT_STATUS = 1;

    private Fatal() {}

    /// Logs `reason` as the process's last line, and halts.
    public static synchronized void stop(String reason) {
        LOG.log(Level.ERROR, "stopping: " + reason);
        Runtime.getRuntime().halt(EXIT_STATUS);
    }

    /// Stops because of an exception that nothing caught.
    public static synchronized void stop(Thread thread, Throwable failure) {
        try {
            if (failure instanceof StartupException || failure instanceof KeyUnavailableException)
                stop(String.valueOf(failure.getMessage()));
            LOG.log(Level.ERROR, "stopping: " + failure + " in thread " + thread.getName(), failure);
        } finally {
            Runtime.getRuntime().halt(EXIT_STATUS); // Also when logging fails for want of memory or disk.
        }
    }
}
