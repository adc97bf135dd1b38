package meridian.replica.audit;

import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import meridian.protocol.port.Loop;
import meridian.protocol.wire.MalformedException;
import meridian.replica.port.Disk;
import meridian.replica.port.Platform;
import meridian.replica.storage.RecordLog;
import org.jspecify.annotations.Nullable;

/// The last seconds of what the witness has heard, on disk and on a loop of its own. Nothing waits for it, and a node
/// goes on without it. Any thread may call it.
final class MinuteBook {
    private static final System.Logger LOG = System.getLogger(MinuteBook.class.getName());
    private static final String FOLDER = "minutes";
    private static final int SEGMENT_BYTES = 1 << 20;
    private static final long WAITING_BYTES = 4 << 20;
    private static final long INHERITED_BYTES = 16 << 20;
    private static final long SYNC_GAP_NANOS = Duration.ofMillis(50).toNanos();
    private static final long KEPT_NANOS = Duration.ofSeconds(4).toNanos();

    private final Platform platform;
    private final Loop loop;
    private final AtomicLong waitingBytes = new AtomicLong();
    private @Nullable RecordLog log;
    private boolean hasFailed;
    private long ownStart;
    private boolean isSyncPlanned;
    private long syncedNanos;

    MinuteBook(Platform platform) {
        this.platform = platform;
        loop = platform.loop("minutes");
        syncedNanos = loop.nanoTime();
    }

    void keep(byte[] page) {
        if (waitingBytes.get() > WAITING_BYTES) return;
        waitingBytes.addAndGet(page.length);
        loop.post(() -> {
            waitingBytes.addAndGet(-page.length);
            withLog(open -> {
                var _ = open.append(page);
                planSync();
            });
        });
    }

    /// Pages age only from then on, so short lives in between lose none.
    void withEarlier(Consumer<List<byte[]>> reader) {
        loop.post(() -> withLog(open -> {
            var pages = new ArrayList<byte[]>();
            open.replayIntact(open.start(), ownStart, (_, page) -> pages.add(page));
            dropLater(open.end());
            reader.accept(pages);
        }));
    }

    private void dropLater(long position) {
        loop.after(
                KEPT_NANOS,
                () -> withLog(open -> {
                    open.dropBefore(position);
                    dropLater(open.end());
                }));
    }

    private void planSync() {
        if (isSyncPlanned) return;
        isSyncPlanned = true;
        loop.after(Math.max(0, syncedNanos + SYNC_GAP_NANOS - loop.nanoTime()), () -> {
            isSyncPlanned = false;
            withLog(RecordLog::sync);
            syncedNanos = loop.nanoTime();
        });
    }

    private void withLog(Consumer<RecordLog> work) {
        if (hasFailed) return;
        try {
            if (log == null) {
                log = RecordLog.open(platform.disk().folder(FOLDER), SEGMENT_BYTES, platform.random());
                ownStart = log.end();
                log.dropBefore(ownStart - INHERITED_BYTES);
            }
            work.accept(log);
        } catch (MalformedException e) {
            LOG.log(Level.WARNING, "passing over what the last run had heard: " + e.getMessage());
        } catch (UncheckedIOException e) {
            LOG.log(Level.WARNING, "statements are kept only in memory until the next start: " + e.getMessage());
            hasFailed = true;
            discard();
        }
    }

    /// So that a bad sector does not fail the next life too.
    private void discard() {
        try {
            Disk folder = platform.disk().folder(FOLDER);
            folder.list().forEach(folder::delete);
        } catch (UncheckedIOException _) {
            // The node's other writes will name the disk.
        }
    }
}
