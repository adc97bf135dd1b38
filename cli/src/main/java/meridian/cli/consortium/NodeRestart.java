package meridian.cli.consortium;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.Processes;
import meridian.cli.cluster.Startup;
import meridian.transport.process.DurableFiles;

/// Stops a node and starts it. A file notes that meanwhile, or a command that was killed would leave a node that looks
/// as if its operator had stopped it.
record NodeRestart(Cluster cluster, Entry node) {
    void run() throws IOException, InterruptedException {
        DurableFiles.replace(note(), new byte[0]);
        new Processes(cluster).stop(List.of(node));
        new Startup(cluster).startListening(List.of(node));
        DurableFiles.delete(note());
    }

    boolean isUnfinished() {
        return Files.exists(note());
    }

    private Path note() {
        return cluster.settingsOf(node).resolveSibling("restarting");
    }
}
