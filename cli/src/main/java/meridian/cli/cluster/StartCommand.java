package meridian.cli.cluster;

import com.google.auto.service.AutoService;
import java.io.IOException;
import java.util.List;
import meridian.cli.Subcommand;
import meridian.cli.Terminal;
import meridian.cli.cluster.ClusterFile.Entry;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@AutoService(Subcommand.class)
@Command(
        name = "start",
        description = "Start a stopped node or gateway, also with its data gone. Does not wait for it to catch up.")
public final class StartCommand implements Subcommand {
    @Mixin
    ClusterOption dir = new ClusterOption();

    @Parameters(paramLabel = "NAME", arity = "1..*", description = "Such as core-3 or gateway-1.")
    List<String> names = List.of();

    @Override
    public Integer call() throws IOException, InterruptedException {
        Cluster cluster = dir.open();
        List<Entry> wanted = cluster.localProcesses(names);
        var processes = new Processes(cluster);
        List<Entry> stopped =
                wanted.stream().filter(entry -> processes.find(entry).isEmpty()).toList();
        new Startup(cluster).startListening(stopped);
        for (Entry process : wanted) {
            Terminal.note(stopped.contains(process) ? "Started " + process : process + " is already running");
        }
        return 0;
    }
}
