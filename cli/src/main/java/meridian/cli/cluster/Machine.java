package meridian.cli.cluster;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/// The size of a host, within any limits of its container.
public record Machine(int cores, long memoryMebibytes) {
    private static final double STARVING_PROCESSES_PER_CORE = 2.5;

    public static Machine current() {
        var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        return new Machine(Runtime.getRuntime().availableProcessors(), system.getTotalMemorySize() >> 20);
    }

    /// Whether so many processes would keep it busy for minutes with their optimising compilers alone.
    boolean isStarvedBy(int processes) {
        return processes >= cores * STARVING_PROCESSES_PER_CORE;
    }
}
