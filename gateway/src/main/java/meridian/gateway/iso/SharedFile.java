package meridian.gateway.iso;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// A file that many threads read in small parts. It is closed once nothing refers to it.
///
/// It is not mapped, since a mapped file that is cut short or has a bad sector ends the whole process. Nor is it a
/// channel, which one interrupted thread would close for all.
final class SharedFile {
    /// So that a thread which waits for the disk holds few others up.
    private static final int HANDLES = 4;

    /// By device and inode, which no other file can get while this one is open.
    private static final Map<Object, WeakReference<SharedFile>> OPEN = new HashMap<>();

    private final List<RandomAccessFile> handles = new ArrayList<>();

    /// A file that is open already takes no more handles.
    static synchronized SharedFile of(Path file) throws IOException {
        OPEN.values().removeIf(known -> known.refersTo(null));
        Object key = keyOf(file);
        WeakReference<SharedFile> known = OPEN.get(key);
        SharedFile shared = known == null ? null : known.get();
        if (shared != null) return shared;
        shared = new SharedFile(file);
        if (!key.equals(keyOf(file))) throw new IOException(file + " was replaced while it was opened");
        OPEN.put(key, new WeakReference<>(shared));
        return shared;
    }

    private static Object keyOf(Path file) throws IOException {
        return Files.readAttributes(file, BasicFileAttributes.class).fileKey();
    }

    private SharedFile(Path file) throws IOException {
        while (handles.size() < HANDLES) handles.add(new RandomAccessFile(file.toFile(), "r"));
    }

    long size() throws IOException {
        return handles.getFirst().length();
    }

    byte[] read(long position, int length) throws IOException {
        var bytes = new byte[length];
        read(position, bytes, length);
        return bytes;
    }

    /// Fails if the file ends first.
    void read(long position, byte[] into, int length) throws IOException {
        RandomAccessFile handle = handles.get((int) (Thread.currentThread().threadId() % HANDLES));
        synchronized (handle) {
            handle.seek(position);
            handle.readFully(into, 0, length);
        }
    }
}
