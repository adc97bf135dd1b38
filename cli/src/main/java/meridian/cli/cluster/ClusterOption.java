package meridian.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/// The `--dir` option, as a picocli `@Mixin`.
public final class ClusterOption {
    static {
        // It takes a cold JVM as long as parsing the command line, and a restart waits for both.
        Thread.ofPlatform().name("preload").daemon().start(() -> Cluster.prepareToOpen());
    }

    @Option(names = "--dir", paramLabel = "D", description = "The cluster's folder (default: ${DEFAULT-VALUE}).")
    Path dir = Path.of("cluster");

    public Path dir() {
        return dir;
    }

    public Cluster open() throws IOException {
        return Cluster.open(dir);
    }
}
