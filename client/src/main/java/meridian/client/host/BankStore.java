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
import meridian.client.table.TableFolder;
import meridian.client.view.FeedReader;
import meridian.protocol.crypto.Hash;
import meridian.transport.io.BeatPool;
import meridian.transport.loop.PoolLoop;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.SecretFiles;
import org.jspecify.annotations.Nullable;

/// What a gateway keeps beside its index of ids: one store, its loop and its reader of the feed. Until something uses
/// it, it has no file and no thread.
public final class BankStore {
    private static final System.Logger LOG = System.getLogger(BankStore.class.getName());

    /// Has a copy of the store for a backup by hand. That is in clear, so it is no part of the snapshot of the ids.
    public static final String SNAPSHOT = "snapshot-store";

    /// Its links would keep merged files on the disk.
    private static final Duration SNAPSHOT_KEPT = Duration.ofMinutes(10);

    private final Path data;
    private final String whose;
    /// It may wait for the disk.
    private final PoolLoop loop = new PoolLoop(BeatPool.OF_PROCESS);

    private final TableFolder tables;
    private final FeedReader reader;
    private final Chores errands = new Chores();
    private @Nullable Future<?> snapshotEnd;
    private volatile Runnable leaving = () -> {};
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
        if (tables.mayExist()) days.resume();
        try (DirectoryStream<Path> former =
                Files.newDirectoryStream(data, "{days.1-,holds.1-,holds.2-," + SNAPSHOT + "}*")) {
            for (Path folder : former) {
                loop.post(() -> delete(folder));
                if (folder.getFileName().toString().startsWith("days")) days.start();
            }
        } catch (IOException e) {
            LOG.log(Level.WARNING, "cannot look for the indexes of earlier releases in " + data + ": " + e);
        }
    }

    /// Links the store's files, as of now, into [#SNAPSHOT], unless it has none.
    CompletableFuture<Void> snapshot() {
        return CompletableFuture.runAsync(this::takeSnapshot, errands);
    }

    private void takeSnapshot() {
        Path folder = data.resolve(SNAPSHOT);
        if (snapshotEnd != null) snapshotEnd.cancel(false);
        snapshotEnd = errands.after(SNAPSHOT_KEPT.toMillis(), () -> delete(folder));
        try {
            DurableFiles.deleteTree(folder);
            if (!tables.mayExist()) return;
            SecretFiles.createFolder(folder);
            tables.copyTo(tables.open(), folder.resolve(tables.path().getFileName()), _ -> true);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /// Call it once the gateway has stopped, which ends any read of the feed.
    void close() {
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
