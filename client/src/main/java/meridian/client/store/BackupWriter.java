package meridian.client.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import meridian.client.core.port.GatewayStore.DamagedIndexException;
import meridian.protocol.port.ObjectStoreException;
import meridian.transport.process.SecretFiles;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/// Makes one gateway's backups of its index of ids. One thread backs up, and any may read the progress.
final class BackupWriter {
    private static final String COPIES = "backing-up";
    private static final int FEWEST_OPEN_FILES = 20;

    private final BackupShelf shelf;
    private final RocksStore store;
    private final Path data;
    private final BackupUploads uploads;
    private long run = BackupShelf.newRun();

    BackupWriter(BackupShelf shelf, RocksStore store, Path data) {
        this.shelf = shelf;
        this.store = store;
        this.data = data;
        uploads = new BackupUploads(
                shelf,
                PieceCipher.NONE,
                data,
                LastBackup.in(data).read(),
                (_, other, isOwn, newest) -> isObsolete(other.manifest(), isOwn, newest));
    }

    /// The newest whole backup.
    @Nullable
    Manifest last() {
        return uploads.last();
    }

    long pendingBytes() {
        return uploads.pendingBytes();
    }

    /// Says whether the index had anything to back up.
    boolean backUp() throws IOException, ObjectStoreException, ExecutionException, InterruptedException {
        Folders.delete(data.resolve(COPIES));
        SecretFiles.createFolder(data.resolve(COPIES));
        // A writer that a stuck store has kept beyond its gateway's end must not touch its successor's copy.
        Path copy = data.resolve(COPIES).resolve(UUID.randomUUID().toString());
        try {
            long takenMillis = shelf.nowMillis();
            IndexSummary summary = store.copyTo(copy).get();
            if (summary.isEmpty()) return false;
            Files.createFile(copy.resolve(Manifest.WHOLE));
            var manifest = new Manifest(summary, shelf.owner().restartEpoch(), takenMillis, uploads.describe(copy));
            requireOpens(copy.resolve(RocksStore.INDEX), summary);
            String name = uploads.upload(manifest, copy, runOf(summary));
            LastBackup.in(data).write(manifest);
            uploads.tidy(name);
            return true;
        } catch (DamagedIndexException e) {
            store.condemn(e);
            throw e;
        } catch (ExecutionException e) {
            if (e.getCause() instanceof DamagedIndexException damage) store.condemn(damage);
            throw e;
        } finally {
            Folders.delete(copy);
        }
    }

    /// An index that is being rebuilt has less than the last backup.
    private long runOf(IndexSummary next) {
        Manifest last = uploads.last();
        if (last != null && !next.covers(last.ids())) run = BackupShelf.newRun();
        return run;
    }

    /// A backup goes only once a whole one reaches as far, so an index that is being rebuilt costs the bank none.
    private boolean isObsolete(Manifest other, boolean isOwn, Manifest newest) {
        boolean isUnused = shelf.nowMillis() - other.timeMillis() > BackupShelf.UNUSED_AFTER.toMillis();
        boolean isSurpassed = newest.ids().covers(other.ids())
                || other.restartEpoch() < shelf.owner().restartEpoch();
        return isSurpassed && (isOwn || isUnused);
    }

    /// A running RocksDB never reads its list of files, so it would not notice damage there.
    private static void requireOpens(Path index, IndexSummary copied) throws IOException {
        try (var options = new Options()
                        .setMaxOpenFiles(FEWEST_OPEN_FILES)
                        .setMaxFileOpeningThreads(1)
                        .setSkipStatsUpdateOnDbOpen(true);
                var database = RocksDB.openReadOnly(options, RocksLogs.checked(index))) {
            if (!copied.equals(StoredIds.summaryOf(database)))
                throw new DamagedIndexException("its list of files has lost its end", null);
        } catch (RocksDBException e) {
            throw BackupUploads.ifNoDamage(e);
        }
    }
}
