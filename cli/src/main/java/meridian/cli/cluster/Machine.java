package meridian.cli.cluster;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/// The size of a host, within any limits of its container.
public record Machine(int cores, long memoryMebibytes) {
    private static final double STARVING_PROCESSES_PER_CORE = 2.5;
    private static final int ROOMY_CORES_PER_PROCESS = 4;

    /// Asking takes a cold JVM a twentieth of a second, and reads a dozen files each time.
    private static final class Current {
        static final Machine MACHINE = measure();
    }

    public static Machine current() {
        return Current.MACHINE;
    }

    private static Machine measure() {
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
