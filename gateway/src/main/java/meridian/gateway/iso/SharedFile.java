package meridian.gateway.iso;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/// A file that many threads read in small parts. It is closed once nothing refers to it.
///
/// It is not mapped, since a mapped file that is cut short or has a bad sector ends the whole process. Nor is it a
/// channel, which one interrupted thread would close for all.
final class SharedFile implements Closeable {
    /// So that a thread which waits for the disk holds few others up.
    private static final int HANDLES = 4;

    private final List<RandomAccessFile> handles = new ArrayList<>();

    SharedFile(Path file) throws IOException {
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

    @Override
    public void close() throws IOException {
        for (RandomAccessFile handle : handles) handle.close();
    }
}
