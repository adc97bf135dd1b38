package meridian.replica.port;

import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import meridian.protocol.port.Loop;
import meridian.protocol.port.Network;
import meridian.protocol.port.ObjectStore;
import org.jspecify.annotations.Nullable;

/// Passes every call to another platform. A subclass overrides what it changes.
public abstract class ForwardingPlatform implements Platform {
    private final Platform inner;

    protected ForwardingPlatform(Platform inner) {
        this.inner = inner;
    }

    @Override
    public Loop loop(String name) {
        return inner.loop(name);
    }

    @Override
    public Network network() {
        return inner.network();
    }

    @Override
    public Disk disk() {
        return inner.disk();
    }

    @Override
    public @Nullable Disk standIn() {
        return inner.standIn();
    }

    @Override
    public @Nullable ObjectStore objectStore() {
        return inner.objectStore();
    }

    @Override
    public long heapBytes() {
        return inner.heapBytes();
    }

    @Override
    public RandomGenerator random() {
        return inner.random();
    }

    @Override
    public void parallel(int parts, IntConsumer part) {
        inner.parallel(parts, part);
    }

    @Override
    public void stop(String cause) {
        inner.stop(cause);
    }
}
