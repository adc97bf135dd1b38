package meridian.client.host;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import meridian.client.core.Gateway;
import meridian.client.day.DayBook;
import meridian.client.hold.HoldBook;
import meridian.client.store.Chores;
import meridian.client.store.SnapshotClaim;
import meridian.client.store.Snapshots;
import meridian.client.table.TableFolder;
import meridian.client.view.FeedReader;
import meridian.protocol.crypto.Hash;
import meridian.transport.loop.Crew;
import meridian.transport.loop.PoolLoop;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.SecretFiles;
import org.jspecify.annotations.Nullable;

/// What a gateway keeps beside its index of ids: one store, its loop and its reader of the feed. Until something uses
/// it, it has no file and no thread.
public final class BankStore {
    private static final System.Logger LOG = System.getLogger(BankStore.class.getName());

    /// A snapshot's links would keep merged files on the disk.
    private static final Duration SNAPSHOT_KEPT = Duration.ofMinutes(10);

    private final Path data;
    private final String whose;
    /// It may wait for the disk.
    private final PoolLoop loop = new PoolLoop(Crew.OF_PROCESS);

    private final TableFolder tables;
    private final FeedReader reader;
    private final Chores errands = new Chores();
    private @Nullable Future<?> snapshotEnd;
    private volatile Runnable leaving = () -> {};
    private volatile boolean isClosed;
    final DayBook days;
    final HoldBook holds;

    BankStore(Gateway gateway, Path data) {
        this.data = data;
        whose = gateway.genesis().hash() + "-" + gateway.bank();
        tables = new TableFolder(folderIn(data, gateway.genesis().hash(), gateway.bank()));
        reader = new FeedReader(gateway, loop, tables);
        days = new DayBook(gateway, reader, data);
        holds = new HoldBook(gateway, reader);
    }

    public static Path folderIn(Path data, Hash ledger, int bank) {
        return data.resolve("store.1-" + ledger + "-" + bank);
    }

    /// The ledger and the bank, as the names of files spell them.
    public String whose() {
        return whose;
    }

    public TableFolder tables() {
        return tables;
    }

    public FeedReader reader() {
        return reader;
    }

    /// Has this run, perhaps twice, when the process is about to stop. It may block, and may be cut short.
    public void beforeAStop(Runnable work) {
        leaving = work;
    }

    CompletableFuture<Void> prepareToStop() {
        return CompletableFuture.runAsync(leaving, errands);
    }

    /// Takes up the index of days, if the bank had one. Earlier releases' indexes of days and holds only saved work,
    /// and no snapshot outlasts its process.
    void resume() {
        resumeViews();
        errands.execute(this::removeSnapshots);
        try (DirectoryStream<Path> former =
                Files.newDirectoryStream(data, "{days.1-,holds.1-,holds.2-," + Snapshots.STORE + "-}*")) {
            for (Path folder : former) {
                loop.post(() -> delete(folder));
                if (folder.getFileName().toString().startsWith("days")) days.start();
            }
        } catch (IOException e) {
            LOG.log(Level.WARNING, "cannot look for the indexes of earlier releases in " + data + ": " + e);
        }
    }

    /// Call it again once the store has been restored.
    public void resumeViews() {
        if (tables.mayExist()) days.resume();
    }

    /// Links the store's files, as of now, into [Snapshots#STORE], unless it has none.
    CompletableFuture<Void> snapshot() {
        return CompletableFuture.runAsync(this::takeSnapshot, errands);
    }

    private void takeSnapshot() {
        if (snapshotEnd != null) snapshotEnd.cancel(false);
        snapshotEnd = errands.after(SNAPSHOT_KEPT.toMillis(), this::removeSnapshots);
        if (!tables.mayExist()) return;
        try {
            Path snapshot = data.resolve(Snapshots.STORE);
            Path draft = Snapshots.draftOf(snapshot);
            SecretFiles.createFolder(draft);
            tables.copyTo(tables.open(), draft.resolve(tables.path().getFileName()), _ -> true);
            Snapshots.publish(draft, snapshot);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void removeSnapshots() {
        // The folder may be its successor's by now.
        if (isClosed) return;
        try {
            var _ = Snapshots.draftOf(data.resolve(Snapshots.STORE));
            Snapshots.remove(data.resolve(Snapshots.STORE));
            SnapshotClaim.removeAbandoned(data);
        } catch (IOException e) {
            LOG.log(Level.WARNING, "cannot delete the snapshots in " + data + ": " + e);
        }
    }

    /// Call it once the gateway has stopped, which ends any read of the feed.
    void close() {
        isClosed = true;
        days.close();
        loop.stop();
        tables.close();
    }

    private static void delete(Path folder) {
        try {
            DurableFiles.deleteTree(folder);
        } catch (IOException e) {
            LOG.log(Level.WARNING, "cannot delete " + folder + ": " + e);
        }
    }
}
