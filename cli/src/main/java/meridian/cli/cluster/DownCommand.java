package meridian.cli.cluster;

import com.google.auto.service.AutoService;
import java.io.IOException;
import java.util.List;
import meridian.cli.Subcommand;
import meridian.cli.Terminal;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@AutoService(Subcommand.class)
@Command(name = "down", description = "Stop the cluster's processes on this machine. Their data stays.")
public final class DownCommand implements Subcommand {
    @Mixin
    ClusterOption dir = new ClusterOption();

    @Parameters(paramLabel = "NAME", description = "Such as core-3 (default: all of them).")
    List<String> names = List.of();

    @Override
    public Integer call() throws IOException, InterruptedException {
        Cluster cluster = dir.open();
        List<String> present =
                names.stream().filter(name -> !RemovedNodes.has(cluster, name)).toList();
        int stopped = new Processes(cluster)
                .stop(names.isEmpty() ? cluster.localProcesses() : cluster.localProcesses(present));
        Terminal.note("Stopped " + stopped + (stopped == 1 ? " process" : " processes"));
        return 0;
    }
}
