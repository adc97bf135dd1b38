package meridian.testkit.simulation;

import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import meridian.protocol.port.Loop;
import meridian.protocol.port.Network;
import meridian.protocol.port.ObjectStore;
import meridian.replica.port.Disk;
import meridian.replica.port.Platform;
import meridian.testkit.simulation.machine.SimProcess;
import org.jspecify.annotations.Nullable;

/// What a replica is given in place of threads, sockets and files.
record SimPlatform(
        SimProcess process,
        Network network,
        Disk disk,
        @Nullable Disk standIn,
        @Nullable ObjectStore objectStore,
        RandomGenerator random)
        implements Platform {
    @Override
    public Loop loop(String name) {
        return process.loop(name);
    }

    /// The parts run from a random one on, so that a result which depends on their order shows.
    @Override
    public void parallel(int parts, IntConsumer part) {
        int first = parts < 2 ? 0 : random.nextInt(parts);
        for (int i = 0; i < parts; i++) part.accept((first + i) % parts);
    }

    @Override
    public void stop(String cause) {
        process.stop(cause);
    }
}
