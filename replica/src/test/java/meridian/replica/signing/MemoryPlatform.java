package meridian.replica.signing;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import meridian.protocol.port.Loop;
import meridian.protocol.port.Network;
import meridian.replica.port.Disk;
import meridian.replica.port.Platform;

/// A disk in memory that loses nothing, and loops whose tasks run only when the test says so.
final class MemoryPlatform implements Platform, Loop {
    private final Disk disk = new Folder();
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final RandomGenerator random = new SplittableRandom(1);

    void runTasks() {
        while (!tasks.isEmpty()) tasks.remove().run();
    }

    /// What has not run yet never will.
    void crash() {
        tasks.clear();
    }

    @Override
    public Loop loop(String name) {
        return this;
    }

    @Override
    public Network network() {
        return (_, _) -> {};
    }

    @Override
    public Disk disk() {
        return disk;
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public void parallel(int parts, IntConsumer part) {
        IntStream.range(0, parts).forEach(part);
    }

    @Override
    public void stop(String cause) {
        throw new AssertionError(cause);
    }

    @Override
    public void post(Runnable task) {
        tasks.add(task);
    }

    @Override
    public void after(long delayNanos, Runnable task) {
        post(task);
    }

    @Override
    public long nanoTime() {
        return 0;
    }

    @Override
    public long wallMillis() {
        return 0;
    }

    private static final class Folder implements Disk {
        private final Map<String, Folder> folders = new HashMap<>();
        private final Map<String, Content> files = new TreeMap<>();

        @Override
        public Disk folder(String name) {
            return folders.computeIfAbsent(name, _ -> new Folder());
        }

        @Override
        public Disk.File open(String name) {
            return files.computeIfAbsent(name, _ -> new Content());
        }

        @Override
        public List<String> list() {
            return List.copyOf(files.keySet());
        }

        @Override
        public void delete(String name) {
            files.remove(name);
        }

        @Override
        public void rename(String from, String to) {
            files.put(to, requireNonNull(files.remove(from)));
        }

        @Override
        public void sync() {}

        @Override
        public long freeBytes() {
            return Long.MAX_VALUE;
        }
    }

    private static final class Content implements Disk.File {
        private byte[] bytes = {};

        @Override
        public void read(long offset, ByteBuffer into) {
            if (offset < bytes.length)
                into.put(bytes, (int) offset, (int) Math.min(into.remaining(), bytes.length - offset));
        }

        @Override
        public void write(long offset, ByteBuffer from) {
            if (offset + from.remaining() > bytes.length) truncate(offset + from.remaining());
            from.get(bytes, (int) offset, from.remaining());
        }

        @Override
        public long size() {
            return bytes.length;
        }

        @Override
        public void truncate(long size) {
            bytes = Arrays.copyOf(bytes, (int) size);
        }

        @Override
        public void sync() {}

        @Override
        public void close() {}
    }
}
