package meridian.testkit.live;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile;
import meridian.cli.cluster.ClusterFile.Entry;

/// A sandbox as one bank would have it after a ceremony, with only its own processes in reach.
final class OwnFolder {
    private OwnFolder() {}

    static Path of(Cluster sandbox, String bank, Path parent) throws IOException {
        Path folder = Files.createDirectory(parent.resolve(bank));
        ClusterFile own = sandbox.file().withGateways(sandbox.gatewaysOf(bank), List.of());
        for (Entry node : own.nodes()) {
            if (!node.bank().equals(bank)) own = own.withoutNode(node);
        }
        var cluster = new Cluster(folder, own);
        var names = Stream.concat(
                Stream.of("genesis.json", "banks"), cluster.processes().stream().map(Entry::name));
        for (String name : names.toList())
            Files.createSymbolicLink(folder.resolve(name), sandbox.dir().resolve(name));
        cluster.save();
        return folder;
    }
}
