package meridian.cli.cluster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import meridian.cli.CommandFailure;
import meridian.server.process.LastingLogs;
import meridian.server.process.LateOptimising;

/// The JVM flags for one process: its role's set for a host of its own or for a shared one, or the sandbox's small set.
/// The size of the ledger decides only the heap.
///
/// @param accounts those of the genesis, by which the heap that a node starts with is sized
/// @param neededMebibytes what a node's heap must be able to grow to: see [meridian.node.HeapLabel]
/// @param neighbours how many of the cluster's processes run on the host, this one included
record JvmFlags(ProcessKind kind, long accounts, long neededMebibytes, Machine machine, int neighbours) {
    /// Balances, their index and the state tree.
    private static final long STATE_BYTES_PER_ACCOUNT = 30;

    /// The serial collector does not count one of its survivor spaces as heap.
    private static final long UNCOUNTED_MEBIBYTES = 64;

    private static final int SMALL_CORES = 4;

    private static final long MAX_ROOMY_HEAP_MEBIBYTES = 4 * 1024;
    private static final long MAX_ROOMY_SLACK_MEBIBYTES = 3 * 1024;

    private static final long MAX_GATEWAY_HEAP_MEBIBYTES = 2816;

    private static final String NO_OPTIMISING_COMPILER = "-XX:TieredStopAtLevel=1";
    private static final String VECTOR_MODULE = "--add-modules=jdk.incubator.vector";
    private static final String TOUCH_FIRST = "-XX:+AlwaysPreTouch";
    private static final String TOUCH_WHILE_SERVING = "-Dmeridian.touchHeap=true";
    /// After a blackout, a shared host has no CPU to spare for about this long.
    private static final String TOUCH_AFTER_RESTART = "-Dmeridian.touchHeapAfterSeconds=20";
    /// The compilers leave tens of megabytes with the C library, and a gateway's index hundreds.
    private static final String TRIM_REGULARLY = "-XX:TrimNativeHeapInterval=30000";
    private static final String ZGC = "-XX:+UseZGC";
    private static final boolean IS_LINUX = "Linux".equals(System.getProperty("os.name"));

    /// The optimising compiler inlines less, which leaves it a third of its work. See `journal/cold-messages.md`.
    private static final List<String> CHEAP_OPTIMISING =
            List.of("-XX:FreqInlineSize=60", "-XX:InlineSmallCode=500", "-XX:MaxInlineLevel=6");

    /// So does the quick one, so that both get through a process's hot code sooner on a small share of a core. Their
    /// thresholds stay as usual: higher ones leave code that runs once a block slow for many minutes.
    private static final List<String> CHEAP_COMPILING = Stream.concat(
                    Stream.of("-XX:C1MaxInlineSize=10", "-XX:C1InlineStackLimit=2"), CHEAP_OPTIMISING.stream())
            .toList();

    /// A gateway's cost grows with its calls, so it is compiled while those are still few. Once it is overloaded, its
    /// compilers wait for a core behind all its other threads, and that keeps it overloaded.
    private static final String EARLY_COMPILING = "-XX:CompileThresholdScaling=0.25";

    /// Threads share the CPU evenly, so a lone compiler gets a tenth of a gateway that is overloaded, and is busy for a
    /// minute. The JVM starts the others only while much waits to be compiled.
    /// See `journal/three-times-the-load.md`.
    private static final int COMPILERS_OF_A_GATEWAY = 9;

    /// A restart hashes and unpacks hundreds of megabytes, ten times slower until these methods are optimised. So they
    /// are exempt from [LateOptimising], and a thread that needs the innermost leaves its CPU to the compiler.
    private static final List<String> HASHING_FIRST = Stream.of(
                    "quiet",
                    "BackgroundCompilation,sun.security.provider.SHA2::implCompress,false",
                    "BackgroundCompilation,meridian.replica.storage.ChunkPacking::unpack,false",
                    "CompileThresholdScaling,sun.security.provider.SHA2::implCompress,0.05",
                    "CompileThresholdScaling,sun.security.provider.SHA2::implDigest,0.05",
                    "CompileThresholdScaling,sun.security.provider.DigestBase::*,0.05",
                    "CompileThresholdScaling,meridian.protocol.crypto.BulkHasher$OneByOne::add,0.05",
                    "CompileThresholdScaling,meridian.replica.storage.ChunkPacking::unpack,0.05")
            .map("-XX:CompileCommand="::concat)
            .toList();

    /// For a watcher, which keeps nobody waiting. The compilers wait for five and ten times their usual counts, at
    /// which they took a sixth of its first minute.
    private static final List<String> LATE_COMPILING = List.of(
            "-XX:Tier3InvocationThreshold=1000",
            "-XX:Tier3MinInvocationThreshold=500",
            "-XX:Tier3CompileThreshold=8000",
            "-XX:Tier4InvocationThreshold=50000",
            "-XX:Tier4MinInvocationThreshold=6000",
            "-XX:Tier4CompileThreshold=150000",
            "-XX:Tier4BackEdgeThreshold=400000",
            "-XX:C1MaxInlineSize=10",
            "-XX:C1InlineStackLimit=2");

    /// The optimising compiler keeps branches that have never been taken. Otherwise a node's first view change
    /// or swap throws its hot methods away, just when banks are waiting. It costs a node about a tenth more CPU.
    /// A gateway would pay more, and has little code that a swap touches: see `journal/flags-of-a-gateway.md`.
    private static final List<String> COMPILE_RARE_BRANCHES = List.of(
            "-XX:PerMethodTrapLimit=0",
            "-XX:PerBytecodeTrapLimit=0",
            // Guesses at types, and at the branches of a record's equals, have limits of their own.
            "-XX:-UseTypeSpeculation",
            "-Djava.lang.invoke.MethodHandle.PROFILE_GWT=false");

    private static final List<String> COMMON = List.of(
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-XX:+ExitOnOutOfMemoryError",
            // The shared-memory file for jstat is written during pauses, and can wait on a busy disk.
            "-XX:+PerfDisableSharedMem",
            "-XX:+UseCompactObjectHeaders",
            // Otherwise a log that nobody reads would hold the JVM's own lines, and every thread with them.
            "-Xlog:async",
            "-Djava.util.logging.manager=" + LastingLogs.class.getName(),
            // Netty would set up the flight recorder at every start, for events about its buffers.
            "-Dio.netty.jfr.enabled=false",
            // Its sampled stack traces are 1% of the threads that banks wait for.
            "-Dio.netty.leakDetection.level=disabled");

    List<String> list() {
        var flags = new ArrayList<>(COMMON);
        long usual = usualMebibytes();
        flags.addAll(isRoomy() ? roomy(usual) : isSmall() ? small(usual) : shared(usual));
        if (hashesOnVectors()) flags.add(VECTOR_MODULE);
        return flags;
    }

    /// No bank waits for a first start, so a fixed heap is touched before it serves. Memory that a virtual machine has
    /// never used takes seconds for each gigabyte, which would otherwise come out of its first minute of load.
    List<String> listForFirstStart() {
        var flags = new ArrayList<>(list());
        if (isRoomy()) Collections.replaceAll(flags, TOUCH_WHILE_SERVING, TOUCH_FIRST);
        return flags;
    }

    /// Fails unless the host's memory can hold the ledger as it was founded. Returns a warning if it cannot hold all
    /// that the banks may add: such a node runs, with a heap that grows only as it must.
    Optional<String> requireMemory(String process) {
        long room = roomForHeap(machine.memoryMebibytes());
        if (room >= leastMebibytes()) return Optional.empty();
        String need = process + " needs " + limitFor(leastMebibytes()) + " MiB of memory for a heap of "
                + leastMebibytes() + ", and this host or container allows " + machine.memoryMebibytes();
        if (kind == ProcessKind.GATEWAY || room < 256 + stateMebibytes() * 4)
            throw new CommandFailure("memory_too_small: " + need);
        return Optional.of("If the banks grow the state as far as they may, " + need);
    }

    private long limitFor(long heapMebibytes) {
        return LongStream.iterate(0, mebibytes -> mebibytes + 128)
                .filter(mebibytes -> roomForHeap(mebibytes) >= heapMebibytes)
                .findFirst()
                .orElseThrow();
    }

    /// The rest is for the JVM itself and the sockets' buffers, and at a gateway for its indexes too.
    private long roomForHeap(long memoryMebibytes) {
        return kind == ProcessKind.GATEWAY ? memoryMebibytes / 2 : memoryMebibytes - Math.max(512, memoryMebibytes / 8);
    }

    private long leastMebibytes() {
        return kind == ProcessKind.GATEWAY ? usualMebibytes() / 2 : neededMebibytes + UNCOUNTED_MEBIBYTES;
    }

    private long usualMebibytes() {
        return kind == ProcessKind.GATEWAY ? 384 : 256 + stateMebibytes() * 8 / 5;
    }

    private long withinMemory(long heapMebibytes) {
        return Math.max(leastMebibytes(), Math.min(heapMebibytes, roomForHeap(machine.memoryMebibytes())));
    }

    private long ownRoomMebibytes() {
        return roomForHeap(machine.memoryMebibytes() / neighbours);
    }

    /// It saves a tenth of a core, but compiling it adds over a second to a restart. On a shared host that pays only
    /// for a watcher, which hashes most and keeps nobody waiting.
    boolean hashesOnVectors() {
        return kind != ProcessKind.GATEWAY && (isRoomy() || (kind == ProcessKind.WATCHER && !isSmall()));
    }

    /// For making the start-up cache, whose objects must be laid out as in every JVM that reads it.
    static List<String> forCache(String... more) {
        var flags = new ArrayList<>(COMMON);
        flags.addAll(List.of("-XX:+UseG1GC", "-Xmx1g", "-XX:ActiveProcessorCount=2", NO_OPTIMISING_COMPILER));
        flags.addAll(List.of(more));
        return flags;
    }

    private List<String> shared(long usualMebibytes) {
        var flags = new ArrayList<>(
                switch (kind) {
                    case CORE, STANDBY -> thrifty(256 + stateMebibytes(), 1536 + stateMebibytes() * 4);
                    case GATEWAY -> thrifty(usualMebibytes / 2, MAX_GATEWAY_HEAP_MEBIBYTES);
                    case WATCHER -> compact();
                });
        int cores = Math.min(machine.cores(), kind == ProcessKind.WATCHER ? watcherCores() : 8);
        int compilers = kind == ProcessKind.GATEWAY ? COMPILERS_OF_A_GATEWAY : 2;
        flags.addAll(List.of("-XX:ActiveProcessorCount=" + cores, "-XX:CICompilerCount=" + compilers));
        flags.addAll(kind == ProcessKind.WATCHER ? LATE_COMPILING : CHEAP_COMPILING);
        if (IS_LINUX) flags.add(TRIM_REGULARLY);
        if (IS_LINUX && kind != ProcessKind.WATCHER) {
            flags.addAll(LateOptimising.flags());
            flags.addAll(HASHING_FIRST);
        }
        return flags;
    }

    /// Twice its share, so that it can make up for a pause while its neighbours have nothing to do.
    private int watcherCores() {
        return Math.max(2, 2 * machine.cores() / neighbours);
    }

    /// Its collectors fill all the heap that they may, so the neighbours' heaps must fit beside it.
    private boolean isRoomy() {
        return machine.isRoomyFor(neighbours) && ownRoomMebibytes() >= Math.max(leastMebibytes(), usualMebibytes());
    }

    /// A watcher must audit at the ledger's full rate, so it takes the small set only on the smallest machines.
    private boolean isSmall() {
        return machine.isStarvedBy(neighbours) && (kind != ProcessKind.WATCHER || machine.cores() <= SMALL_CORES);
    }

    /// No threads of the collector's own, and no memory touched before it is needed.
    private List<String> small(long usualMebibytes) {
        return List.of(
                "-XX:+UseSerialGC",
                "-Xmn32m",
                "-Xms96m",
                maxHeap(usualMebibytes * 2 + 1024),
                NO_OPTIMISING_COMPILER,
                "-Dmeridian.nativeDigest=true",
                "-XX:ActiveProcessorCount=1");
    }

    /// On a crowded host CPU and memory are scarcer than a pause is harmful. Shenandoah would fill all that it may.
    /// The low time ratio keeps G1 from using the room above the usual size until it must, and it then grows in
    /// small steps.
    private List<String> thrifty(long mebibytes, long maxMebibytes) {
        var flags = new ArrayList<>(List.of(
                "-XX:+UseG1GC",
                "-XX:MaxGCPauseMillis=10",
                "-XX:GCTimeRatio=3",
                "-XX:+UnlockExperimentalVMOptions",
                "-XX:G1ExpandByPercentOfAvailable=3",
                "-Xms" + Math.min(mebibytes, withinMemory(maxMebibytes)) + "m",
                maxHeap(maxMebibytes)));
        flags.addAll(
                IS_LINUX
                        ? List.of("-XX:+UseTransparentHugePages", TOUCH_WHILE_SERVING, TOUCH_AFTER_RESTART)
                        : List.of(TOUCH_FIRST));
        return flags;
    }

    /// What a collector needs above the state depends on the rate, and not on the size of the ledger. The launcher
    /// names the best short-pause collector that this JDK has. ZGC's heap is a file, which only the JVM can
    /// touch in advance.
    private List<String> roomy(long usualMebibytes) {
        long share = Math.min(machine.memoryMebibytes() / 4 / neighbours, MAX_ROOMY_HEAP_MEBIBYTES);
        long heap = Math.max(usualMebibytes + Math.min(usualMebibytes + 1024, MAX_ROOMY_SLACK_MEBIBYTES), share);
        heap = Math.min(heap, ownRoomMebibytes());
        var flags = new ArrayList<>(
                List.of(System.getProperty("meridian.collector", ZGC).split(" ")));
        flags.addAll(
                List.of(flags.contains(ZGC) ? TOUCH_FIRST : TOUCH_WHILE_SERVING, "-Xms" + heap + "m", maxHeap(heap)));
        if (kind != ProcessKind.WATCHER) {
            flags.addAll(CHEAP_OPTIMISING);
            flags.add("-Dmeridian.initializeClasses=true");
        }
        if (kind == ProcessKind.CORE || kind == ProcessKind.STANDBY) {
            flags.addAll(COMPILE_RARE_BRANCHES);
            flags.add("-Dmeridian.practise=true");
        }
        if (kind == ProcessKind.GATEWAY)
            flags.addAll(List.of(EARLY_COMPILING, "-XX:CICompilerCount=" + COMPILERS_OF_A_GATEWAY));
        if (IS_LINUX && kind == ProcessKind.GATEWAY) flags.add(TRIM_REGULARLY);
        return flags;
    }

    /// Nobody waits for a watcher, so it trades pauses for the collector with the least overhead.
    private List<String> compact() {
        var flags = new ArrayList<>(List.of(
                "-XX:+UseSerialGC",
                "-Xmn48m",
                "-Xms" + (96 + stateMebibytes() * 3 / 4) + "m",
                "-XX:MinHeapFreeRatio=10",
                "-XX:MaxHeapFreeRatio=25",
                maxHeap(256 + stateMebibytes() * 5 / 4),
                "-XX:ReservedCodeCacheSize=64m"));
        if (IS_LINUX) flags.add("-XX:+UseTransparentHugePages");
        return flags;
    }

    private String maxHeap(long usualMebibytes) {
        return "-Xmx" + withinMemory(usualMebibytes) + "m";
    }

    private long stateMebibytes() {
        return (accounts * STATE_BYTES_PER_ACCOUNT) >> 20;
    }
}
