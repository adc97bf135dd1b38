package meridian.cli.cluster;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.cli.CommandFailure;
import meridian.cli.Terminal;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.node.HeapLabel;
import meridian.server.process.LateNiceness;
import meridian.transport.process.StartupException;

/// The command line that runs one of a cluster's processes.
final class JavaCommand {
    private static final String JAVA =
            Path.of(System.getProperty("java.home"), "bin", "java").toString();
    private static final String COMMAND_MAIN = "meridian.cli.Main";
    private static final String NODE_MAIN = "meridian.node.NodeMain";
    private static final String GATEWAY_MAIN = "meridian.gateway.GatewayMain";
    private static final String DRILL_MAIN = "meridian.testkit.adversary.HostileNode";

    private JavaCommand() {}

    /// In a session of its own, so that it outlives this command and its terminal.
    static List<String> of(Cluster cluster, Entry process) throws IOException {
        return detached(words(cluster, process, false));
    }

    /// For a supervisor.
    static List<String> inForeground(Cluster cluster, Entry process) throws IOException {
        return words(cluster, process, true);
    }

    private static List<String> words(Cluster cluster, Entry process, boolean isSupervised) throws IOException {
        int neighbours = cluster.processesOn(process.host()).size();
        long needed = neededMebibytes(cluster, process);
        var flags = new JvmFlags(process.kind(), cluster.file().accounts(), needed, Machine.current(), neighbours);
        boolean isGateway = process.kind() == ProcessKind.GATEWAY;
        boolean isDrill = cluster.file().drill() && !isGateway;
        String variable = isGateway ? "MERIDIAN_GATEWAY_OPTS" : "MERIDIAN_NODE_OPTS";
        OwnFlags own = OwnFlags.in(variable);
        // A sandbox's heaps together may exceed its machine, since they grow only with the state.
        if ((isSupervised || neighbours == 1) && !own.limitsTheHeap())
            flags.requireMemory(process.name()).ifPresent(Terminal::note);
        // A supervisor may take the log itself, and every start would then look like the first.
        boolean isFirstStart = !isSupervised && !Files.exists(cluster.logOf(process));
        var ours = new ArrayList<>(isFirstStart ? flags.listForFirstStart() : flags.list());
        StartupCache.ofThisBuild().ifPresent(cache -> ours.addAll(cache.flags(flags.hashesOnVectors())));

        List<String> words = niced(Priority.niceness(cluster, process));
        words.addAll(List.of(JAVA, marker(cluster, process)));
        words.addAll(own.leaveOf(ours));
        if (Files.isWritable(cluster.folderOf(process)))
            words.add("-Dmeridian.listening=" + cluster.listeningFileOf(process));
        List<ProcessKind> kinds =
                cluster.processesOn(process.host()).stream().map(Entry::kind).toList();
        int lateNiceness = Priority.lateNiceness(process.kind(), kinds, Machine.current());
        if (lateNiceness > 0) words.add("-D" + LateNiceness.STEPS + "=" + lateNiceness);
        words.addAll(unpackedLibraries());
        words.addAll(OwnFlags.wordsIn(variable));
        words.addAll(List.of("-cp", classPath(isDrill ? "testkit" : "product")));
        words.add(isGateway ? GATEWAY_MAIN : isDrill ? DRILL_MAIN : NODE_MAIN);
        words.add(cluster.settingsOf(process).toString());
        return words;
    }

    /// A restart waits for this, so the genesis is read only for a node that has never run.
    private static long neededMebibytes(Cluster cluster, Entry process) throws IOException {
        if (process.kind() == ProcessKind.GATEWAY) return 0;
        Path data;
        try {
            data = cluster.dataOf(process);
        } catch (StartupException _) {
            // The node names the mistake when it starts, and the other processes must start all the same.
            return 0;
        }
        OptionalLong labelled = HeapLabel.labelled(data);
        return labelled.isPresent() ? labelled.getAsLong() : HeapLabel.neededMebibytes(data, cluster.genesis());
    }

    /// A JVM with the product's class path.
    static List<String> product(List<String> flags, String... mainAndArguments) throws IOException {
        var words = new ArrayList<>(List.of(JAVA));
        words.addAll(flags);
        words.addAll(List.of("-cp", classPath("product")));
        words.addAll(List.of(mainAndArguments));
        return words;
    }

    /// Runs a command of this build that outlives this one, and gives way to everything else.
    static List<String> inBackground(String command) throws IOException {
        List<String> inherited = Stream.of("meridian.dist", "meridian.cache")
                .map(name -> "-D" + name + "=" + System.getProperty(name))
                .toList();
        List<String> words = niced(Priority.BACKGROUND);
        words.addAll(product(inherited, COMMAND_MAIN, command));
        return detached(words);
    }

    /// Both wrappers replace themselves with the JVM, so the pid stays the same.
    private static List<String> detached(List<String> words) {
        if (isInstalled("setsid")) words.addFirst("setsid");
        return words;
    }

    private static List<String> niced(int niceness) {
        var words = new ArrayList<String>();
        if (isInstalled("nice")) words.addAll(List.of("nice", "-n", "" + niceness));
        return words;
    }

    /// Tells our process from a stranger that has since been given its pid.
    static String marker(Cluster cluster, Entry process) {
        return "-Dmeridian.process=" + cluster.folderOf(process) + "/";
    }

    private static String classPath(String build) throws IOException {
        String dist = System.getProperty("meridian.dist");
        if (dist == null) return System.getProperty("java.class.path"); // Under Maven or an IDE.
        Path list = Path.of(dist, build + ".classpath");
        if (!Files.exists(list)) throw new CommandFailure("the " + build + " build is not installed in " + dist);
        return Files.readAllLines(list).stream()
                .map(jar -> Path.of(dist, "lib", jar).toString())
                .collect(Collectors.joining(File.pathSeparator));
    }

    /// Without these flags each library unpacks a private copy of itself into the temporary folder at every start.
    private static List<String> unpackedLibraries() {
        String dist = System.getProperty("meridian.dist");
        if (dist == null || !Files.isDirectory(Path.of(dist, "native"))) return List.of();
        Path folder = Path.of(dist, "native");
        return List.of(
                "-Djava.library.path=" + folder,
                "-Dcom.amazon.corretto.crypto.provider.useExternalLib="
                        + Files.exists(folder.resolve(System.mapLibraryName("amazonCorrettoCryptoProvider"))));
    }

    private static boolean isInstalled(String program) {
        return Arrays.stream(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator, -1))
                .anyMatch(folder -> Files.isExecutable(Path.of(folder, program)));
    }
}
