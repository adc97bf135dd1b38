package meridian.node;

import java.util.function.BiFunction;
import meridian.node.hashing.VectorHashing;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.roster.Role;
import meridian.transport.process.Fatal;
import meridian.transport.process.JsonLog;
import meridian.transport.process.Launch;
import meridian.transport.process.Preload;
import meridian.transport.process.SettingsFile;

/// Runs a node of any role until it is killed, or until it must stop.
public final class NodeMain {
    private NodeMain() {}

    public static void main(String[] arguments) throws InterruptedException {
        run(arguments, (_, _) -> new Ports() {});
    }

    /// For another entry point, which puts something of its own between the replica and the world.
    public static void run(String[] arguments, BiFunction<NodeSettings, Genesis, Ports> ports)
            throws InterruptedException {
        Launch.serve(arguments, launch -> {
            NodeSettings settings = Preload.during(() -> NodeSettings.read(launch.settings()));
            JsonLog.install(settings.name());
            VectorHashing.start();
            Genesis genesis = SettingsFile.readGenesis(settings.genesis());
            var _ = NodeProcess.start(
                    settings.withData(launch.dataOr(settings.data())),
                    genesis,
                    ports.apply(settings, genesis),
                    Fatal::stop);
            if (genesis.roster().roleOf(settings.name()) == Role.WATCHER) EarlyCollection.start();
        });
    }
}
