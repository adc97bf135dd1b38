package meridian.testkit.demo;

import com.google.auto.service.AutoService;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutionException;
import meridian.cli.Causes;
import meridian.cli.CommandFailure;
import meridian.cli.Subcommand;
import meridian.cli.Terminal;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.Machine;
import meridian.cli.cluster.Ports;
import meridian.cli.cluster.Processes;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@AutoService(Subcommand.class)
@Command(
        name = "demo",
        description = "Pay, reject, return, lose a node and catch a cheat, on a cluster sized to this machine.")
public final class DemoCommand implements Subcommand {
    private static final int PORTS_NEEDED = 200;

    @Option(names = "--dir", paramLabel = "D", description = "A new folder to keep the cluster's files in afterwards.")
    @Nullable
    Path keep;

    @Option(names = "--base-port", paramLabel = "P", description = "Default: the first free range from 9100.")
    @Nullable
    Integer basePort;

    @Option(names = "--small", description = "Run as few processes as it can, whatever the machine has room for.")
    boolean small;

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        if (keep != null && Cluster.existsIn(keep)) {
            throw new CommandFailure(keep + " already holds a cluster, and the demo makes its own");
        }
        Path dir = keep != null ? keep : Files.createTempDirectory("meridian-demo");
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(dir)));
        int port = basePort != null ? basePort : Ports.firstFreeRange(Ports.USUAL_BASE, PORTS_NEEDED);
        try {
            new Story(dir, small ? Scale.SMALL : Scale.fitting(Machine.current()), port).tell();
        } catch (IOException | ExecutionException | RuntimeException e) {
            throw new CommandFailure("the demo failed: " + Causes.describe(e) + "; its logs are in " + dir, e);
        }
        if (keep == null) PathUtils.deleteDirectory(dir);
        return 0;
    }

    private static void stop(Path dir) {
        if (!Cluster.existsIn(dir)) return;
        try {
            Cluster cluster = Cluster.open(dir);
            new Processes(cluster).stop(cluster.processes());
        } catch (IOException | InterruptedException e) {
            Terminal.note("meridian: could not stop the cluster in " + dir + ": " + Causes.describe(e));
        }
    }
}
