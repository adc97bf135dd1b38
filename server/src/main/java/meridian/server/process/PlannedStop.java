package meridian.server.process;

import java.lang.System.Logger.Level;
import java.time.Duration;

/// What a process does on SIGTERM before it ends. It only spares others a wait: the data needs nothing that it would
/// not get from `kill -9`, so whatever is not done in time is left.
public final class PlannedStop {
    private static final System.Logger LOG = System.getLogger(PlannedStop.class.getName());

    /// The rest of two seconds is for the log and for the JVM's own end.
    private static final Duration LIMIT = Duration.ofMillis(1600);

    private static volatile Runnable work = () -> {};

    private PlannedStop() {}

    /// Replaces what is done. Until the first call, the process ends at once.
    public static void does(Runnable leaving) {
        work = leaving;
    }

    static void install() {
        Runtime.getRuntime().addShutdownHook(Thread.ofPlatform().name("stop").unstarted(PlannedStop::run));
    }

    private static void run() {
        LOG.log(Level.INFO, "asked to stop");
        try {
            boolean isInTime =
                    Thread.ofPlatform().name("leaving").daemon().start(work).join(LIMIT);
            LOG.log(Level.INFO, isInTime ? "stopped" : "stopped before all was handed over");
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        JsonLog.flush();
    }
}
