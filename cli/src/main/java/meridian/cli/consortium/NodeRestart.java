package meridian.cli.consortium;

import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import meridian.cli.Terminal;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.Processes;
import meridian.cli.cluster.Startup;
import meridian.transport.process.DurableFiles;

/// Stops a node and starts it. A file notes that meanwhile, or a command that was killed would leave a node that looks
/// as if its operator had stopped it.
record NodeRestart(Cluster cluster, Entry node) {
    /// The second's wait is for whatever carries the command's exit code out of the container.
    private static final String STOP_AFTERWARDS = "while kill -0 $0; do sleep 0.1; done; sleep 1; kill $1";

    /// The programs that a container engine puts in front of a container's own, and that end when it does.
    private static final List<String> INITS =
            List.of("tini", "tini-static", "docker-init", "dumb-init", "catatonit", "podman-init");

    /// Restarts the node if it runs, or did when an earlier restart began. Returns false if that can come only after
    /// this command, which must then end at once.
    ///
    /// @param wasRunning when this command began
    boolean run(boolean wasRunning) throws IOException, InterruptedException {
        Optional<ProcessHandle> process = new Processes(cluster).find(node);
        if (process.filter(NodeRestart::holdsUpThisContainer).isPresent()) {
            stopAfterThisCommand(process.get());
            return false;
        }
        if (process.isEmpty() && answers()) {
            Terminal.note(node
                    + " runs out of this command's reach, as in another container. It is cut off until you restart it");
            return false;
        }
        if (process.isEmpty() && !wasRunning && !isUnfinished()) return true;
        DurableFiles.replace(note(), new byte[0]);
        new Processes(cluster).stop(List.of(node));
        new Startup(cluster).startListening(List.of(node));
        DurableFiles.delete(note());
        return true;
    }

    /// Starts the node if a command that was killed has left it down.
    void finishAnyEarlier() throws IOException, InterruptedException {
        if (isUnfinished() && new Processes(cluster).find(node).isEmpty()) run(false);
    }

    private boolean answers() throws IOException {
        try (var nodes = new OwnNodes(cluster)) {
            return nodes.overviewOf(node).isPresent();
        }
    }

    private boolean isUnfinished() {
        return Files.exists(note());
    }

    /// Whether its end would be that of every process here, this one included.
    private static boolean holdsUpThisContainer(ProcessHandle process) {
        return process.pid() == 1
                || process.parent()
                        .filter(parent -> parent.pid() == 1)
                        .filter(first -> first.children()
                                        .mapToLong(ProcessHandle::pid)
                                        .min()
                                        .orElse(0)
                                == process.pid())
                        .flatMap(first -> first.info().command())
                        .filter(program ->
                                INITS.contains(String.valueOf(Path.of(program).getFileName())))
                        .isPresent();
    }

    private void stopAfterThisCommand(ProcessHandle process) throws IOException {
        String self = Long.toString(ProcessHandle.current().pid());
        new ProcessBuilder("sh", "-c", STOP_AFTERWARDS, self, Long.toString(process.pid()))
                .redirectInput(new File("/dev/null"))
                .redirectOutput(Redirect.DISCARD)
                .redirectError(Redirect.DISCARD)
                .start();
        Terminal.note(node + " is this container's main process. It stops in a second, and has the change once the"
                + " container is started again");
    }

    private Path note() {
        return cluster.settingsOf(node).resolveSibling("restarting");
    }
}
