package meridian.client.store;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import meridian.protocol.port.Loop;
import meridian.protocol.witness.MinuteStore;
import org.jspecify.annotations.Nullable;

/// A gateway's minutes, in numbered files of a few seconds each. A page is written within 2 ms, to outlive the
/// process, and synced soon after. The gateway goes on without them, and a failed write is tried again in a new file.
public final class MinuteFiles implements MinuteStore, AutoCloseable {
    private static final System.Logger LOG = System.getLogger(MinuteFiles.class.getName());
    private static final int FRAME_BYTES = 2 * Integer.BYTES;
    private static final long WAITING_BYTES = 4 << 20;
    private static final int INHERITED_FILES = 16;
    private static final long FILE_NANOS = Duration.ofSeconds(4).toNanos();
    private static final long GATHER_NANOS = Duration.ofMillis(2).toNanos();
    private static final long SYNC_GAP_NANOS = Duration.ofMillis(50).toNanos();

    private interface Work {
        void run() throws IOException;
    }

    private final Path folder;
    private final Loop writer;
    private final Loop syncer;
    private final ByteArrayOutputStream waiting = new ByteArrayOutputStream();
    private final AtomicBoolean isSyncPlanned = new AtomicBoolean();
    private volatile boolean isClosed;
    private volatile @Nullable FileChannel open;

    // Used on the writer's loop.
    private final ArrayDeque<Path> own = new ArrayDeque<>();
    private @Nullable List<Path> inherited;
    private long lastNumber;
    private long nextFileNanos;
    private boolean hasWarned;

    /// @param syncer is apart from `writer`, so that no page waits for a sync
    public MinuteFiles(Path data, Loop writer, Loop syncer) {
        folder = data.resolve("minutes");
        this.writer = writer;
        this.syncer = syncer;
        nextFileNanos = writer.nanoTime();
    }

    @Override
    public void keep(byte[] page) {
        var frame = ByteBuffer.allocate(FRAME_BYTES).putInt(page.length).putInt(checksumOf(page));
        synchronized (waiting) {
            if (waiting.size() > WAITING_BYTES) return;
            if (waiting.size() == 0) writer.after(GATHER_NANOS, this::writeWaiting);
            waiting.writeBytes(frame.array());
            waiting.writeBytes(page);
        }
    }

    private void writeWaiting() {
        ByteBuffer frames;
        synchronized (waiting) {
            frames = ByteBuffer.wrap(waiting.toByteArray());
            waiting.reset();
        }
        attempt(() -> append(frames));
    }

    /// They are deleted only some seconds after that, so short lives in between lose none.
    @Override
    public void withEarlier(Consumer<List<byte[]>> reader) {
        writer.post(() -> attempt(() -> {
            var pages = new ArrayList<byte[]>();
            for (Path file : inherited()) {
                attempt(() -> readIntact(file, pages));
                writer.after(FILE_NANOS, () -> attempt(() -> Files.deleteIfExists(file)));
            }
            inherited = List.of();
            if (!pages.isEmpty()) reader.accept(pages);
        }));
    }

    private List<Path> inherited() throws IOException {
        if (inherited != null) return inherited;
        var files = new ArrayList<>(Folders.list(folder));
        files.removeIf(file -> !file.getFileName().toString().matches("0[0-9]{18}\\.log"));
        if (!files.isEmpty())
            lastNumber = Long.parseLong(files.getLast().getFileName().toString(), 0, 19, 10);
        while (files.size() > INHERITED_FILES) Files.delete(files.removeFirst());
        inherited = files;
        return files;
    }

    private static void readIntact(Path file, List<byte[]> pages) throws IOException {
        var bytes = ByteBuffer.wrap(Files.readAllBytes(file));
        while (bytes.remaining() >= FRAME_BYTES) {
            int length = bytes.getInt();
            int checksum = bytes.getInt();
            if (length <= 0 || length > bytes.remaining()) return;
            var page = new byte[length];
            bytes.get(page);
            if (checksumOf(page) == checksum) pages.add(page);
        }
    }

    private void append(ByteBuffer frames) throws IOException {
        if (writer.nanoTime() - nextFileNanos >= 0) beginFile();
        FileChannel file = open;
        if (file == null) return;
        while (frames.hasRemaining()) file.write(frames);
        if (isSyncPlanned.compareAndSet(false, true)) {
            syncer.after(SYNC_GAP_NANOS, () -> {
                isSyncPlanned.set(false);
                sync(open);
            });
        }
    }

    private void beginFile() throws IOException {
        nextFileNanos = writer.nanoTime() + FILE_NANOS;
        endFile();
        var _ = inherited();
        while (own.size() > 1) Files.deleteIfExists(own.removeFirst());
        if (!Files.isDirectory(folder)) Files.createDirectory(folder);
        Path next = folder.resolve("%019d.log".formatted(++lastNumber));
        open = FileChannel.open(next, CREATE_NEW, WRITE);
        own.add(next);
    }

    private void endFile() {
        FileChannel last = open;
        open = null;
        if (last == null) return;
        syncer.post(() -> {
            sync(last);
            close(last);
        });
    }

    private static void sync(@Nullable FileChannel file) {
        try {
            if (file != null) file.force(false);
        } catch (ClosedChannelException _) {
            // The gateway has been closed.
        } catch (IOException e) {
            LOG.log(Level.DEBUG, "the minutes were not synced: " + e);
        }
    }

    private static void close(FileChannel file) {
        try {
            file.close();
        } catch (IOException e) {
            LOG.log(Level.DEBUG, "the minutes were not closed: " + e);
        }
    }

    private synchronized void attempt(Work work) {
        if (isClosed) return;
        try {
            work.run();
        } catch (IOException e) {
            if (!hasWarned) LOG.log(Level.WARNING, "some statements are kept only in memory: " + e);
            hasWarned = true;
        }
    }

    private static int checksumOf(byte[] page) {
        var checksum = new CRC32C();
        checksum.update(page);
        return (int) checksum.getValue();
    }

    /// Nothing in the folder is touched afterwards.
    @Override
    public synchronized void close() {
        isClosed = true;
        FileChannel last = open;
        if (last != null) close(last);
    }
}
