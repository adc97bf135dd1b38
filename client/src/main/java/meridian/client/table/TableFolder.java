package meridian.client.table;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import meridian.client.UnavailableException;
import meridian.client.store.Chores;
import meridian.client.store.DiskFaults;
import meridian.client.store.RocksOwner;
import meridian.client.store.RocksResources;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.SecretFiles;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/// A bank's store in a folder, and its one rule for faults. After a passing error it keeps every file, and opens again
/// at its next use. After damage it begins anew, with every logged row that can still be read. It has no file until
/// its first use. Any thread may call it, and may have to wait for the disk.
public final class TableFolder implements Tables.Source, AutoCloseable {
    private static final System.Logger LOG = System.getLogger(TableFolder.class.getName());
    private static final Duration FIRST_SALVAGE_PAUSE = Duration.ofSeconds(1);

    /// A bad sector can hold up each read for seconds.
    private static final Duration LONGEST_SALVAGE_PAUSE = Duration.ofMinutes(30);

    private final Path folder;
    private final Salvage salvage;
    private final Chores salvaging = new Chores();
    private volatile @Nullable OpenTables present;
    private volatile CompletableFuture<?> salvaged = CompletableFuture.allOf();
    private volatile Runnable onLateRows = () -> {};
    private volatile boolean isClosed;

    /// @param folder whose name says whose it is
    public TableFolder(Path folder) {
        this.folder = folder;
        salvage = new Salvage(folder);
    }

    public Path path() {
        return folder;
    }

    /// False only if it has never been used here.
    public boolean mayExist() {
        return !Files.notExists(folder);
    }

    @Override
    public Tables open() {
        return opening();
    }

    /// Completes once the parties in the files that it has given up have been tried.
    public CompletableFuture<?> salvaged() {
        return salvaged.copy();
    }

    /// Has this run, on any thread, whenever rows may have come into an opening that is already in use.
    public void onLateRows(Runnable then) {
        onLateRows = then;
    }

    /// Links its files, as of now, into a folder that must not exist. A running RocksDB never reads its list of files,
    /// so the copy is opened. If that fails, the fault may be the copy's alone, so the store is only opened again,
    /// which shows any damage of its own.
    ///
    /// @param isWhole says whether the copy has all that was written before this call
    public void copyTo(Tables opening, Path copy, Predicate<Tables> isWhole) {
        var tables = (OpenTables) opening;
        try {
            tables.copyTo(copy);
            try (var copied = new OpenTables(copy, true)) {
                if (isWhole.test(copied)) return;
            }
        } catch (RocksDBException e) {
            String why = "a copy of it has failed";
            if (DiskFaults.isDamage(e))
                tables.fail(new RocksDBException(why, new Status(Status.Code.TryAgain, Status.SubCode.None, why)));
            throw unavailable(e);
        }
        var damage = new RocksDBException("its list of files has lost its end");
        tables.fail(damage);
        throw unavailable(damage);
    }

    /// What is done with the tables of a copy.
    @FunctionalInterface
    public interface Reading<T> {
        T of(Tables copy) throws IOException;
    }

    /// Reads a [copy][#copyTo], and neither changes nor mends it.
    public static <T> T read(Path copy, Reading<T> reading) throws IOException {
        RocksResources.requireLibrary();
        try (var copied = new OpenTables(copy, true)) {
            return reading.of(copied);
        } catch (RocksDBException e) {
            throw new IOException("cannot open " + copy + ": " + e.getMessage(), e);
        }
    }

    /// Ends an opening whose files have been found to be damaged.
    public void condemn(Tables opening, String why) {
        ((OpenTables) opening).fail(new RocksDBException(why));
    }

    /// Takes the views and parties of a copy, and keeps its own logged rows. The copy's messages and mark may be
    /// another gateway's, so they are left out. It ends the present opening.
    public void replaceBy(Path copy) throws IOException {
        try (var restored = new OpenTables(copy)) {
            restored.purge(Table.KEPT);
        } catch (RocksDBException | UnavailableException e) {
            throw new IOException("cannot open " + copy + ": " + e.getMessage(), e);
        }
        synchronized (this) {
            requireNotClosed();
            closeOpening();
            giveUpFiles();
            var files = new ArrayList<>(Salvage.filesIn(copy, "*"));
            // With no such file there is no database.
            files.sort(Comparator.comparing(file -> file.endsWith("CURRENT")));
            for (Path file : files) {
                Path place = folder.resolve(file.getFileName());
                if (file.endsWith("CURRENT")) DurableFiles.sync(folder);
                if (!file.toFile().renameTo(place.toFile())) DurableFiles.copy(file, place);
            }
            DurableFiles.sync(folder);
        }
    }

    /// Moves the files of release 5.0.0's index of credits to where their parties are [salvaged][#salvaged].
    public synchronized void takePartiesOf(Path formerIndex) throws IOException {
        OpenTables tables = opening();
        salvage.takeOver(formerIndex);
        salvageSoon(tables);
    }

    /// Adds the parties and the mirror's rows in whatever files another store has left in a folder, and syncs them.
    public void takeLoggedRowsOf(Path other, Tables opening) throws IOException {
        try {
            if (!Salvage.bringPartiesInto(opening, other)) throw new IOException("cannot read all of " + other);
        } catch (RocksDBException e) {
            throw new IOException(e);
        }
        onLateRows.run();
    }

    @Override
    public void close() {
        isClosed = true;
        synchronized (this) {
            closeOpening();
        }
    }

    static UnavailableException unavailable(Exception cause) {
        return new UnavailableException("the gateway's store has failed: " + cause.getMessage());
    }

    private OpenTables opening() {
        OpenTables tables = present;
        return tables != null && tables.failure() == null ? tables : reopen();
    }

    private synchronized OpenTables reopen() {
        requireNotClosed();
        try {
            OpenTables last = present;
            if (last != null) {
                RocksDBException failure = last.failure();
                if (failure == null) return last;
                last.close();
                if (DiskFaults.isDamage(failure)) beginAnew(failure);
                else LOG.log(Level.WARNING, folder + " has failed, and is opened again: " + failure.getMessage());
                present = null;
            }
            OpenTables tables = openOrBeginAnew();
            takeUp(tables);
            return tables;
        } catch (RocksDBException | IOException e) {
            throw unavailable(e);
        }
    }

    private OpenTables openOrBeginAnew() throws IOException, RocksDBException {
        if (Files.notExists(folder)) SecretFiles.createFolder(folder);
        HeldTables held = salvage.holdFiles();
        try {
            OpenTables tables = openOwn();
            held.releaseUnfinished();
            return tables;
        } catch (RocksDBException e) {
            if (!DiskFaults.isDamage(e)) throw e;
            beginAnew(e);
            return openOwn();
        }
    }

    private OpenTables openOwn() throws RocksDBException {
        var tables = new OpenTables(folder);
        try {
            return tables.use(db -> {
                RocksOwner.require(db, folder);
                return tables;
            });
        } catch (UnavailableException e) {
            tables.close();
            RocksDBException cause = tables.failure();
            if (cause == null) throw e;
            throw cause;
        }
    }

    /// Nobody may use it before it has the messages and the mark.
    private void takeUp(OpenTables tables) throws IOException, RocksDBException {
        boolean isAnyLeft;
        try {
            salvage.releaseFilesInUse();
            synchronized (salvage) {
                isAnyLeft = !salvage.bringInto(tables, salvage.waiting(), false).isEmpty();
                salvage.deleteIfEmpty();
            }
        } catch (IOException | RocksDBException | RuntimeException e) {
            tables.close();
            RocksDBException cause = tables.failure();
            if (cause != null && DiskFaults.isDamage(cause)) beginAnew(cause);
            throw e;
        }
        present = tables;
        if (isAnyLeft) salvageSoon(tables);
    }

    private void salvageSoon(OpenTables tables) {
        salvaged = CompletableFuture.runAsync(() -> salvageRest(tables, FIRST_SALVAGE_PAUSE), salvaging);
    }

    private void salvageRest(OpenTables tables, Duration pause) {
        try {
            List<Path> files;
            synchronized (this) {
                if (!tables.equals(present)) return;
                salvage.deleteIfEmpty();
                files = salvage.waiting();
            }
            if (files.isEmpty()) return;
            List<Path> unread;
            synchronized (salvage) {
                unread = salvage.bringInto(tables, files, true);
            }
            onLateRows.run();
            if (unread.isEmpty()) {
                salvageRest(tables, pause);
                return;
            }
            LOG.log(Level.ERROR, "messages or parties of offers may be missing until these can be read: " + unread);
        } catch (UnavailableException _) {
            // The next opening goes on.
            return;
        } catch (IOException | RocksDBException e) {
            LOG.log(Level.WARNING, "cannot yet take over what waits in " + folder + ": " + e);
        }
        Duration next = pause.compareTo(LONGEST_SALVAGE_PAUSE) < 0 ? pause.multipliedBy(2) : pause;
        var _ = salvaging.after(pause.toMillis(), () -> salvageRest(tables, next));
    }

    private void beginAnew(RocksDBException damage) throws IOException {
        LOG.log(Level.ERROR, folder + " is damaged, and is begun anew with what is sound: " + damage.getMessage());
        giveUpFiles();
    }

    /// The folder stays, since it may be a link or a mount point.
    private void giveUpFiles() throws IOException {
        if (Files.notExists(folder)) SecretFiles.createFolder(folder);
        DurableFiles.delete(folder.resolve("CURRENT"));
        salvage.setAside();
        for (Path file : Salvage.filesIn(folder, "*")) {
            if (!file.endsWith(Salvage.FOLDER) && !file.endsWith("lost+found")) DurableFiles.deleteTree(file);
        }
    }

    private void closeOpening() {
        OpenTables last = present;
        present = null;
        if (last != null) last.close();
    }

    private void requireNotClosed() {
        if (isClosed) throw new UnavailableException("the gateway has stopped");
    }
}
