package meridian.cli.layout;

import com.google.auto.service.AutoService;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import meridian.cli.CommandFailure;
import meridian.cli.Subcommand;
import meridian.cli.Terminal;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.ClusterOption;
import meridian.cli.cluster.Startup;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.SecretFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@AutoService(Subcommand.class)
@Command(
        name = "start-host",
        description = {
            "Start the processes that a layout puts on this host, and wait until they listen.",
            "The first time, it copies their files from the layout to D. All other commands on this host then take"
                    + " --dir D, and the layout stays untouched."
        })
public final class StartHostCommand implements Subcommand {
    @Mixin
    ClusterOption dir = new ClusterOption();

    @Parameters(paramLabel = "HOST", description = "This host, as the layout names it.")
    String host = "";

    @Option(names = "--layout", required = true, paramLabel = "L", description = "The folder that 'layout' made.")
    Path layoutDir = Path.of("");

    @Override
    public Integer call() throws IOException, InterruptedException {
        Cluster layout = Cluster.open(layoutDir);
        if (!Cluster.existsIn(dir.dir())) install(layout, dir.dir());
        Cluster cluster = dir.open();
        if (!host.equals(cluster.file().thisHost())
                || Files.mismatch(cluster.genesisFile(), layout.genesisFile()) >= 0) {
            throw new CommandFailure(dir.dir() + " holds another layout or another host's part; choose another --dir");
        }
        new Startup(cluster).startListening(cluster.localProcesses());
        Terminal.note("Running on " + host + ": " + cluster.localProcesses());
        return 0;
    }

    private void install(Cluster layout, Path target) throws IOException {
        var paths = new ArrayList<>(List.of(Sandbox.GENESIS, Sandbox.OPENING_BALANCES));
        if (layout.file().certificate() != null) paths.addAll(List.of(Sandbox.CERTIFICATE, Cluster.CERTIFICATE_KEY));
        layout.processesOn(host).forEach(process -> paths.add(process.name()));
        for (Entry bank : layout.gateways()) {
            if (layout.gatewaysOf(bank.bank()).stream()
                    .anyMatch(gateway -> gateway.host().equals(host))) paths.add(Cluster.BANKS + "/" + bank.bank());
        }
        SecretFiles.createFolder(target);
        var _ = AtOnce.map(paths, path -> {
            DurableFiles.copy(layout.dir().resolve(path), target.resolve(path));
            return path;
        });
        new Cluster(target.toRealPath(), layout.file().onHost(host)).save();
        DurableFiles.sync(target);
    }
}
