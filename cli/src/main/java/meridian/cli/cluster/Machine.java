package meridian.cli.cluster;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/// The size of a host, within any limits of its container.
public record Machine(int cores, long memoryMebibytes) {
    private static final double STARVING_PROCESSES_PER_CORE = 2.5;
    private static final int ROOMY_CORES_PER_PROCESS = 4;

    public static Machine current() {
        var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        return new Machine(Runtime.getRuntime().availableProcessors(), system.getTotalMemorySize() >> 20);
    }

    /// Whether it is taken to exist for so few processes, which then use its memory and cores freely.
    boolean isRoomyFor(int processes) {
        return cores >= processes * ROOMY_CORES_PER_PROCESS;
    }

    /// Whether so many processes would keep it busy for minutes with their optimising compilers alone.
    boolean isStarvedBy(int processes) {
        return processes >= cores * STARVING_PROCESSES_PER_CORE;
    }
}
