package meridian.node.platform;

import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import meridian.protocol.port.Loop;
import meridian.protocol.port.Network;
import meridian.protocol.port.ObjectStore;
import meridian.replica.port.Disk;
import meridian.replica.port.Platform;
import meridian.transport.loop.RunningLoop;
import meridian.transport.loop.SocketThread;
import meridian.transport.loop.ThreadLoop;
import meridian.transport.process.Fatal;
import meridian.transport.process.StartupException;
import org.jspecify.annotations.Nullable;

/// The production platform: a thread for each loop, which may be that of its sockets, and one pool for parallel work.
public final class ThreadPlatform implements Platform, AutoCloseable {
    private final Map<String, RunningLoop> loops = new ConcurrentHashMap<>();
    private final RandomGenerator random = new SecureRandom();
    private final Network network;
    private final Disk disk;
    private final @Nullable ObjectStore objectStore;
    private final Consumer<String> onStop;
    private volatile @Nullable Disk standIn;

    /// `onStop` is given the cause when the replica must stop, and in production does not return.
    public ThreadPlatform(Network network, Disk disk, Consumer<String> onStop) {
        this(network, disk, null, onStop);
    }

    /// The same with an object store, which it closes in the end.
    public ThreadPlatform(Network network, Disk disk, @Nullable ObjectStore objectStore, Consumer<String> onStop) {
        this.network = network;
        this.disk = disk;
        this.objectStore = objectStore;
        this.onStop = onStop;
    }

    @Override
    public Loop loop(String name) {
        return loops.computeIfAbsent(name, _ -> new ThreadLoop(name, this::failed));
    }

    /// Has the loop with this name run on a socket thread. It must come before the loop's first use.
    public void host(String name, SocketThread thread) {
        loops.put(name, thread.newLoop(name, failure -> failed(Thread.currentThread(), failure)));
    }

    /// The loops so far, by name.
    public Map<String, RunningLoop> loops() {
        return Map.copyOf(loops);
    }

    @Override
    public Network network() {
        return network;
    }

    @Override
    public Disk disk() {
        return disk;
    }

    /// Call it before a replica is built on this.
    public void offerStandIn(@Nullable Disk folder) {
        standIn = folder;
    }

    @Override
    public @Nullable Disk standIn() {
        return standIn;
    }

    @Override
    public @Nullable ObjectStore objectStore() {
        return objectStore;
    }

    @Override
    public long heapBytes() {
        return Runtime.getRuntime().maxMemory();
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public void parallel(int parts, IntConsumer part) {
        if (parts == 1) part.accept(0);
        else SharedWork.run(parts, part);
    }

    @Override
    public void stop(String cause) {
        loops.values().forEach(RunningLoop::stop);
        onStop.accept(cause);
    }

    /// After a failed write or sync nobody knows what is on the disk, so the only safe course is to stop.
    private void failed(Thread thread, Throwable failure) {
        if (failure instanceof UncheckedIOException) stop("disk_failed: " + failure.getMessage());
        else if (failure instanceof StartupException) stop(String.valueOf(failure.getMessage()));
        else Fatal.stop(thread, failure);
    }

    @Override
    public void close() {
        loops.values().forEach(RunningLoop::stop);
        // A loop may be waiting for it.
        if (objectStore != null) objectStore.close();
        loops.values().forEach(RunningLoop::close);
    }
}
