package meridian.client.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import meridian.client.core.port.GatewayStore.DamagedIndexException;
import meridian.client.store.IndexAudit.UncheckableException;
import meridian.protocol.crypto.Hash;
import meridian.protocol.wire.MalformedException;
import meridian.transport.process.DraftFolder;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.FolderLock;
import meridian.transport.process.SecretFiles;
import meridian.transport.process.StartupException;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/// Backups of a gateway's store. One of any age is safe to restore, since the gateway indexes the rest of the chain
/// before it writes. A backup only makes that rest short.
public final class Backups {
    private Backups() {}

    static void write(Path data, Path target, IdTable table, List<byte[]> evidence)
            throws IOException, RocksDBException {
        if (Files.exists(target)) throw new IOException(target + " exists already");
        SecretFiles.createFolder(target);
        for (byte[] proof : evidence) new EvidenceFolder(target.resolve(RocksStore.EVIDENCE)).add(proof);
        KeptRoster.in(data).copyTo(KeptRoster.in(target));
        // RocksDB gives the index its name last, so an unfinished backup has none.
        table.copyTo(target.resolve(RocksStore.INDEX));
        DurableFiles.keep(target);
    }

    /// Reads all of a backup, and says what it holds.
    ///
    /// @throws StartupException if it is not known to be whole, or is another ledger's or bank's
    public static IndexSummary check(Path backup, Hash ledger, int bank) {
        try {
            return read(backup, ledger, bank);
        } catch (UncheckableException e) {
            throw new StartupException(
                    "bad_backup",
                    backup + " cannot be checked, so a gateway would rebuild its index: " + e.getMessage());
        }
    }

    /// One that cannot be checked is safe to copy, since no gateway will use its index.
    private static IndexSummary checkToCopy(Path backup, Hash ledger, int bank) {
        try {
            return read(backup, ledger, bank);
        } catch (UncheckableException e) {
            return e.summary();
        }
    }

    private static IndexSummary read(Path backup, Hash ledger, int bank) {
        try (var resources = new RocksResources();
                var database = RocksDB.openReadOnly(
                        resources.options(), RocksLogs.checked(backup.resolve(RocksStore.INDEX)))) {
            IndexSummary summary = StoredIds.summaryOf(database);
            if (summary == null) throw damaged(backup, "its index is empty");
            RocksStore.requireOwner(summary, backup, ledger, bank);
            database.verifyChecksum();
            new EvidenceFolder(backup.resolve(RocksStore.EVIDENCE)).read();
            IndexAudit.readAll(database, summary);
            return summary;
        } catch (IOException | RocksDBException | MalformedException | DamagedIndexException e) {
            throw damaged(backup, String.valueOf(e.getMessage()));
        }
    }

    /// Checks a backup, and puts its index in place of that of a stopped gateway. Evidence is added, never removed.
    public static IndexSummary restore(Path backup, Path data, Hash ledger, int bank) {
        IndexSummary summary = checkToCopy(backup, ledger, bank);
        boolean isNew = !RocksStore.hasIndex(data);
        try (var lock = FolderLock.acquire(data)) {
            // A gateway would otherwise take the folder for one that an earlier release has run on.
            if (isNew) lock.upgraded();
            copy(backup, data);
            return summary;
        } catch (IOException e) {
            throw new StartupException("bad_data_folder", "cannot restore into " + data + ": " + e);
        }
    }

    /// Moves a gateway's snapshot to a folder that must not exist, and checks the copy.
    public static IndexSummary export(Path snapshot, Path target, Hash ledger, int bank) throws IOException {
        return export(snapshot, target, ledger, bank, _ -> {});
    }

    /// The same, and `more` adds to the folder before that gets its name.
    public static IndexSummary export(Path snapshot, Path target, Hash ledger, int bank, Consumer<Path> more)
            throws IOException {
        try (var draft = DraftFolder.of(target)) {
            copy(snapshot, draft.path());
            IndexSummary summary = checkToCopy(draft.path(), ledger, bank);
            more.accept(draft.path());
            draft.publish();
            return summary;
        } finally {
            // Its hard links would keep merged table files on the gateway's disk.
            Folders.delete(snapshot);
        }
    }

    private static void copy(Path source, Path target) throws IOException {
        SecretFiles.createFolder(target);
        Path draft = target.resolve("copying");
        Folders.delete(draft);
        DurableFiles.copy(source.resolve(RocksStore.INDEX), draft);
        DurableFiles.delete(draft.resolve(BackupParts.HAS_LIST));
        install(source, draft, target);
    }

    /// Adds a backup's evidence and roster to a folder, and moves a durable copy of its index there.
    static void install(Path backup, Path index, Path target) throws IOException {
        var evidence = new EvidenceFolder(target.resolve(RocksStore.EVIDENCE));
        for (byte[] proof : new EvidenceFolder(backup.resolve(RocksStore.EVIDENCE)).read()) evidence.add(proof);
        KeptRoster.in(backup).copyTo(KeptRoster.in(target));
        Folders.moveIndex(index, target.resolve(RocksStore.INDEX));
    }

    private static StartupException damaged(Path backup, String why) {
        return new StartupException("bad_backup", backup + " is not a whole backup of a gateway: " + why);
    }
}
