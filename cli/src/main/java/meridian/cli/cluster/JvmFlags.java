package meridian.cli.cluster;

import java.util.ArrayList;
import java.util.List;

/// The JVM flags for one process, from its kind, the size of the ledger and the room on its host.
///
/// @param neighbours how many of the cluster's processes run on the host, this one included
record JvmFlags(ProcessKind kind, long accounts, Machine machine, int neighbours) {
    /// Balances, their index and the state tree.
    private static final long STATE_BYTES_PER_ACCOUNT = 30;

    /// With this many cores for each process, a host is taken to exist for them, and they use its memory freely.
    private static final int ROOMY_CORES_PER_PROCESS = 4;

    private static final long MAX_ROOMY_HEAP_MEBIBYTES = 4 * 1024;

    List<String> list() {
        var flags = new ArrayList<>(List.of(
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-XX:+ExitOnOutOfMemoryError",
                // The shared-memory file for jstat is written during pauses, and can wait on a busy disk.
                "-XX:+PerfDisableSharedMem",
                "-XX:+UseCompactObjectHeaders"));
        flags.addAll(kind == ProcessKind.WATCHER && !isRoomy() ? compact() : shortPauses());
        if (kind != ProcessKind.GATEWAY) flags.add("--add-modules=jdk.incubator.vector");
        if (!isRoomy()) {
            int cores = Math.min(machine.cores(), kind == ProcessKind.WATCHER ? 2 : 8);
            flags.addAll(List.of("-XX:ActiveProcessorCount=" + cores, "-XX:CICompilerCount=2"));
        }
        return flags;
    }

    private boolean isRoomy() {
        return machine.cores() >= neighbours * ROOMY_CORES_PER_PROCESS;
    }

    /// A first touch of memory is slow, most of all in a virtual machine, so it is done before serving.
    private List<String> shortPauses() {
        long usual = kind == ProcessKind.GATEWAY ? 384 : 256 + stateMebibytes() * 8 / 5;
        if (isRoomy()) return roomy(usual);
        if (kind != ProcessKind.GATEWAY) return thrifty(256 + stateMebibytes() * 2);
        // ZGC keeps to the soft limit while it can. The room above it is there so that a burst never stalls a thread.
        return List.of(
                "-XX:+UseZGC",
                "-XX:+AlwaysPreTouch",
                "-Xms" + usual + "m",
                "-XX:SoftMaxHeapSize=" + usual + "m",
                "-Xmx" + (usual * 2 + 2048) + "m");
    }

    /// On a crowded host CPU is scarcer than a pause is harmful, since a quorum does not wait for one paused node.
    /// The low time ratio keeps G1 from using the room above the usual size until it must.
    private static List<String> thrifty(long usualMebibytes) {
        var flags = new ArrayList<>(List.of(
                "-XX:+UseG1GC",
                "-XX:MaxGCPauseMillis=10",
                "-XX:GCTimeRatio=3",
                "-XX:+AlwaysPreTouch",
                "-Xms" + usualMebibytes + "m",
                "-Xmx" + (usualMebibytes * 2 + 1024) + "m"));
        if ("Linux".equals(System.getProperty("os.name"))) flags.add("-XX:+UseTransparentHugePages");
        return flags;
    }

    /// The launcher names the best short-pause collector that this JDK has.
    private List<String> roomy(long usualMebibytes) {
        long share = Math.min(machine.memoryMebibytes() / 4 / neighbours, MAX_ROOMY_HEAP_MEBIBYTES);
        long heap = Math.max(usualMebibytes * 2 + 1024, share);
        var flags = new ArrayList<>(
                List.of(System.getProperty("meridian.collector", "-XX:+UseZGC").split(" ")));
        flags.addAll(List.of("-XX:+AlwaysPreTouch", "-Xms" + heap + "m", "-Xmx" + heap + "m"));
        return flags;
    }

    /// Nobody waits for a watcher, so it trades pauses for the collector with the least overhead.
    private List<String> compact() {
        return List.of(
                "-XX:+UseSerialGC",
                "-Xmn64m",
                "-Xms" + (96 + stateMebibytes()) + "m",
                "-Xmx" + (256 + stateMebibytes() * 5 / 4) + "m",
                "-XX:ReservedCodeCacheSize=64m");
    }

    private long stateMebibytes() {
        return (accounts * STATE_BYTES_PER_ACCOUNT) >> 20;
    }
}
