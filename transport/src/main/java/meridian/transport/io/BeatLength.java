package meridian.transport.io;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.function.DoubleSupplier;

/// How long a [BeatPool]'s beats are. Long ones save CPU and short ones save time, so it goes by how busy the host's
/// cores are. Any thread may call it.
final class BeatLength {
    private static final double AMPLE = 0.3;
    private static final double SHORT_OF_CPU = 0.6;

    private final long usualNanos;
    private final DoubleSupplier busyPart;
    private double lately = (AMPLE + SHORT_OF_CPU) / 2;
    private volatile long nanos;

    /// @param busyPart of the host's cores since it was last asked, from 0 to 1, or negative if that is not known
    BeatLength(Duration usual, DoubleSupplier busyPart) {
        usualNanos = nanos = usual.toNanos();
        this.busyPart = busyPart;
    }

    /// Or of the container's.
    static double busyPartOfHost() {
        return ManagementFactory.getOperatingSystemMXBean() instanceof OperatingSystemMXBean host
                ? host.getCpuLoad()
                : -1;
    }

    /// Each length divides the longer ones, so that processes with different ones still share ticks.
    long nanos() {
        return nanos;
    }

    boolean isCpuShort() {
        return nanos > usualNanos;
    }

    synchronized void review() {
        double now = busyPart.getAsDouble();
        if (now >= 0) lately += (now - lately) / 2;
        nanos = lately < AMPLE ? usualNanos / 2 : lately < SHORT_OF_CPU ? usualNanos : 2 * usualNanos;
    }
}
