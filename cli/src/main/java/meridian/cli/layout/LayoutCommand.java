package meridian.cli.layout;

import com.google.auto.service.AutoService;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import meridian.cli.CommandFailure;
import meridian.cli.Subcommand;
import meridian.cli.Terminal;
import meridian.cli.cluster.ClusterOption;
import meridian.cli.cluster.ProcessKind;
import meridian.cli.csv.CsvOutput;
import meridian.cli.layout.Placement.Spot;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@AutoService(Subcommand.class)
@Command(
        name = "layout",
        description = {
            "Create a cluster for several hosts, and print CSV of what goes where. It starts nothing: copy the folder to"
                    + " each host, and run 'start-host' there.",
            "The processes of each kind go round their list of hosts, in order."
        })
public final class LayoutCommand implements Subcommand {
    @Mixin
    ClusterOption dir = new ClusterOption();

    @Mixin
    SandboxOptions options = new SandboxOptions();

    @Option(names = "--hosts", split = ",", paramLabel = "HOST", description = "For each kind that has no list.")
    List<String> hosts = List.of();

    @Option(names = "--core-hosts", split = ",", paramLabel = "HOST", description = "For the core nodes.")
    List<String> coreHosts = List.of();

    @Option(names = "--standby-hosts", split = ",", paramLabel = "HOST", description = "For the standbys.")
    List<String> standbyHosts = List.of();

    @Option(names = "--watcher-hosts", split = ",", paramLabel = "HOST", description = "For the watchers.")
    List<String> watcherHosts = List.of();

    @Option(
            names = "--gateway-hosts",
            split = ",",
            paramLabel = "HOST",
            description = "For the gateways: by default one process each, with an even share of the load.")
    List<String> gatewayHosts = List.of();

    @Option(
            names = "--sites",
            split = ",",
            paramLabel = "HOST=SITE",
            description =
                    "Where the hosts are, so that swaps spread the seats over the sites, and a bank's gateways are in two.")
    Map<String, String> sites = new LinkedHashMap<>();

    @Override
    public Integer call() throws IOException {
        Size size = options.size(hostsFor(ProcessKind.GATEWAY).size());
        Placement placement = Placement.of(size, options.basePort(), this::hostsFor, sites);
        Sandbox.create(dir.dir(), placement, options.opening(size, dir.dir()), options);
        var csv = new CsvOutput(Terminal.out(), "name", "host", "http_port", "banks");
        for (Spot spot : placement.all()) {
            csv.row(spot.name(), spot.peers().host(), spot.http().port(), String.join(" ", spot.banks()));
        }
        return 0;
    }

    private List<String> hostsFor(ProcessKind kind) {
        List<String> own = switch (kind) {
            case CORE -> coreHosts;
            case STANDBY -> standbyHosts;
            case WATCHER -> watcherHosts;
            case GATEWAY -> gatewayHosts;
        };
        if (!own.isEmpty()) return own;
        if (!hosts.isEmpty()) return hosts;
        throw new CommandFailure("give --hosts or --" + kind.name().toLowerCase(Locale.ROOT) + "-hosts");
    }
}
