package meridian.node;

import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import meridian.node.hashing.VectorHashing;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.roster.Role;
import meridian.server.process.JsonLog;
import meridian.server.process.Launch;
import meridian.server.process.Preload;
import meridian.server.process.Rush;
import meridian.server.process.SettingsFile;
import meridian.transport.process.Fatal;
import org.jspecify.annotations.Nullable;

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
            var started = new AtomicReference<@Nullable NodeProcess>();
            NodeSettings settings = Preload.during(() -> {
                NodeSettings read = NodeSettings.read(launch.settings());
                Path data = launch.dataOr(read.data());
                takeTurn(data, started);
                return read.withData(data);
            });
            JsonLog.install(settings.name());
            VectorHashing.start();
            Genesis genesis = SettingsFile.readGenesis(settings.genesis());
            HeapLabel.requireRoom(settings.data(), genesis, Runtime.getRuntime().maxMemory() >> 20);
            started.set(NodeProcess.start(settings, genesis, ports.apply(settings, genesis), Fatal::stop));
            if (genesis.roster().roleOf(settings.name()) == Role.WATCHER) EarlyCollection.start();
        });
    }

    /// A node that had no seat leaves a crowded host's CPU and disk to those that everyone is waiting for. So does a
    /// member, for a few seconds, once the quorum has formed without it.
    private static void takeTurn(Path data, AtomicReference<@Nullable NodeProcess> started) {
        boolean wasSpare = SpareLabel.isIn(data);
        Rush.giveWay(() -> {
            NodeProcess process = started.get();
            if (process == null) return wasSpare ? Rush.NEEDED_NEXT : Rush.NEEDED_FIRST;
            boolean isLate = Rush.isAtItsHeight() && process.isLateForTheQuorum();
            return process.isSpare() || isLate || process.isInTheGatewaysWay() ? Rush.NOT_NEEDED : Rush.NEEDED_FIRST;
        });
        if (!wasSpare || !Rush.isAtItsHeight()) ReadAhead.start(data);
    }
}
