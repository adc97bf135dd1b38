package meridian.cli.restart;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;

/// Nodes that stay stopped until this is closed.
final class StoppedNodes implements AutoCloseable {
    private final Cluster cluster;
    private final Map<String, StoppedNode> byName = new LinkedHashMap<>();

    StoppedNodes(Cluster cluster) {
        this.cluster = cluster;
    }

    StoppedNode hold(StoppedNode node) {
        byName.put(node.name(), node);
        return node;
    }

    StoppedNode stop(Entry node) throws IOException, InterruptedException {
        StoppedNode held = byName.get(node.name());
        return held == null ? hold(new StoppedNode(cluster, node)) : held;
    }

    @Override
    public void close() throws IOException {
        for (StoppedNode node : byName.values()) node.close();
    }
}
