package meridian.node.practice;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import meridian.replica.port.Disk;

/// For one thread.
final class MemoryDisk implements Disk {
    private final Map<String, Disk> folders = new HashMap<>();
    private final Map<String, File> files = new TreeMap<>();

    @Override
    public Disk folder(String name) {
        return folders.computeIfAbsent(name, _ -> new MemoryDisk());
    }

    @Override
    public File open(String name) {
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
        return 1L << 40;
    }

    private static final class Content implements File {
        private byte[] bytes = {};

        @Override
        public void read(long offset, ByteBuffer into) {
            if (offset < bytes.length)
                into.put(bytes, (int) offset, Math.min(into.remaining(), bytes.length - (int) offset));
        }

        @Override
        public void write(long offset, ByteBuffer from) {
            int end = Math.toIntExact(offset + from.remaining());
            if (end > bytes.length) bytes = Arrays.copyOf(bytes, end);
            from.get(bytes, (int) offset, from.remaining());
        }

        @Override
        public long size() {
            return bytes.length;
        }

        @Override
        public void truncate(long size) {
            if (size < bytes.length) bytes = Arrays.copyOf(bytes, (int) size);
        }

        @Override
        public void sync() {}

        @Override
        public void close() {}
    }
}
