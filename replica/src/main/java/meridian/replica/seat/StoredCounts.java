package meridian.replica.seat;

import static java.util.Objects.requireNonNull;

import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import meridian.protocol.port.Loop;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import meridian.replica.flow.LogRoom;
import meridian.replica.port.Platform;
import meridian.replica.storage.CheckedFiles;
import meridian.replica.storage.DiskLoop;
import org.jspecify.annotations.Nullable;

/// Keeps the counts of a [LogRoom] on disk, so that no restart frees a bank that is held.
final class StoredCounts {
    private static final System.Logger LOG = System.getLogger(StoredCounts.class.getName());
    private static final String FOLDER = "shares";
    private static final String FILE = "added";

    private final LogRoom room;
    private final Loop loop;
    private final CheckedFiles files;
    private final AtomicReference<LogRoom.@Nullable Counts> unstored = new AtomicReference<>();

    /// Gives the room the counts of the last life.
    StoredCounts(Platform platform, LogRoom room) {
        this.room = room;
        loop = new DiskLoop(platform, "journal-spares");
        files = new CheckedFiles(platform.disk(), FOLDER);
        try {
            files.load(FILE, in -> new LogRoom.Counts(in.u64(), in.u64(), in.list(CheckedFiles.MAX_BYTES, Reader::u64)))
                    .ifPresent(room::recall);
        } catch (UncheckedIOException e) {
            LOG.log(Level.WARNING, "counting the banks' bytes anew: " + e.getMessage());
        }
    }

    /// On the ordering loop, after each block.
    void follow(Standing next) {
        room.follow(
                List.copyOf(next.banks()),
                next.roster(),
                next.height(),
                next.commit().timeMillis());
        room.dueForStoring().ifPresent(counts -> {
            if (unstored.getAndSet(counts) == null) loop.post(this::store);
        });
    }

    private void store() {
        LogRoom.Counts counts = requireNonNull(unstored.getAndSet(null));
        files.store(
                FILE, out -> out.u64(counts.height()).u64(counts.timeMillis()).list(counts.bytes(), Writer::u64));
    }
}
