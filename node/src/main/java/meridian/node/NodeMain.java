package meridian.node;

import java.nio.file.Path;
import java.util.function.BiFunction;
import meridian.node.practice.Practice;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.roster.Role;
import meridian.server.process.JsonLog;
import meridian.server.process.Launch;
import meridian.server.process.OwnClasses;
import meridian.server.process.Preload;
import meridian.server.process.SettingsFile;

/// Runs a node of any role until it is stopped, or until it must stop.
public final class NodeMain {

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
                Path data = launch.useData(read.data());
                ReadAhead.start(data);
                return read.withData(data);
            });
            OwnClasses.initializeProtocol();
            JsonLog.install(settings.name());
            Genesis genesis = SettingsFile.readGenesis(settings.genesis());
            HeapLabel.requireRoom(settings.data(), genesis, Runtime.getRuntime().maxMemory() >> 20);
            NodeProcess node = new Lives(launch.settings(), settings, genesis, ports.apply(settings, genesis)).begin();
            if (genesis.roster().roleOf(settings.name()) == Role.WATCHER) EarlyCollection.start();
            else node.onceStandingBy(() -> Practice.startIfWanted(node::votes));
            return settings.http().certificate();
        });
    }
}
