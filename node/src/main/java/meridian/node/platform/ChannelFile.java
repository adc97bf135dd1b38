package meridian.node.platform;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Set;
import meridian.replica.port.Disk;
import meridian.transport.process.SecretFiles;

/// An open file of a [FileDisk].
final class ChannelFile implements Disk.File {
    /// The JDK passes heap buffers through a native one of the same size, which each thread then keeps.
    private static final int STEP_BYTES = 256 << 10;

    private final Path path;
    private final FileChannel channel;
    private final OpenFiles files;
    private final Runnable beforeSync;

    ChannelFile(Path path, OpenFiles files, Runnable beforeSync) throws IOException {
        this.path = path;
        this.files = files;
        this.beforeSync = beforeSync;
        this.channel = FileChannel.open(path, Set.of(CREATE, READ, WRITE), SecretFiles.ownerOnly());
        files.opened(this);
    }

    @Override
    public void read(long offset, ByteBuffer into) {
        for (long at = offset; into.hasRemaining(); ) {
            long from = at;
            int read = files.attempt("read", path, () -> channel.read(nextStep(into), from));
            if (read < 0) return;
            into.position(into.position() + read);
            at += read;
        }
    }

    @Override
    public void write(long offset, ByteBuffer from) {
        files.wrote(from.remaining());
        for (long at = offset; from.hasRemaining(); ) {
            long to = at;
            int written = files.attempt("write", path, () -> channel.write(nextStep(from), to));
            from.position(from.position() + written);
            at += written;
        }
    }

    private static ByteBuffer nextStep(ByteBuffer buffer) {
        return buffer.slice(buffer.position(), Math.min(buffer.remaining(), STEP_BYTES));
    }

    @Override
    public long size() {
        return files.attempt("measure", path, channel::size);
    }

    @Override
    public void truncate(long size) {
        files.attempt("truncate", path, () -> channel.truncate(size));
    }

    @Override
    public void sync() {
        long startNanos = System.nanoTime();
        files.attempt("sync", path, () -> {
            beforeSync.run();
            channel.force(false);
            return channel;
        });
        files.synced(System.nanoTime() - startNanos);
    }

    @Override
    public void close() {
        files.closed(this);
        files.attempt("close", path, () -> {
            channel.close();
            return channel;
        });
    }
}
