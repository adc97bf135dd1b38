package meridian.testkit.adversary;

import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import meridian.protocol.port.Loop;
import meridian.protocol.port.Network;
import meridian.protocol.port.ObjectStore;
import meridian.replica.port.Disk;
import meridian.replica.port.Platform;
import org.jspecify.annotations.Nullable;

/// A platform with another network.
record Rerouted(Platform platform, Network network) implements Platform {
    @Override
    public Loop loop(String name) {
        return platform.loop(name);
    }

    @Override
    public Disk disk() {
        return platform.disk();
    }

    @Override
    public @Nullable Disk standIn() {
        return platform.standIn();
    }

    @Override
    public @Nullable ObjectStore objectStore() {
        return platform.objectStore();
    }

    @Override
    public long heapBytes() {
        return platform.heapBytes();
    }

    @Override
    public RandomGenerator random() {
        return platform.random();
    }

    @Override
    public void parallel(int parts, IntConsumer part) {
        platform.parallel(parts, part);
    }

    @Override
    public void stop(String cause) {
        platform.stop(cause);
    }
}
