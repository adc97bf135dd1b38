package meridian.transport.loop;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.function.DoubleSupplier;

/// For how long a process lets its letters, pages and batches gather: see
/// [meridian.protocol.port.Loop#busyTickNanos]. It is no time at all while its host has cores to spare. Once they are
/// short, work would wait for one anyway, and gathering it is what leaves some free. Any thread may call it.
final class Gathering {
    /// A payment makes about ten. A process with fewer is not what keeps its host busy, and would save it little.
    static final int MANY_JOBS_A_SECOND = 2000;

    private static final double BUSY = 0.5;
    private static final double NEARLY_FULL = 0.7;
    private static final long TICK_NANOS = Duration.ofMillis(12).toNanos();

    private final DoubleSupplier busyPart;
    private double lately;
    private volatile long tickNanos;

    /// @param busyPart of the host's cores since it was last asked, from 0 to 1, or negative if that is not known
    Gathering(DoubleSupplier busyPart) {
        this.busyPart = busyPart;
    }

    /// Or of the container's.
    static double busyPartOfHost() {
        return ManagementFactory.getOperatingSystemMXBean() instanceof OperatingSystemMXBean host
                ? host.getCpuLoad()
                : -1;
    }

    /// The shorter length divides the longer, so that processes with different ones still share ticks.
    long tickNanos() {
        return tickNanos;
    }

    /// For how long threads rest between rounds. It is zero unless the host is nearly full.
    long restNanos() {
        return tickNanos > TICK_NANOS ? TICK_NANOS / 2 : 0;
    }

    synchronized void review(double jobsPerSecond) {
        double now = jobsPerSecond < MANY_JOBS_A_SECOND ? 0 : busyPart.getAsDouble();
        // Gathering frees cores, which must not end it at once.
        if (now >= 0) lately += (now - lately) / (now > lately ? 2 : 8);
        tickNanos = lately < BUSY ? 0 : lately < NEARLY_FULL ? TICK_NANOS : 2 * TICK_NANOS;
    }
}
