package meridian.node;

import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import meridian.node.practice.Practice;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.roster.Role;
import meridian.replica.follower.Departure;
import meridian.server.process.JsonLog;
import meridian.server.process.Launch;
import meridian.server.process.OwnClasses;
import meridian.server.process.PlannedStop;
import meridian.server.process.Preload;
import meridian.server.process.SettingsFile;
import meridian.transport.process.Fatal;

/// Runs a node of any role until it is stopped, or until it must stop.
public final class NodeMain {
    private static final System.Logger LOG = System.getLogger(NodeMain.class.getName());

    private NodeMain() {}

    public static void main(String[] arguments) throws InterruptedException {
        run(arguments, (_, _) -> new Ports() {});
    }

    /// For another entry point, which puts something of its own between the replica and the world.
    public static void run(String[] arguments, BiFunction<NodeSettings, Genesis, Ports> ports)
            throws InterruptedException {
        Launch.serve(arguments, launch -> {
            NodeSettings settings = Preload.during(() -> {
                NodeSettings read = NodeSettings.read(launch.settings());
                Path data = launch.dataOr(read.data());
                ReadAhead.start(data);
                return read.withData(data);
            });
            OwnClasses.initializeProtocol();
            JsonLog.install(settings.name());
            Genesis genesis = SettingsFile.readGenesis(settings.genesis());
            HeapLabel.requireRoom(settings.data(), genesis, Runtime.getRuntime().maxMemory() >> 20);
            NodeProcess node = start(settings, genesis, ports.apply(settings, genesis), false);
            if (genesis.roster().roleOf(settings.name()) == Role.WATCHER) EarlyCollection.start();
            else node.onceStandingBy(() -> Practice.startIfWanted(node::votes));
            return settings.http().certificate();
        });
    }

    /// A node that leaves an abandoned branch starts again in this process, which nobody may be supervising.
    private static NodeProcess start(NodeSettings settings, Genesis genesis, Ports ports, boolean hasDeparted) {
        AbandonedBranch.setAside(settings.data(), hasDeparted);
        var departed = new CompletableFuture<Void>();
        NodeProcess node = NodeProcess.start(settings, genesis, ports, cause -> {
            if (cause.equals(Departure.CAUSE)) departed.complete(null);
            else Fatal.stop(cause);
        });
        PlannedStop.does(() -> node.leave().join());
        var _ = departed.thenRun(() -> Thread.ofPlatform().name("departure").start(() -> {
            LOG.log(Level.WARNING, "starting again: " + Departure.CAUSE);
            PlannedStop.does(() -> {});
            node.close();
            start(settings, genesis, ports, true);
        }));
        return node;
    }
}
