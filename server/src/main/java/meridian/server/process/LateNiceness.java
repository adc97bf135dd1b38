package meridian.server.process;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;

/// Has a process on Linux give way to its neighbours, once its start is over. Until then banks may be waiting for it,
/// and an ordinary user cannot take a niceness back. See `journal/who-gets-the-cores.md`.
public final class LateNiceness {
    /// The property that says by how much.
    public static final String STEPS = "meridian.lateNiceness";

    static final String AFTER_SECONDS = "meridian.lateNicenessAfterSeconds";

    private static final System.Logger LOG = System.getLogger(LateNiceness.class.getName());
    private static final Path SELF = Path.of("/proc/self");
    private static final long START_SECONDS = 20;
    private static final int NICEST = 19;
    private static final int PRIO_PROCESS = 0;

    /// Fields of `/proc/self/stat`, counted from the one after the name.
    private static final int SESSION = 3;

    private static final int NICENESS = 16;

    /// The kernel lets an ordinary user change ten sessions a second, and a host's processes all ask at once.
    private static final int SESSION_TRIES = 300;

    private static final Duration SESSION_RETRY = Duration.ofMillis(100);

    private LateNiceness() {}

    static void start() {
        int steps = Integer.getInteger(STEPS, 0);
        if (steps <= 0 || !Files.exists(SELF)) return;
        Thread.ofPlatform().name("give-way").daemon().start(() -> {
            try {
                Thread.sleep(Duration.ofSeconds(Long.getLong(AFTER_SECONDS, START_SECONDS)));
                int niceness = Math.min(NICEST, stat(NICENESS) + steps);
                applyToThreads(niceness);
                applyToSession(niceness);
            } catch (Throwable e) {
                LOG.log(Level.WARNING, "could not give way to the gateways, which may refuse an overload slowly: " + e);
            }
        });
    }

    /// Each thread has its own, and passes it on to those that it starts meanwhile.
    @SuppressWarnings("restricted")
    private static void applyToThreads(int niceness) throws Throwable {
        Linker linker = Linker.nativeLinker();
        MethodHandle setPriority = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("setpriority"),
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
        var done = new HashSet<Integer>();
        for (List<Integer> threads = threads(); done.addAll(threads); threads = threads()) {
            for (int thread : threads) {
                // It fails for a thread that has just ended.
                int _ = (int) setPriority.invokeExact(PRIO_PROCESS, thread, niceness);
            }
        }
    }

    private static List<Integer> threads() throws IOException {
        try (Stream<Path> folders = Files.list(SELF.resolve("task"))) {
            return folders.map(folder -> Integer.valueOf(folder.getFileName().toString()))
                    .toList();
        }
    }

    /// Linux may share the CPU between sessions first. One that this process does not lead is the user's terminal.
    private static void applyToSession(int niceness) throws IOException, InterruptedException {
        Path group = SELF.resolve("autogroup");
        if (stat(SESSION) != ProcessHandle.current().pid() || !Files.isWritable(group)) return;
        for (int tries = 1; ; tries++) {
            try {
                Files.writeString(group, Integer.toString(niceness));
                return;
            } catch (IOException tooSoon) {
                if (tries == SESSION_TRIES) throw tooSoon;
                Thread.sleep(SESSION_RETRY);
            }
        }
    }

    private static int stat(int field) throws IOException {
        String all = Files.readString(SELF.resolve("stat"));
        return Integer.parseInt(all.substring(all.lastIndexOf(") ") + 2).split(" ", -1)[field]);
    }
}
