package meridian.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import meridian.cli.Terminal;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.transport.process.DurableFiles;

/// The folders of nodes that have left the layout. They are set aside and never deleted, which frees their names.
public final class RemovedNodes {
    private static final String SUFFIX = ".removed-";

    private RemovedNodes() {}

    /// Stops the node, and takes it out of the layout. Running it again finishes it.
    public static void drop(Cluster cluster, Entry node) throws IOException, InterruptedException {
        new Processes(cluster).stop(List.of(node));
        setAside(cluster, node.name());
        new Cluster(cluster.dir(), cluster.file().withoutNode(node)).save();
    }

    public static void setAside(Cluster cluster, String node) throws IOException {
        Path folder = cluster.dir().resolve(node);
        if (!Files.exists(folder)) return;
        Path aside = folder.resolveSibling(node + SUFFIX + System.currentTimeMillis());
        DurableFiles.move(folder, aside);
        Terminal.note("The folder of " + node + " is kept in " + aside);
    }

    public static boolean has(Cluster cluster, String name) {
        String[] files = cluster.dir().toFile().list((_, file) -> file.startsWith(name + SUFFIX));
        return files != null
                && files.length > 0
                && cluster.nodes().stream().noneMatch(node -> node.name().equals(name));
    }
}
