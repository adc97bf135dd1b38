package meridian.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.ProcessBuilder.Redirect;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import meridian.cli.CommandFailure;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.protocol.json.Json;
import meridian.protocol.wire.MalformedException;

/// Starts, finds and stops the processes of a cluster that run on this machine. They outlive the command. One that
/// systemd runs is started and stopped through its [Unit].
public final class Processes {
    private static final Duration GRACE = Duration.ofSeconds(8);
    private static final Duration EXEC_PATIENCE = Duration.ofSeconds(2);
    private static final Duration POLL = Duration.ofMillis(20);
    private static final String STOPPING = "stopping: ";
    private static final int LOG_TAIL_BYTES = 4096;
    private static final int COMMAND_LINE_BYTES = 64 * 1024;

    private final Cluster cluster;

    public Processes(Cluster cluster) {
        this.cluster = cluster;
    }

    /// Starts a process that is not running.
    public void start(Entry process) throws IOException {
        Optional<Unit> unit = Unit.of(cluster, process);
        if (unit.isPresent()) Unit.start(List.of(unit.get()));
        else spawn(process);
    }

    /// Fails if systemd runs this process and would not let this user restart it. The process must be running.
    public void requireRestartable(Entry process) throws IOException {
        Unit.start(Unit.of(cluster, List.of(process)));
    }

    /// Notes the pid that a process is about to have.
    void expect(Entry process, long pid) throws IOException {
        Files.deleteIfExists(cluster.listeningFileOf(process));
        Files.writeString(pidFileOf(process), pid + "\n");
    }

    /// Starts a process as this one's child, and returns at once.
    Process spawn(Entry process) throws IOException {
        Files.deleteIfExists(cluster.listeningFileOf(process));
        // The child notes its pid too, since this command may be killed before it can.
        var words = new ArrayList<>(List.of(
                "sh",
                "-c",
                "echo $$ >\"$0.new\" && mv \"$0.new\" \"$0\"; exec \"$@\"",
                pidFileOf(process).toString()));
        words.addAll(JavaCommand.of(cluster, process));
        Process started = new ProcessBuilder(words)
                .directory(cluster.folderOf(process).toFile())
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(cluster.logOf(process).toFile()))
                .start();
        Files.writeString(pidFileOf(process), started.pid() + "\n");
        return started;
    }

    /// The running JVM. A pid file that names some other program counts for nothing.
    public Optional<ProcessHandle> find(Entry process) {
        try {
            String marker = JavaCommand.marker(cluster, process);
            return ProcessHandle.of(
                            Long.parseLong(Files.readString(pidFileOf(process)).strip()))
                    .filter(handle -> commandLineOf(handle).contains(marker));
        } catch (IOException | NumberFormatException noPid) {
            return Optional.empty();
        }
    }

    /// Linux shows none while a process replaces its program, as ours do twice on starting. Taking that for a stopped
    /// process would start a second copy. A process without memory is ending, or is the kernel's.
    static String commandLineOf(ProcessHandle handle) {
        long startNanos = System.nanoTime();
        while (true) {
            String line = commandLineNow(handle);
            if (!line.isEmpty() || !statusOf(handle).contains("VmSize:")) return line;
            if (System.nanoTime() - startNanos > EXEC_PATIENCE.toNanos()) return line;
            LockSupport.parkNanos(POLL.toNanos());
        }
    }

    /// One read gives the words of one program. The JDK reads in pieces, and so can join parts of two.
    private static String commandLineNow(ProcessHandle handle) {
        try (var words = FileChannel.open(Path.of("/proc", Long.toString(handle.pid()), "cmdline"))) {
            ByteBuffer line = ByteBuffer.allocate(COMMAND_LINE_BYTES);
            words.read(line);
            return new String(line.array(), 0, line.position(), UTF_8)
                    .replace('\0', ' ')
                    .strip();
        } catch (IOException goneOrNotLinux) {
            return handle.info().commandLine().orElse("");
        }
    }

    /// Ends a process as a crash would, and waits until it is gone.
    public void kill(Entry process) throws InterruptedException {
        kill(find(process).stream().toList());
    }

    /// Asks the processes to stop, kills those that do not, and returns how many were running.
    public int stop(List<Entry> processes) throws IOException, InterruptedException {
        // Gateways go first, since they finish their calls only while the ledger runs.
        Map<Boolean, List<Entry>> byKind =
                processes.stream().collect(Collectors.partitioningBy(process -> process.kind() == ProcessKind.GATEWAY));
        return stopTogether(byKind.getOrDefault(true, List.of())) + stopTogether(byKind.getOrDefault(false, List.of()));
    }

    private int stopTogether(List<Entry> processes) throws IOException, InterruptedException {
        List<ProcessHandle> running =
                processes.stream().flatMap(process -> find(process).stream()).toList();
        Unit.stop(Unit.of(cluster, processes));
        running.forEach(ProcessHandle::destroy);
        if (!awaitExit(running)) kill(running);
        for (Entry process : processes) Files.deleteIfExists(pidFileOf(process));
        return running.size();
    }

    /// Whether this host's nodes were stopped on purpose. One that crashes or is killed leaves its pid file behind.
    public boolean areNodesTakenDown() {
        List<Entry> nodes = cluster.nodes().stream()
                .filter(cluster.localProcesses()::contains)
                .toList();
        return !nodes.isEmpty() && nodes.stream().noneMatch(node -> Files.exists(pidFileOf(node)));
    }

    /// The reason that a process of this machine gave for stopping by itself, unless it has been started since.
    public Optional<String> whyItStopped(Entry process) {
        if (!Files.exists(pidFileOf(process)) || find(process).isPresent()) return Optional.empty();
        try {
            return Optional.of(lastMessage(process))
                    .filter(message -> message.startsWith(STOPPING))
                    .map(message -> message.substring(STOPPING.length()));
        } catch (IOException noLog) {
            return Optional.empty();
        }
    }

    /// The last line of the log, where a process that ends by itself gives its reason.
    public String lastWords(Entry process) throws IOException {
        return lastMessage(process).replaceFirst("^" + STOPPING, "");
    }

    private String lastMessage(Entry process) throws IOException {
        try (var log = new RandomAccessFile(cluster.logOf(process).toFile(), "r")) {
            var tail = new byte[(int) Math.min(log.length(), LOG_TAIL_BYTES)];
            log.seek(log.length() - tail.length);
            log.readFully(tail);
            return messageOf(new String(tail, UTF_8).strip().lines().reduce("it logged nothing", (_, last) -> last));
        }
    }

    /// Our own lines are JSON, and the JVM's are not.
    private static String messageOf(String line) {
        try {
            return Json.text(Json.parse(line.getBytes(UTF_8)), "message");
        } catch (MalformedException plainText) {
            return line;
        }
    }

    private static void kill(List<ProcessHandle> handles) throws InterruptedException {
        handles.forEach(ProcessHandle::destroyForcibly);
        if (!awaitExit(handles)) throw new CommandFailure("a process is still there after SIGKILL: " + handles);
    }

    private static boolean awaitExit(List<ProcessHandle> handles) throws InterruptedException {
        long startNanos = System.nanoTime();
        while (!handles.stream().allMatch(Processes::isGone)) {
            if (System.nanoTime() - startNanos > GRACE.toNanos()) return false;
            Thread.sleep(POLL);
        }
        return true;
    }

    /// Where nothing reaps orphans, as in many containers, a dead process stays "alive" for ever. It has let go of
    /// its ports and locks once it is a zombie with no other threads.
    private static boolean isGone(ProcessHandle handle) {
        if (!handle.isAlive()) return true;
        String status = statusOf(handle);
        return status.contains("State:\tZ") && status.contains("Threads:\t1\n");
    }

    private static String statusOf(ProcessHandle handle) {
        try {
            return Files.readString(Path.of("/proc", Long.toString(handle.pid()), "status"));
        } catch (IOException goneOrNotLinux) {
            return "";
        }
    }

    private Path pidFileOf(Entry process) {
        return cluster.dir().resolve(process.pidFile());
    }
}
